package switchback;

/**
 * A node's count of its measurements. Each ends as exactly one of acknowledged, late and dropped.
 *
 * @param recorded all of them
 * @param acknowledged those that the servers have committed
 * @param late those that came after their block's seal
 * @param dropped those that could not be kept
 */
public record Stats(long recorded, long acknowledged, long late, long dropped) {
    static final Stats NONE = new Stats(0, 0, 0, 0);

    long answered() {
        return acknowledged + late + dropped;
    }

    Stats plus(Stats other) {
        return new Stats(
                recorded + other.recorded,
                acknowledged + other.acknowledged,
                late + other.late,
                dropped + other.dropped);
    }
}

package switchback;

import static java.util.Objects.requireNonNullElse;

import java.util.Arrays;
import java.util.List;

/**
 * Keeps the arms that held when it began. Its methods never wait for I/O, and never throw.
 *
 * <p>It is for one thread at a time, and may end on another than the one that began it.
 */
public final class Request {
    private static final int USUAL_METRICS = 4;

    final long beganNs;
    private final int lane;
    private final boolean isCounted;
    private Variant variant;
    private String[] metrics = new String[USUAL_METRICS];
    private double[] values = new double[USUAL_METRICS];
    private int count;
    private boolean hasEnded;

    Request(Pins pins, boolean isCounted) {
        this.isCounted = isCounted;
        beganNs = System.nanoTime();
        variant = pins.at(beganNs);
        lane = variant.pin.rows.ownLane();
        if (isCounted) {
            variant.pin.countOpen(lane, 1);
        }
    }

    /**
     * {@return the name of the request's arm} That is {@link Node#CONTROL} unless another was confirmed when it began.
     *
     * @param experiment the experiment's name
     */
    public String arm(String experiment) {
        Table.Choice choice = variant.pin.ask(experiment);
        return choice == null ? Node.CONTROL : choice.arm();
    }

    /**
     * {@return that arm's settings} There are none for an unknown experiment, or with no relay.
     *
     * @param experiment the experiment's name
     */
    public Settings settings(String experiment) {
        Table.Choice choice = variant.pin.ask(experiment);
        return choice == null ? Settings.NONE : choice.settings();
    }

    /** {@return what its measurement will say of each running experiment} */
    public List<Stamp> stamps() {
        for (Stamp stamp : variant.pin.stamps) {
            variant.pin.ask(stamp.experiment()); // A stamp gives away its arm.
        }
        return variant.pin.stamps;
    }

    /**
     * Gives the measurement a label, such as its route.
     *
     * @param name the label's name
     * @param value its value, where null or the empty text removes the label
     * @return this request
     */
    public Request label(String name, String value) {
        variant = variant.with(requireNonNullElse(name, ""), requireNonNullElse(value, ""));
        return this;
    }

    /**
     * Gives the measurement one of up to 256 metrics, in place of any of that name.
     *
     * @param metric its name
     * @param value if this is not finite, it counts as invalid, and reaches no sum
     * @return this request
     */
    public Request set(String metric, double value) {
        String name = requireNonNullElse(metric, "");
        int index = indexOf(name);
        if (index < Shape.MAX_METRICS) {
            if (index == metrics.length) {
                metrics = Arrays.copyOf(metrics, 2 * index);
                values = Arrays.copyOf(values, 2 * index);
            }
            metrics[index] = name;
            values[index] = value;
            count = Math.max(count, index + 1);
        }
        return this;
    }

    /**
     * Gives the measurement a metric that is 1 or 0, such as a hit or an error.
     *
     * @param metric its name
     * @param value whether it is 1
     * @return this request
     */
    public Request set(String metric, boolean value) {
        return set(metric, value ? 1 : 0);
    }

    /** Ends the request with its metrics. Only the first call counts. */
    public void record() {
        if (end()) {
            try {
                variant.pin.rows.store(lane, variant.shapeOf(metrics, count), values, beganNs);
            } catch (OutOfMemoryError error) {
                variant.pin.rows.drop(lane);
            }
        }
    }

    /** Ends the request with no measurement, on purpose. */
    public void discard() {
        end();
    }

    boolean hasEnded() {
        return hasEnded;
    }

    void setIfAbsent(String metric, double value) {
        if (indexOf(metric) == count) {
            set(metric, value);
        }
    }

    private int indexOf(String metric) {
        int index = 0;
        while (index < count && !metrics[index].equals(metric)) {
            index++;
        }
        return index;
    }

    private boolean end() {
        if (hasEnded) {
            return false;
        }
        hasEnded = true;
        if (isCounted) {
            variant.pin.countOpen(lane, -1);
        }
        return true;
    }
}

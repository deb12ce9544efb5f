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
    final long beganNs;
    private final int lane;
    private final boolean isCounted;
    private Variant variant;
    private String[] metrics; // Those of an earlier request, for as long as this one's are the same. Then its own.
    private boolean ownsMetrics;
    private long[] values = new long[Pins.HEADER_WORDS]; // The bits of each. Its first use is to read the header.
    private int count;
    private boolean hasEnded;

    Request(Pins pins, boolean isCounted) {
        this.isCounted = isCounted;
        beganNs = System.nanoTime();
        variant = pins.at(beganNs, values);
        metrics = variant.pin.usualMetrics;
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
        return variant.stamps;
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
        boolean isUsual = !ownsMetrics && count < metrics.length && metrics[count].equals(name);
        int index = isUsual ? count : indexOf(name);
        if (index < Shape.MAX_METRICS) {
            if (index == values.length) {
                values = Arrays.copyOf(values, 2 * index);
            }
            if (index == count && !isUsual) {
                if (!ownsMetrics || index == metrics.length) {
                    metrics = Arrays.copyOf(metrics, values.length);
                    ownsMetrics = true;
                }
                metrics[index] = name;
            }
            values[index] = Double.doubleToRawLongBits(value);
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

    void compare(Baggage baggage, String header) {
        variant = baggage.compare(variant, header, beganNs);
    }

    Pin pin() {
        return variant.pin;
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

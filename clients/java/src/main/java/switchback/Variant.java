package switchback;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A pin with some labels, and perhaps some stamps mixed. Requests read its caches with no lock. */
final class Variant {
    private static final int MAX_CACHED_SHAPES = 256;

    final Pin pin;
    final List<Stamp> stamps;
    private final List<String> labels;
    private final Map<String, Map<String, Variant>> next = new ConcurrentHashMap<>();
    private volatile Shape[] shapes = {};

    Variant(Pin pin, List<Stamp> stamps, List<String> labels) {
        this.pin = pin;
        this.stamps = stamps;
        this.labels = labels;
    }

    Variant stamped(List<Stamp> others) {
        return pin.variant(others, labels);
    }

    Variant with(String name, String value) {
        Map<String, Variant> byValue = next.get(name);
        Variant found = byValue == null ? null : byValue.get(value);
        if (found == null) {
            found = pin.variant(stamps, pin.combine(labels, name, value));
            if (pin.mayCacheStep()) {
                next.computeIfAbsent(name, key -> new ConcurrentHashMap<>()).put(value, found);
            }
        }
        return found;
    }

    /** For the first {@code count} of these metrics. Threads that race may each make one, which does no harm. */
    Shape shapeOf(String[] metrics, int count) {
        Shape[] known = shapes;
        for (Shape shape : known) {
            if (shape.has(metrics, count)) {
                return shape;
            }
        }
        Shape shape = new Shape(pin, stamps, Arrays.copyOf(metrics, count), pin.admit(labels));
        Shape[] grown = Arrays.copyOf(known, known.length % MAX_CACHED_SHAPES + 1);
        grown[grown.length - 1] = shape;
        shapes = grown;
        if (pin.usualMetrics.length == 0) {
            pin.usualMetrics = shape.metrics;
        }
        return shape;
    }
}

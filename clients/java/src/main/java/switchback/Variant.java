package switchback;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A pin with some labels. Requests read its caches with no lock. */
final class Variant {
    private static final int MAX_CACHED_SHAPES = 256;

    final Pin pin;
    private final List<String> labels;
    private final Map<String, Map<String, Variant>> next = new ConcurrentHashMap<>();
    private volatile Shape[] shapes = {};

    Variant(Pin pin, List<String> labels) {
        this.pin = pin;
        this.labels = labels;
    }

    Variant with(String name, String value) {
        Map<String, Variant> byValue = next.get(name);
        Variant found = byValue == null ? null : byValue.get(value);
        if (found == null) {
            found = pin.variant(pin.combine(labels, name, value));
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
        Shape shape = new Shape(pin, Arrays.copyOf(metrics, count), pin.admit(labels));
        Shape[] grown = Arrays.copyOf(known, known.length % MAX_CACHED_SHAPES + 1);
        grown[grown.length - 1] = shape;
        shapes = grown;
        return shape;
    }
}

package switchback;

import java.util.ArrayList;
import java.util.List;

/** A variant with some metrics. */
final class Shape {
    static final int MAX_METRICS = 256;

    final int words;
    final long tag;
    final long[] definition;

    /** For each lane, the last of its slots that has the definition. */
    final long[] definedIn;

    final String[] metrics;

    Shape(Pin pin, List<Stamp> stamps, String[] metrics, List<String> labels) {
        this.metrics = metrics;
        List<String> names = new ArrayList<>();
        for (String metric : metrics) {
            names.add(Names.fits(metric, Names.MAX_NAME_LENGTH) ? metric : ""); // The relay leaves that one out.
        }
        int number = pin.rows.nextShapeNumber();
        words = metrics.length + 2;
        tag = (long) number << 32 | words;
        definition = Entries.definition(number, stamps, names, labels);
        definedIn = new long[pin.rows.laneCount()];
    }

    boolean has(String[] others, int count) {
        if (count != metrics.length) {
            return false;
        }
        for (int i = 0; i < count && others != metrics; i++) {
            if (!metrics[i].equals(others[i])) {
                return false;
            }
        }
        return true;
    }
}

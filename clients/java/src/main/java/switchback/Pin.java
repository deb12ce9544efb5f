package switchback;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/** All that the requests under the same stamps and settings have in common. Its monitor guards its variants. */
final class Pin {
    private static final int MAX_VALUES = 200;
    private static final int MAX_COMBINATIONS = 500;
    private static final int MAX_CACHED = 4096;
    private static final String MARK = "\u001f";
    private static final String LEFT_OUT = MARK + "=";
    private static final int COUNTER_WORDS = 16; // So that no two share a cache line.

    final Rows rows;
    final List<Stamp> stamps;

    // These two are the Reporter's.
    long noted;
    int idlePolls;

    private final ClientFile file;
    private final Table.Choice[] choices;
    private final AtomicIntegerArray asked;
    private final AtomicLongArray openByLane;
    private final Map<String, Set<String>> values = new HashMap<>();
    private final Map<List<String>, Variant> variants = new HashMap<>();
    private final Set<List<String>> admitted = new HashSet<>();
    private int cachedSteps;

    /** {@code file} is the one whose table it is from, or null if it has no choices. */
    Pin(Rows rows, ClientFile file, List<Stamp> stamps, List<Table.Choice> choices) {
        this.rows = rows;
        this.file = file;
        this.stamps = stamps;
        this.choices = choices.toArray(new Table.Choice[0]);
        asked = new AtomicIntegerArray(choices.size());
        openByLane = new AtomicLongArray((rows.laneCount() + 2) * COUNTER_WORDS);
    }

    boolean isFor(ClientFile its, Table.Span span) {
        return file == its && stamps.equals(span.stamps()) && Arrays.asList(choices).equals(span.choices());
    }

    /** Returns null for an unknown experiment. */
    Table.Choice ask(String experiment) {
        for (int i = 0; i < choices.length; i++) {
            if (choices[i].experiment().equals(experiment)) {
                if (asked.get(i) == 0) {
                    file.noteAsked(experiment);
                    asked.set(i, 1);
                }
                return choices[i];
            }
        }
        return null;
    }

    void countOpen(int lane, int change) {
        openByLane.getAndAdd((lane + 1) * COUNTER_WORDS, change);
    }

    /** The requests that began, less those that ended. */
    long open() {
        long open = 0;
        for (int i = 0; i < openByLane.length(); i += COUNTER_WORDS) {
            open += openByLane.get(i);
        }
        return open;
    }

    synchronized Variant variant(List<String> labels) {
        List<String> kept = variants.size() < MAX_CACHED || variants.containsKey(labels) ? labels : List.of(LEFT_OUT);
        return variants.computeIfAbsent(kept, key -> new Variant(this, key));
    }

    synchronized boolean mayCacheStep() {
        cachedSteps = Math.min(cachedSteps + 1, MAX_CACHED);
        return cachedSteps < MAX_CACHED;
    }

    /** It admits the first values that it meets. Past a limit, a label loses its value, or is left out. */
    synchronized List<String> combine(List<String> held, String name, String value) {
        String prefix = MARK + name + "=";
        Set<String> labels = new TreeSet<>(held);
        labels.removeIf(label -> label.startsWith(prefix));
        if (value.isEmpty()) {
            return List.copyOf(labels);
        }
        int others = labels.size() - (labels.contains(LEFT_OUT) ? 1 : 0);
        boolean hasRoom = others < Names.MAX_LABELS && (values.containsKey(name) || values.size() < MAX_COMBINATIONS);
        if (hasRoom && Names.isLabel(name)) {
            Set<String> known = values.computeIfAbsent(name, key -> new HashSet<>());
            if (known.size() < MAX_VALUES && Names.isText(value, Names.MAX_VALUE_LENGTH)) {
                known.add(value);
            }
            labels.add(known.contains(value) ? prefix + value : prefix);
        } else {
            labels.add(LEFT_OUT);
        }
        return List.copyOf(labels);
    }

    /** The labels that a measurement keeps of these. */
    synchronized List<String> admit(List<String> labels) {
        if (!labels.isEmpty() && admitted.size() < MAX_COMBINATIONS) {
            admitted.add(labels);
        }
        return labels.isEmpty() || admitted.contains(labels) ? labels : List.of(LEFT_OUT);
    }
}

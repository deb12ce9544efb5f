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
    private record VariantKey(List<Stamp> stamps, List<String> labels) {}

    private static final int MAX_VALUES = 200;
    private static final int MAX_COMBINATIONS = 500;
    private static final int MAX_CACHED = 4096;
    private static final String MARK = "\u001f";
    private static final String LEFT_OUT = MARK + "=";
    private static final int COUNTER_WORDS = 16; // So that no two share a cache line.

    final Rows rows;
    final List<Stamp> stamps;
    final byte[] fingerprints;

    /** The first that were recorded. Nothing changes the array. */
    volatile String[] usualMetrics = {};

    // These two are for Baggage. A member never changes, so threads may race.
    Baggage.Member ownMember;
    final Baggage.Member[] believedMembers = new Baggage.Member[16];

    // These two are the Reporter's.
    long noted;
    int idlePolls;

    private final ClientFile file;
    private final Table.Choice[] choices;
    private final Map<String, Integer> indexes = new HashMap<>();
    private final AtomicIntegerArray asked;
    private final AtomicLongArray openByLane;
    private final Map<String, Set<String>> values = new HashMap<>();
    private final Map<VariantKey, Variant> variants = new HashMap<>();
    private final Set<List<String>> admitted = new HashSet<>();
    private int cachedSteps;

    /** {@code file} is the one whose table it is from, or null if it has no choices. */
    Pin(Rows rows, ClientFile file, Table.Span span) {
        this.rows = rows;
        this.file = file;
        stamps = span.stamps();
        fingerprints = span.fingerprints();
        choices = span.choices().toArray(new Table.Choice[0]);
        for (int i = 0; i < choices.length; i++) {
            indexes.put(choices[i].experiment(), i);
        }
        asked = new AtomicIntegerArray(choices.length);
        openByLane = new AtomicLongArray((rows.laneCount() + 2) * COUNTER_WORDS);
    }

    boolean isFor(ClientFile its, Table.Span span) {
        return file == its && stamps.equals(span.stamps()) && Arrays.asList(choices).equals(span.choices());
    }

    /** Returns null for an unknown experiment. */
    Table.Choice ask(String experiment) {
        Integer index = indexes.get(experiment);
        if (index == null) {
            return null;
        }
        if (asked.get(index) == 0) {
            file.noteAsked(experiment);
            asked.set(index, 1);
        }
        return choices[index];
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

    /** {@code its} stamps differ from the pin's only where they are mixed. */
    synchronized Variant variant(List<Stamp> its, List<String> labels) {
        boolean fits =
                variants.size() < MAX_CACHED || labels.isEmpty() || variants.containsKey(new VariantKey(its, labels));
        VariantKey kept = new VariantKey(its, fits ? labels : List.of(LEFT_OUT));
        return variants.computeIfAbsent(kept, key -> new Variant(this, key.stamps, key.labels));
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

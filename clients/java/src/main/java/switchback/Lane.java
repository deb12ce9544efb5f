package switchback;

import static switchback.ClientFile.SLOT_WORDS;

import java.util.concurrent.atomic.AtomicLongFieldUpdater;

/** One writer of slots. It belongs to the thread that has locked it, for the length of one row. */
final class Lane {
    private static final long[] NOTHING = {};
    private static final AtomicLongFieldUpdater<Lane> LOCKED = AtomicLongFieldUpdater.newUpdater(Lane.class, "locked");

    final long[] row = new long[Shape.MAX_METRICS + 2];
    final long[] scratch = new long[1];

    /** In place of a slot. */
    Chunk chunk;

    private final int index;

    // The JVM keeps longs in this order. So all that each row changes is a long, on cache lines of its own.
    long before0, before1, before2, before3, before4, before5, before6, before7;
    private volatile long locked;
    long recorded;
    long writtenToFile;
    private long slot;
    private long length;
    private long hash;
    private long serial = 1; // Counts slots and chunks.
    long after0, after1, after2, after3, after4, after5, after6, after7;

    /** A slot's worth of entries that wait in memory. Their times are on the process's own clock. */
    static final class Chunk {
        final Lane lane;
        final long sinceNs;
        final long[] words = new long[SLOT_WORDS];
        int length;
        int rows;

        Chunk(Lane lane, long sinceNs) {
            this.lane = lane;
            this.sinceNs = sinceNs;
        }

        private void add(long[] entry, int count) {
            System.arraycopy(entry, 0, words, length, count);
            length += count;
        }
    }

    Lane(int index) {
        this.index = index;
    }

    boolean tryLock() {
        return locked == 0 && LOCKED.compareAndSet(this, 0, 1);
    }

    void lock() {
        while (!tryLock()) {
            Thread.yield();
        }
    }

    void unlock() {
        LOCKED.lazySet(this, 0);
    }

    void leave() {
        slot = 0;
        length = 0;
        hash = 0;
        chunk = null;
        serial++;
    }

    /** Takes a row of that shape, or with null, whole entries. It leaves a full or sealed slot for another. */
    boolean write(ClientFile file, Shape shape, long[] words, int count) {
        for (int attempt = 0; attempt < 3; attempt++) {
            long[] definition = missingDefinition(shape);
            if (length + definition.length + count <= SLOT_WORDS) {
                if (slot == 0 && (slot = file.claim(state(0, 0))) == 0) {
                    return false;
                }
                if ((definition == NOTHING || define(file, shape)) && append(file, words, count)) {
                    return true;
                }
            }
            leave();
        }
        return false;
    }

    /** Adds {@link #row} to its chunk, and leaves that once it is full. Fails if there is no room. */
    boolean hold(Shape shape) {
        long[] definition = missingDefinition(shape);
        boolean fits = chunk.length + definition.length + shape.words <= SLOT_WORDS;
        if (fits) {
            chunk.add(definition, definition.length);
            chunk.add(row, shape.words);
            chunk.rows++;
            shape.definedIn[index] = serial;
        }
        if (!fits || chunk.length + shape.words > SLOT_WORDS) {
            leave();
        }
        return fits;
    }

    private long[] missingDefinition(Shape shape) {
        return shape == null || shape.definedIn[index] == serial ? NOTHING : shape.definition;
    }

    private boolean define(ClientFile file, Shape shape) {
        shape.definedIn[index] = serial;
        return append(file, shape.definition, shape.definition.length);
    }

    private boolean append(ClientFile file, long[] words, int count) {
        long next = hash;
        for (int i = 0; i < count; i++) {
            next = (Long.rotateLeft(next, 32) ^ words[i]) * 0x9E3779B97F4A7C15L;
        }
        if (!file.append((int) slot, state(hash, length), state(next, length + count), words, count, scratch)) {
            return false;
        }
        hash = next;
        length += count;
        return true;
    }

    private long state(long ofHash, long words) {
        return ofHash >>> 33 << 32 | (index + 1L) << 16 | words;
    }
}

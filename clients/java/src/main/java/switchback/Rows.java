package switchback;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's rows on their way to its file. While that has no free slot, they wait in memory.
 *
 * <p>Threads share a few lanes, and keep nothing of their own, so there may be any number of them. The monitor guards
 * what waits in memory, and is taken after a lane's lock.
 */
final class Rows {
    private static final int MAX_LANES = 64;
    private static final int LANES_FOR_A_CORE = 2; // Running threads that share one pass its cache lines to and fro.
    private static final long MAX_HELD_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);
    private static final int MAX_HELD_CHUNKS = (int) (MAX_HELD_BYTES / ClientFile.SLOT_BYTES);

    private final Lane[] lanes;
    private final Lane background;
    private final Runnable onHeld;
    private final AtomicLong shapeCount = new AtomicLong();
    private final Queue<Lane.Chunk> held = new ArrayDeque<>(MAX_HELD_CHUNKS); // One that fails to grow is emptied.
    private final long[] scratch = new long[1];
    private long unkept;
    private Stats ofEarlierFiles = Stats.NONE;

    // Only the session changes these two, with all lanes locked.
    private volatile ClientFile file;
    private boolean isClosed;

    /** {@code onHeld} runs on a request's thread, when rows begin to wait in memory. */
    Rows(Runnable onHeld) {
        this.onHeld = onHeld;
        int wanted = Math.min(LANES_FOR_A_CORE * Runtime.getRuntime().availableProcessors(), MAX_LANES);
        lanes = new Lane[Integer.highestOneBit(2 * wanted - 1)];
        Arrays.setAll(lanes, Lane::new);
        background = new Lane(lanes.length);
    }

    int laneCount() {
        return lanes.length;
    }

    int ownLane() {
        return (int) Thread.currentThread().getId() & lanes.length - 1;
    }

    int nextShapeNumber() {
        return (int) (shapeCount.getAndIncrement() % Integer.MAX_VALUE) + 1;
    }

    /** Null until the first welcome. */
    ClientFile file() {
        return file;
    }

    void store(int ownLane, Shape shape, long[] values, long beganNs) {
        Lane lane = lockAny(ownLane);
        try {
            long[] row = lane.row;
            int last = shape.words - 1;
            row[0] = shape.tag;
            for (int i = 1; i < last; i++) {
                row[i] = values[i - 1];
            }
            long timeNs = Entries.rowTime(beganNs, System.nanoTime());
            ClientFile to = file;
            if (to != null && !isClosed && lane.chunk == null && to.isWhole(lane.scratch)) {
                row[last] = timeNs + to.load(ClientFile.LEAD_NS, lane.scratch)[0];
                if (lane.write(to, shape, row, shape.words)) {
                    lane.writtenToFile++;
                    lane.recorded++;
                    return;
                }
            }
            row[last] = timeNs;
            if (lane.chunk == null || !lane.hold(shape)) {
                holdInNewChunk(lane, shape, timeNs);
            }
            lane.recorded++;
        } finally {
            lane.unlock();
        }
    }

    /** Declares a row that could not be stored. It takes no memory. */
    void drop(int ownLane) {
        Lane lane = lockAny(ownLane);
        lane.recorded++;
        lane.unlock();
        synchronized (this) {
            unkept++;
            postHeld();
        }
    }

    private Lane lockAny(int first) {
        while (true) {
            for (int i = 0; i < lanes.length; i++) {
                Lane lane = lanes[first + i & lanes.length - 1];
                if (lane.tryLock()) {
                    return lane;
                }
            }
            Thread.yield();
        }
    }

    private synchronized void holdInNewChunk(Lane lane, Shape shape, long timeNs) {
        lane.leave();
        Lane.Chunk chunk = isClosed || held.size() >= MAX_HELD_CHUNKS ? null : new Lane.Chunk(lane, timeNs);
        lane.chunk = chunk;
        if (chunk != null && lane.hold(shape)) {
            held.add(chunk);
            onHeld.run();
        } else {
            unkept++;
        }
        postHeld();
    }

    private synchronized void postHeld() {
        if (file != null) {
            long sinceNs = held.isEmpty() ? 0 : held.peek().sinceNs + file.load(ClientFile.LEAD_NS, scratch)[0];
            file.store(ClientFile.HELD_SINCE_NS, sinceNs);
            file.store(ClientFile.UNKEPT, unkept);
        }
    }

    /** Null if no row waits in memory. */
    synchronized Lane.Chunk oldestHeld() {
        return held.peek();
    }

    /** Moves chunks to slots, oldest first. Returns whether none is left. */
    boolean drain() {
        for (Lane.Chunk chunk; (chunk = oldestHeld()) != null; ) {
            if (file == null || !move(chunk)) {
                return false;
            }
            synchronized (this) {
                held.remove();
                postHeld();
            }
        }
        return true;
    }

    private boolean move(Lane.Chunk chunk) {
        chunk.lane.lock();
        try {
            long[] words = Arrays.copyOf(chunk.words, chunk.length);
            Entries.shiftRows(words, file.load(ClientFile.LEAD_NS));
            if (!writeEntries(words)) {
                return false;
            }
            chunk.lane.writtenToFile += chunk.rows;
            if (chunk.lane.chunk == chunk) {
                chunk.lane.leave();
            }
            return true;
        } finally {
            chunk.lane.unlock();
        }
    }

    /** For the session's thread. */
    boolean writeEntries(long[] words) {
        return file.isWhole() && background.write(file, null, words, words.length);
    }

    /** Goes on in a new file. What has no answer in the last one is declared in this. */
    void use(ClientFile next) {
        betweenRows(() -> {
            long written = 0;
            for (Lane lane : lanes) {
                written += lane.writtenToFile;
                lane.writtenToFile = 0;
            }
            background.leave();
            if (file != null) {
                Stats answers = file.answers();
                unkept += Math.max(0, written - answers.answered());
                ofEarlierFiles = ofEarlierFiles.plus(answers);
                file.release();
            }
            file = next;
            postHeld();
        });
    }

    /** Later rows are dropped. */
    void close() {
        betweenRows(() -> isClosed = true);
    }

    private void betweenRows(Runnable change) {
        for (Lane lane : lanes) {
            lane.lock();
            lane.leave();
        }
        try {
            synchronized (this) {
                change.run();
            }
        } finally {
            for (Lane lane : lanes) {
                lane.unlock();
            }
        }
    }

    Stats stats() {
        Stats answers = answers();
        long recorded = 0;
        for (Lane lane : lanes) {
            lane.lock();
            recorded += lane.recorded;
            lane.unlock();
        }
        return answers.plus(new Stats(recorded, 0, 0, 0));
    }

    private synchronized Stats answers() {
        return ofEarlierFiles.plus(file == null ? Stats.NONE : file.answers()).plus(new Stats(0, 0, 0, unkept));
    }
}

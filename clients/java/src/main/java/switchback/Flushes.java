package switchback;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The flushes that wait for the servers' commit. */
final class Flushes {
    /** A row's time can be this much later than its request's end. */
    private static final long ROUNDING_NS = 1000;

    private record Flush(long id, long askedNs, CompletableFuture<Boolean> result) {}

    private final Rows rows;
    private final Queue<Flush> waiting = new ArrayDeque<>();
    private long lastId;
    private long sentId;
    private boolean hasEnded;

    Flushes(Rows rows) {
        this.rows = rows;
    }

    /** Cancel the result to give up. */
    synchronized CompletableFuture<Boolean> add() {
        Stats stats = rows.stats();
        if (hasEnded || stats.recorded() == stats.answered()) {
            return CompletableFuture.completedFuture(stats.recorded() == stats.acknowledged());
        }
        Flush flush = new Flush(++lastId, System.nanoTime(), new CompletableFuture<>());
        waiting.removeIf(each -> each.result.isDone());
        waiting.add(flush);
        return flush.result;
    }

    synchronized void noteNewConnection() {
        sentId = 0;
    }

    /** The last flush whose rows have all reached the file since the last call, or 0. */
    synchronized long takeDue() {
        Lane.Chunk held = rows.oldestHeld();
        long dueId = 0;
        for (Flush flush : waiting) {
            if (flush.id > sentId && (held == null || held.sinceNs > flush.askedNs + ROUNDING_NS)) {
                dueId = sentId = flush.id;
            }
        }
        return dueId;
    }

    synchronized void answer(long id) {
        Stats stats = rows.stats();
        while (!waiting.isEmpty() && waiting.peek().id <= id) {
            waiting.remove().result.complete(stats.late() + stats.dropped() == 0);
        }
    }

    synchronized void end() {
        hasEnded = true;
        while (!waiting.isEmpty()) {
            waiting.remove().result.complete(false);
        }
    }
}

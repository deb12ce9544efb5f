package switchback;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.channels.Selector;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A node's background thread. It sleeps unless the relay speaks or is away, rows wait in memory, or there is a listener
 * to look after. It does all the node's I/O, since an interrupt on one of the app's threads would close a channel.
 */
final class Session {
    private static final long WELCOME_WAIT_NS = 1_000_000_000;
    private static final long RETRY_NS = 100_000_000;
    private static final long DRAIN_NS = 10_000_000;
    private static final long STALL_POLL_NS = 500_000_000;
    private static final long CLOCK_SLACK_NS = 1_000_000;
    private static final long NEVER = Long.MAX_VALUE;

    final Rows rows;
    final Pins pins;
    final Reporter reporter;
    final Ending ending;

    private final Options options;
    private final Selector selector;
    private final Hello hello;
    private final Callback callback;
    private final Flushes flushes;
    private final CompletableFuture<Void> started = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closeResult = new CompletableFuture<>();
    private final AtomicLong closeByNs = new AtomicLong(NEVER);
    private volatile String problem;
    private volatile boolean hasEnded;

    private Connection connection;
    private boolean isWelcome;
    private long dialNs = Long.MIN_VALUE;
    private CompletableFuture<Boolean> lastFlush;

    Session(Options options) {
        this.options = options;
        ending = new Ending(options);
        try {
            selector = Selector.open();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        Runnable wake = selector::wakeup;
        rows = new Rows(wake);
        pins = new Pins(rows, options.cluster(), options.labels());
        reporter = new Reporter(rows, pins);
        hello = new Hello(options, rows.laneCount());
        callback = new Callback(options.listener(), wake);
        flushes = new Flushes(rows);
    }

    /** Returns once the node has its file, or has left its hello. */
    void start() {
        Thread thread = new Thread(this::run, "switchback");
        thread.setDaemon(true);
        thread.start();
        started.join();
    }

    boolean flush(long deadlineNs) throws InterruptedException {
        CompletableFuture<Boolean> result = flushes.add();
        selector.wakeup();
        try {
            return result.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException | ExecutionException error) {
            return false;
        } finally {
            result.cancel(false);
        }
    }

    boolean close(long deadlineNs) {
        closeByNs.compareAndSet(NEVER, deadlineNs);
        selector.wakeup();
        return closeResult.join();
    }

    boolean hasEnded() {
        return hasEnded;
    }

    String problem() {
        return problem;
    }

    private void run() {
        try {
            for (Throwable unhandled = null; !isOver(); ) {
                try {
                    if (unhandled != null) {
                        handle(unhandled);
                        unhandled = null;
                    }
                    turn();
                } catch (IOException | RuntimeException | Error error) { // The listener still needs this thread.
                    unhandled = error; // Handling it takes memory, so that may fail too.
                }
            }
            end();
        } finally {
            pins.follow(null);
            started.complete(null);
            flushes.end();
            hasEnded = true;
            closeResult.complete(lastFlush != null && lastFlush.getNow(false));
        }
    }

    private void handle(Throwable error) {
        if (error instanceof VirtualMachineError) {
            LockSupport.parkNanos(RETRY_NS); // On a full heap, each try costs a whole collection.
        }
        fail(error instanceof IOException ? error.getMessage() : error.toString());
    }

    private boolean isOver() {
        return lastFlush != null && lastFlush.isDone() || isOverdue() && !callback.mayBeOffControl();
    }

    private boolean isOverdue() {
        return System.nanoTime() >= closeByNs.get();
    }

    /** The node stays until its listener is on control, though {@code close} returns in time. */
    private void releaseCloser() {
        if (isOverdue() && callback.mayBeOffControl() && !closeResult.isDone()) {
            reporter.writeNotes(); // The process may well end now.
            rows.file().store(ClientFile.STATE, ending.state());
            closeResult.complete(false);
            Node.logger().log(Level.WARNING, "The node stays open until onFlip has restored control.");
        }
    }

    private void turn() throws IOException {
        releaseCloser();
        String applied = callback.finish();
        if (applied != null) {
            connection.send(Map.of("type", "applied", "error", applied));
        }
        dial();
        for (Map<String, Object> line; connection != null && (line = connection.read()) != null; ) {
            receive(line);
        }
        finishStarting();
        long waitNs = work();
        if (connection != null) {
            connection.write();
        }
        if (!isOver()) {
            long closeNs = closeResult.isDone() ? NEVER : closeByNs.get() - System.nanoTime();
            Thread.interrupted(); // An interrupt means nothing here, and would end every wait.
            selector.select(Math.max(0, Math.min(waitNs, closeNs)) / 1_000_000 + 1);
            selector.selectedKeys().clear();
        }
    }

    private void finishStarting() {
        if (started.isDone()) {
            return;
        }
        if (rows.file() == null) {
            if (connection != null) {
                if (System.nanoTime() < connection.dialledNs + WELCOME_WAIT_NS) {
                    return;
                }
                setProblem("it has not answered");
            }
            hello.leave();
        }
        started.complete(null);
    }

    /** Does what is due, and returns how long it may then sleep. */
    private long work() {
        boolean isClosing = closeByNs.get() != NEVER;
        if (isClosing) {
            pins.follow(null);
        }
        if (isWelcome && callback.mayBeOffControl() && !rows.file().isTrusted()) {
            fail("it has stalled");
        }
        callback.startNext(isWelcome && !isClosing);
        if (isClosing && lastFlush == null && !callback.mayBeOffControl()) {
            stopRecording();
            lastFlush = flushes.add();
        }
        boolean isDrained = rows.drain();
        if (!isWelcome) {
            return RETRY_NS;
        }
        if (!isDrained && rows.file().isTrusted() && connection.hasSentAll()) {
            connection.send(Map.of("type", "full"));
        }
        long flushId = flushes.takeDue();
        if (flushId != 0) {
            connection.send(Map.of("type", "flush", "id", flushId));
        }
        return !isDrained ? DRAIN_NS : callback.mayBeOffControl() ? STALL_POLL_NS : NEVER;
    }

    private void dial() throws IOException {
        if (connection == null && !callback.mayBeOffControl() && System.nanoTime() >= dialNs) {
            dialNs = System.nanoTime() + RETRY_NS;
            connection = new Connection(options.relay(), selector);
            connection.send(hello.line(rows.file()));
            connection.write();
        }
    }

    private void receive(Map<String, Object> line) throws IOException {
        switch ((String) line.get("type")) {
            case "refused" -> fail("refused: " + line.get("message"));
            case "welcome" -> takeWelcome((String) line.get("file"), (Long) line.get("now_ns"));
            case "poll" -> reporter.writeNotes();
            case "apply" -> callback.want(line);
            case "flushed" -> flushes.answer((Long) line.get("id"));
            default -> {} // It is from a later release.
        }
        pins.at(System.nanoTime()); // For the keys, which it needs most once the relay has gone.
    }

    private void takeWelcome(String name, long relayNs) throws IOException {
        ClientFile old = rows.file();
        ClientFile file = old != null && old.name.equals(name) ? old : new ClientFile(options.relay(), name);
        long thenNs = relayNs - file.load(ClientFile.LEAD_NS);
        if (thenNs < connection.dialledNs - CLOCK_SLACK_NS || thenNs > System.nanoTime() + CLOCK_SLACK_NS) {
            if (file != old) {
                file.release();
            }
            throw new IOException("its clock is not this process's");
        }
        if (file != old) {
            rows.use(file);
            file.store(ClientFile.STATE, ClientFile.OPEN);
            hello.stopWaiting(false);
            ending.relieveEarlier();
        }
        if (closeByNs.get() == NEVER) {
            pins.follow(file);
        }
        isWelcome = true;
        problem = null;
        flushes.noteNewConnection();
    }

    private void fail(String reason) {
        if (options.listener() != null) {
            pins.follow(null); // Control is about to be restored, and the table does not say so.
        }
        hangUp();
        setProblem(reason);
    }

    private void hangUp() {
        if (connection != null) {
            connection.close();
        }
        connection = null;
        isWelcome = false;
        callback.forgetWanted();
    }

    private void setProblem(String reason) {
        boolean isNews = problem == null;
        problem = "cannot use the relay in " + options.relay() + ": " + reason;
        if (isNews) {
            String text = "A node of " + options.cluster() + " " + problem + ". It runs control and keeps trying.";
            Node.logger().log(Level.WARNING, text);
        }
    }

    private void stopRecording() {
        pins.follow(null);
        rows.close();
        reporter.writeNotes();
    }

    private void end() {
        if (lastFlush == null) {
            stopRecording();
        }
        rows.drain();
        if (rows.file() != null) {
            ending.leave(rows.file());
        }
        hello.stopWaiting(rows.stats().recorded() > 0);
        hangUp();
        Closing.quietly(selector);
        problem = "the node is closed";
    }
}

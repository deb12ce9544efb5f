package switchback;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * One process's part in one cluster. It is safe for concurrent use, by platform and virtual threads.
 *
 * <p>Its problems go to the {@link System.Logger} that is named {@code switchback}.
 */
public final class Node implements AutoCloseable {
    /** The arm of every request that has no other confirmed. */
    public static final String CONTROL = "control";

    private static final Duration CLOSE_WAIT = Duration.ofSeconds(10);
    private static final long READY_POLL_MS = 2;

    final Pins pins;
    private final Session session;

    private Node(Options options) {
        session = new Session(options);
        pins = session.pins;
        session.start();
    }

    /**
     * {@return a node with the default options} See {@link Builder#connect}.
     *
     * @param cluster the cluster that this process serves in
     */
    public static Node connect(String cluster) {
        return builder(cluster).connect();
    }

    /**
     * {@return a builder, for a node with other options}
     *
     * @param cluster the cluster that this process serves in
     */
    public static Builder builder(String cluster) {
        return new Builder(cluster);
    }

    /** {@return a new request} Unless it is recorded or discarded, seals count it as unrecorded. */
    public Request begin() {
        return new Request(pins, true);
    }

    /** {@return a request of which nothing is expected} Use it to look at arms. */
    public Request peek() {
        return new Request(pins, false);
    }

    /** {@return a new visit, which is this thread's current one until it is closed} */
    public Visit visit() {
        return visit(null);
    }

    /**
     * {@return a new visit, which is excluded as mixed where its caller had another arm}
     *
     * @param baggage the values of its {@code baggage} headers, or null
     */
    public Visit visit(List<String> baggage) {
        session.reporter.noteFilter();
        return new Visit(pins, baggage == null ? "" : String.join(",", baggage));
    }

    /**
     * Waits until the node has a grant, and has applied its arms. Until then, requests get control.
     *
     * @param timeout how long to wait
     * @return whether it is ready
     * @throws InterruptedException if the thread is interrupted
     */
    public boolean awaitReady(Duration timeout) throws InterruptedException {
        long deadlineNs = deadlineNs(timeout);
        while (!pins.isReady()) {
            if (session.hasEnded() || System.nanoTime() >= deadlineNs) {
                return false;
            }
            Thread.sleep(READY_POLL_MS);
        }
        return true;
    }

    /**
     * Waits until the servers have committed all that was recorded so far.
     *
     * @param timeout how long to wait
     * @return whether they have, which is false for good once any measurement has been late or dropped
     * @throws InterruptedException if the thread is interrupted
     */
    public boolean flush(Duration timeout) throws InterruptedException {
        return session.flush(deadlineNs(timeout));
    }

    /**
     * Puts the listener on control, flushes, and leaves the relay. Later requests run control, and are dropped.
     *
     * <p>A process that ends without this counts as a death. So does one that later fails, by its exit status. Where
     * the relay cannot read that, an uncaught exception in {@code main} is a death, and so is {@code System.exit} with no
     * signal. See {@link #finish}.
     *
     * @param timeout how long to wait. After that the relay still delivers all that has reached it, the listener is
     *     still retried, and a halt waits for it.
     * @return as {@link #flush} does
     */
    public boolean close(Duration timeout) {
        return session.close(deadlineNs(timeout));
    }

    /**
     * Is as {@link #close(Duration)}, for a process that has not failed and is about to call {@code System.exit}. Where
     * the relay cannot read its exit status, its end is then no death.
     *
     * @param timeout how long to wait
     * @return as {@link #flush} does
     */
    public boolean finish(Duration timeout) {
        session.ending.noteFinished();
        return close(timeout);
    }

    /** Is as {@link #close(Duration)}, with ten seconds. */
    @Override
    public void close() {
        close(CLOSE_WAIT);
    }

    /** {@return the node's counts so far} */
    public Stats stats() {
        return session.rows.stats();
    }

    /** {@return why the node has no connection to its relay, or nothing while it has one} */
    public Optional<String> problem() {
        return Optional.ofNullable(session.problem());
    }

    static System.Logger logger() {
        return System.getLogger("switchback");
    }

    private static long deadlineNs(Duration timeout) {
        return System.nanoTime() + Math.min(Math.max(0, TimeUnit.NANOSECONDS.convert(timeout)), Long.MAX_VALUE / 2);
    }

    /** A node's options. Each has a default, and a bad one throws IllegalArgumentException. */
    public static final class Builder {
        private final String cluster;
        private final Map<String, String> labels = new HashMap<>();
        private String name;
        private Path relay;
        private FlipListener listener;

        private Builder(String cluster) {
            require(Names.isCluster(cluster), "A cluster's name has up to 128 letters, digits and _ . : -", cluster);
            this.cluster = cluster;
        }

        /**
         * {@return this builder}
         *
         * @param folder the relay's, which by default is in the variable {@code SWITCHBACK_RELAY}
         */
        public Builder relay(Path folder) {
            relay = requireNonNull(folder);
            return this;
        }

        /**
         * {@return this builder}
         *
         * @param name the process's name in seals, which by default is host:pid
         */
        public Builder name(String name) {
            require(Names.isText(name, Names.MAX_NAME_LENGTH), "A node's name has 1 to 128 printable characters", name);
            this.name = name;
            return this;
        }

        /**
         * Gives one of up to four labels to all of the node's measurements.
         *
         * @param name the label's name
         * @param value its value
         * @return this builder
         */
        public Builder label(String name, String value) {
            require(Names.isLabel(name), "A label's name is a letter and up to 31 letters, digits and _ . -", name);
            require(Names.isText(value, Names.MAX_VALUE_LENGTH), "A label has 1 to 90 printable characters", value);
            require(labels.size() < Names.MAX_LABELS || labels.containsKey(name), "A node has up to 4 labels", name);
            labels.put(name, value);
            return this;
        }

        /**
         * {@return this builder}
         *
         * @param listener what applies each arm's settings to this process
         */
        public Builder onFlip(FlipListener listener) {
            this.listener = requireNonNull(listener);
            return this;
        }

        /**
         * Joins the cluster. It waits up to a second for a relay that is running. If there is none, the node runs
         * control and keeps trying.
         *
         * @return the node
         */
        public Node connect() {
            String variable = System.getenv().getOrDefault("SWITCHBACK_RELAY", "");
            if (relay == null && variable.isEmpty()) {
                throw new IllegalArgumentException("Set SWITCHBACK_RELAY to the folder of `switchback relay`.");
            }
            Path folder = (relay == null ? Path.of(variable) : relay).toAbsolutePath();
            String own = name == null ? Hello.defaultName() : name;
            return new Node(new Options(cluster, own, folder, Map.copyOf(labels), listener));
        }

        private static void require(boolean holds, String rule, String given) {
            if (!holds) {
                throw new IllegalArgumentException(rule + ", so " + Json.write(given) + " will not do.");
            }
        }
    }
}

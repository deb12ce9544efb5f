package switchback;

import java.util.Map;

/**
 * The HTTP request that a filter is measuring. It is safe for concurrent use.
 *
 * <p>It records {@code latency_ms}, {@code error} and {@code abandoned}. {@link HttpFilter} makes one for the JDK's
 * server, and {@code switchback.servlet.SwitchbackFilter} for a servlet container.
 */
public final class Visit implements AutoCloseable {
    private static final ThreadLocal<Visit> CURRENT = new ThreadLocal<>();
    private static final Visit NONE = none();

    private final Pins pins;
    private final Request request;
    private final String baggage;
    private final Visit outer;
    private boolean hasStatus;
    private boolean hasFailed;
    private boolean isAbandoned;

    Visit(Pins pins, String baggage) {
        this.pins = pins;
        request = new Request(pins, true);
        this.baggage = baggage;
        if (!baggage.isEmpty()) {
            request.compare(pins.baggage, baggage);
        }
        outer = CURRENT.get();
        CURRENT.set(this);
    }

    private static Visit none() {
        Visit visit = new Visit(new Pins(new Rows(() -> {}), "", Map.of()), "");
        visit.discard();
        visit.detach();
        return visit;
    }

    /** {@return this thread's visit} Outside a filter that runs control, and records nothing. */
    public static Visit current() {
        Visit visit = CURRENT.get();
        return visit == null ? NONE : visit;
    }

    /**
     * {@return the name of its arm} Work that goes on after the response gets the arm of the moment.
     *
     * @param experiment the experiment's name
     */
    public synchronized String arm(String experiment) {
        return answering().arm(experiment);
    }

    /**
     * {@return that arm's settings}
     *
     * @param experiment the experiment's name
     */
    public synchronized Settings settings(String experiment) {
        return answering().settings(experiment);
    }

    /**
     * {@return the {@code baggage} header for a call to another service} If that is of the same cluster and has another
     * arm, it excludes its measurement as mixed. The caller's other members are passed on.
     */
    public synchronized String baggage() {
        return pins.baggage.header(answering().pin(), baggage);
    }

    /**
     * Is as {@link Request#label}.
     *
     * @param name the label's name
     * @param value its value
     * @return this visit
     */
    public synchronized Visit label(String name, String value) {
        request.label(name, value);
        return this;
    }

    /**
     * Adds a metric in place of any of that name, the visit's own included.
     *
     * @param metric its name
     * @param value its value
     * @return this visit
     */
    public synchronized Visit set(String metric, double value) {
        request.set(metric, value);
        return this;
    }

    /**
     * Adds a metric that is 1 or 0.
     *
     * @param metric its name
     * @param value whether it is 1
     * @return this visit
     */
    public Visit set(String metric, boolean value) {
        return set(metric, value ? 1 : 0);
    }

    /**
     * Says how it was answered. A visit that closes with no status, as after an exception, is an error.
     *
     * @param code the HTTP status, which is an error if it is 408, 429, or 500 or more
     * @return this visit
     */
    public synchronized Visit status(int code) {
        hasStatus = true;
        hasFailed |= (code >= 500 || code == 408 || code == 429) && !isAbandoned;
        return this;
    }

    /** Says that its answer is broken, whatever its status. That is an error, unless its client has hung up. */
    public synchronized void fail() {
        hasFailed |= !isAbandoned;
    }

    /** Says that its client has hung up. A failure that follows is no error. */
    public synchronized void abandon() {
        isAbandoned = true;
    }

    /** Leaves it unmeasured on purpose, as for a WebSocket. */
    public synchronized void discard() {
        request.discard();
    }

    /**
     * Makes it this thread's current one for a while, as on a thread of a pool.
     *
     * @return what to run afterwards, on the same thread
     */
    public Runnable attach() {
        Visit earlier = CURRENT.get();
        CURRENT.set(this);
        return () -> CURRENT.set(earlier);
    }

    /** Frees this thread of a visit that another will answer and close. */
    public void detach() {
        if (CURRENT.get() == this) {
            CURRENT.set(outer);
        }
    }

    /** Records it. Only the first call counts. */
    @Override
    public synchronized void close() {
        detach();
        request.setIfAbsent("latency_ms", (System.nanoTime() - request.beganNs) / 1e6);
        request.setIfAbsent("error", hasFailed || !hasStatus && !isAbandoned ? 1 : 0);
        request.setIfAbsent("abandoned", isAbandoned ? 1 : 0);
        request.record();
    }

    synchronized boolean hasFailed() {
        return hasFailed;
    }

    boolean isOf(Pins others) {
        return pins == others;
    }

    private Request answering() {
        return request.hasEnded() ? new Request(pins, false) : request;
    }
}

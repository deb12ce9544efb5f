package switchback;

import java.lang.System.Logger.Level;
import java.util.LinkedHashMap;
import java.util.Map;

/** Runs the listener, one call at a time: the relay's, or with no relay to follow, those that restore control. */
final class Callback {
    private static final long RETRY_NS = 500_000_000;
    private static final String NO_MEMORY = "onFlip failed, and there was no memory to say why";

    private record Call(String experiment, String arm, Settings settings, Settings control) {}

    private final FlipListener listener;
    private final Runnable onResult;

    /** One for each experiment that may be off control. The last one tried goes last, since it may keep failing. */
    private final Map<String, Call> restores = new LinkedHashMap<>(16, 0.75f, true);

    private Call wanted;
    private Call running;
    private long retryNs = Long.MIN_VALUE;

    /** Of the running call: null until it ends, and empty for success. */
    private volatile String failure;

    Callback(FlipListener listener, Runnable onResult) {
        this.listener = listener;
        this.onResult = onResult;
    }

    boolean mayBeOffControl() {
        return !restores.isEmpty();
    }

    void want(Map<String, Object> apply) {
        Settings settings = new Settings(apply.get("settings"));
        Settings control = new Settings(apply.get("control"));
        wanted = new Call((String) apply.get("experiment"), (String) apply.get("arm"), settings, control);
    }

    void forgetWanted() {
        wanted = null;
    }

    void startNext(boolean followsRelay) {
        boolean mayRestore = mayBeOffControl() && System.nanoTime() > retryNs;
        Call call = followsRelay
                ? wanted
                : mayRestore ? restores.values().iterator().next() : null;
        if (call == null || running != null) {
            return;
        }
        restores.put(call.experiment, new Call(call.experiment, Node.CONTROL, call.control, call.control));
        Thread thread = new Thread(() -> run(call), "switchback-flip");
        thread.setDaemon(true);
        thread.start();
        running = call;
    }

    private void run(Call call) {
        String result = NO_MEMORY;
        try {
            listener.onFlip(call.experiment, call.arm, call.settings);
            result = "";
        } catch (Exception | Error error) {
            result = String.format("onFlip failed: %.1000s", error);
            Node.logger().log(Level.WARNING, "onFlip failed for " + call.experiment + ", and will be retried.", error);
        } finally {
            failure = result;
            onResult.run();
        }
    }

    /** Takes the result of a call that has ended. Returns it if the relay is waiting for it, and otherwise null. */
    String finish() {
        String result = failure;
        if (result == null) {
            return null;
        }
        Call call = running;
        running = null;
        failure = null;
        if (result.isEmpty() && call.arm.equals(Node.CONTROL) && call.settings.equals(call.control)) {
            restores.remove(call.experiment);
        }
        if (call == wanted) {
            wanted = null;
            return result;
        }
        if (!result.isEmpty()) {
            retryNs = System.nanoTime() + RETRY_NS;
        }
        return null;
    }
}

package switchback;

import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How the process ends. The JVM tells no hook of its status, and a failing one runs its hooks too. So a closed node
 * keeps its file until the process ends, and the relay then asks the kernel for the status.
 *
 * <p>Where that cannot tell, an end is in order if the process was asked to stop by a signal, if its last thread has
 * ended and {@code main} threw nothing, or if it says that it has finished.
 */
final class Ending {
    /** The last node that was closed, for each relay and cluster. */
    private static final Map<List<Object>, Ending> KEPT = new ConcurrentHashMap<>();

    private static volatile boolean hasMainFailed;

    static {
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            Thread.UncaughtExceptionHandler usual = thread.getUncaughtExceptionHandler();
            if (usual != null && thread.getName().equals("main")) {
                thread.setUncaughtExceptionHandler((failed, error) -> {
                    hasMainFailed = true;
                    usual.uncaughtException(failed, error);
                });
            }
        }
    }

    private final List<Object> place;
    private final Thread hook = new Thread(this::review);
    private volatile boolean hasFinished;
    private ClientFile kept;

    Ending(Options options) {
        place = List.of(options.relay(), options.cluster());
    }

    void noteFinished() {
        hasFinished = true;
    }

    long state() {
        return isInOrder() ? ClientFile.STOPPING : ClientFile.LEAVING;
    }

    private boolean isInOrder() {
        if (hasFinished) {
            return true;
        }
        for (StackTraceElement[] frames : Thread.getAllStackTraces().values()) {
            for (StackTraceElement frame : frames) {
                boolean hasSignal = frame.getClassName().startsWith("jdk.internal.misc.Signal$");
                boolean hasRunOut = frame.getClassName().equals("java.lang.Shutdown")
                        && frame.getMethodName().equals("shutdown");
                if (hasSignal || hasRunOut && !hasMainFailed) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Says that the node is on control and records no more. */
    void leave(ClientFile file) {
        synchronized (this) {
            kept = file;
            file.store(ClientFile.STATE, state());
            file.store(ClientFile.HAS_LEFT, 1);
            unlessExiting(() -> Runtime.getRuntime().addShutdownHook(hook));
        }
        relieve(KEPT.put(place, this));
    }

    /** Call it once this node has a file, which will show how the process ends. */
    void relieveEarlier() {
        relieve(KEPT.remove(place));
    }

    private synchronized void review() {
        if (kept != null && isInOrder()) {
            kept.store(ClientFile.STATE, ClientFile.STOPPING);
        }
    }

    private static void relieve(Ending earlier) {
        if (earlier != null) {
            synchronized (earlier) {
                earlier.kept.store(ClientFile.STATE, ClientFile.CLOSED);
                earlier.kept.release();
                earlier.kept = null;
            }
            unlessExiting(() -> Runtime.getRuntime().removeShutdownHook(earlier.hook));
        }
    }

    private static void unlessExiting(Runnable changeHooks) {
        try {
            changeHooks.run();
        } catch (IllegalStateException error) {
            Node.logger().log(Level.DEBUG, "The process is exiting already.", error);
        }
    }
}

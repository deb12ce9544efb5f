package switchback;

import java.lang.System.Logger.Level;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Whether the process ends in order. The JVM tells no hook of its status, and a failing one runs its hooks too.
 *
 * <p>It is in order if the process was asked to stop by a signal, if its last thread has ended and {@code main} threw
 * nothing, or if it says that it has finished. After any other close the file stays open for a while, and the relay
 * counts a process that ends by then as a death.
 */
final class Ending {
    private static final long OUTLIVES_CLOSE_S = 5;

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

    private volatile boolean hasFinished;

    void noteFinished() {
        hasFinished = true;
    }

    boolean isInOrder() {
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

    /** Lets go of the file, at once or when it is known that the process has not failed. */
    void leave(ClientFile file) {
        if (isInOrder()) {
            release(file);
            return;
        }
        Thread hook = new Thread(() -> {
            if (isInOrder()) {
                release(file);
            }
        });
        try {
            Runtime.getRuntime().addShutdownHook(hook);
        } catch (IllegalStateException error) {
            Node.logger().log(Level.DEBUG, "The process is exiting unasked, which counts as a death.", error);
            return;
        }
        CompletableFuture.delayedExecutor(OUTLIVES_CLOSE_S, TimeUnit.SECONDS, Runnable::run)
                .execute(() -> {
                    Runtime.getRuntime().removeShutdownHook(hook); // It throws if the process is exiting by now.
                    release(file);
                });
    }

    private static void release(ClientFile file) {
        file.store(ClientFile.STATE, ClientFile.CLOSED);
        file.release();
    }
}

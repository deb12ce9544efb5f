package switchback;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;

/** Work on many threads. They are virtual with -Dvirtual=true, which needs Java 21. */
final class Threads {
    private Threads() {}

    static void run(int count, IntConsumer work) throws Exception {
        ExecutorService pool = Boolean.getBoolean("virtual")
                ? (ExecutorService) Executors.class
                        .getMethod("newVirtualThreadPerTaskExecutor")
                        .invoke(null)
                : Executors.newFixedThreadPool(count);
        List<Future<?>> results = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            int thread = i;
            results.add(pool.submit(() -> work.accept(thread)));
        }
        pool.shutdown();
        for (Future<?> result : results) {
            result.get();
        }
    }
}

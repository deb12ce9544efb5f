import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import switchback.Node;
import switchback.Request;
import switchback.Settings;
import switchback.Stats;

/** Java's load for benchmarks/relay.py. Its options are properties. The CPU is the whole JVM's, once it is warm. */
final class Load {
    private static final int INPUTS = 1 << 16;
    private static final int REQUESTS = Integer.getInteger("requests");
    private static final int THREADS = Integer.getInteger("threads");
    private static final int ROUTES = Integer.getInteger("routes");
    private static final int BURST = Math.min(10_000, REQUESTS / THREADS);
    private static final int ROUNDS = REQUESTS / THREADS / BURST;
    private static final long ROUND_NS = 1000L * THREADS * BURST; // A million requests a second.

    private final Node node = Node.connect("web-01");
    private final Random random = new Random();
    private final double[] latenciesMs = new double[INPUTS];
    private final String[] routes = new String[INPUTS];

    private Load() {
        for (int i = 0; i < INPUTS; i++) {
            latenciesMs[i] = 10 * random.nextExponential();
            routes[i] = ROUTES == 0 ? null : ("/route/" + random.nextInt(1 + random.nextInt(ROUTES))).intern();
        }
    }

    public static void main(String[] arguments) throws Exception {
        Load load = new Load();
        ExecutorService pool = Boolean.getBoolean("virtual")
                ? (ExecutorService) Executors.class
                        .getMethod("newVirtualThreadPerTaskExecutor")
                        .invoke(null)
                : Executors.newFixedThreadPool(THREADS);
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        load.run(pool);
        load.run(pool);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long beforeBytes = allocatedBytes(threads);
        long beforeNs = system.getProcessCpuTime();
        long treated = load.run(pool);
        double cpuNs = (double) (system.getProcessCpuTime() - beforeNs) / (ROUNDS * THREADS * BURST);
        long bytes = (allocatedBytes(threads) - beforeBytes) / (ROUNDS * THREADS * BURST);
        pool.shutdown();
        load.node.close(Duration.ofMinutes(2));
        Stats stats = load.node.stats();
        System.out.println(Settings.of(Map.of(
                "cpu_ns",
                cpuNs,
                "bytes",
                bytes,
                "treated",
                treated,
                "recorded",
                stats.recorded(),
                "acknowledged",
                stats.acknowledged())));
    }

    private static long allocatedBytes(ThreadMXBean threads) {
        return Arrays.stream(threads.getThreadAllocatedBytes(threads.getAllThreadIds()))
                .sum();
    }

    /** Returns how many requests got treatment. */
    private long run(ExecutorService pool) throws Exception {
        long startNs = System.nanoTime();
        Callable<Long> thread = () -> {
            long treated = 0;
            for (int round = 0; round < ROUNDS; round++) {
                TimeUnit.NANOSECONDS.sleep(startNs + round * ROUND_NS - System.nanoTime());
                for (int first = random.nextInt(INPUTS), i = 0; i < BURST; i++) {
                    treated += serve((first + i) % INPUTS) ? 1 : 0;
                }
            }
            return treated;
        };
        long treated = 0;
        for (Future<Long> result : pool.invokeAll(Collections.nCopies(THREADS, thread))) {
            treated += result.get();
        }
        return treated;
    }

    private boolean serve(int input) {
        Request request = node.begin();
        boolean isTreated = !request.arm("load").equals(Node.CONTROL);
        if (routes[input] != null) {
            request.label("route", routes[input]);
        }
        double latencyMs = latenciesMs[input];
        request.set("latency_ms", latencyMs)
                .set("hit", latencyMs < 20)
                .set("error", latencyMs > 60)
                .record();
        return isTreated;
    }
}

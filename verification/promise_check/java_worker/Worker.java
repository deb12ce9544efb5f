import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import switchback.Node;
import switchback.Request;
import switchback.Settings;
import switchback.Stamp;
import switchback.Stats;

/** This is worker.py in Java: an app that writes down each request in a mapped file, which outlives SIGKILL. */
final class Worker {
    // These and a row's layout are plan.py's.
    private static final List<String> NAMES = List.of("patient", "hasty", "halted");
    private static final List<String> ARMS = List.of("control", "treatment", "alpha", "beta", "gamma");
    private static final long IDS_PER_NODE = 1 << 24;
    private static final int FINISHED = 4;
    private static final int RETURNED = 5;
    private static final int ROW_WORDS = 6 + 8 * NAMES.size();

    private final Settings spec;
    private final int number;
    private final Path folder;
    private final AtomicIntegerArray applied = new AtomicIntegerArray(NAMES.size());
    private volatile boolean isStopping;
    private volatile int count;
    private Node node;

    private Worker(Settings spec) {
        this.spec = spec;
        number = spec.getInt("number", 0);
        folder = Path.of(spec.getString("folder", ""));
    }

    public static void main(String[] arguments) throws Exception {
        Worker worker = new Worker(Settings.parse(arguments[0]));
        CompletableFuture<Integer> status = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            worker.isStopping = true;
            Runtime.getRuntime().halt(status.join());
        }));
        try {
            worker.serve();
            status.complete(0);
        } finally {
            status.complete(1);
        }
    }

    private static long now() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    private void note(String kind, Map<String, ?> fields) throws IOException {
        Map<String, Object> line = new HashMap<>(fields);
        line.putAll(Map.of("kind", kind, "at", now()));
        Files.writeString(folder.resolve("diary.jsonl"), Settings.of(line) + "\n", APPEND);
    }

    private boolean isDue() {
        return now() < spec.getDouble("until", 0) && !isStopping;
    }

    private void serve() throws Exception {
        Map<String, Object> born = new HashMap<>(spec.asMap());
        born.put("stream", "");
        note("born", born);
        int rate = spec.getInt("rate", 0);
        double fromUs = spec.getDouble("from", 0);
        DoubleBuffer rows = mapRows(rate * (long) ((spec.getDouble("until", 0) - fromUs) / 1e6 + 2));
        Random random = new Random(spec.getLong("seed", 0));
        Node.Builder builder = Node.builder(spec.getString("cluster", "")).name(Integer.toString(number));
        node = (spec.getBoolean("applies", false) ? builder.onFlip(this::apply) : builder).connect();
        FutureTask<Void> flushing = new FutureTask<>(() -> {
            for (; isDue(); Thread.sleep(1500)) {
                flush(3);
            }
            return null;
        });
        new Thread(flushing).start();
        for (Thread.sleep((long) Math.max(0, fromUs - now()) / 1000 + 1); isDue(); Thread.sleep(5)) {
            for (int i = 0; i < rate / 200; i++) {
                serveOne(rows, random);
                count++;
            }
        }
        flushing.get();
        flush(45);
        boolean ok = node.close(Duration.ofSeconds(45));
        if (!spec.getBoolean("unaware", false)) {
            note("closed", Map.of("node", number, "ok", ok));
        }
    }

    private DoubleBuffer mapRows(long rows) throws IOException {
        try (FileChannel file = FileChannel.open(folder.resolve("rows-" + number), CREATE, READ, WRITE)) {
            long size = rows * ROW_WORDS * Double.BYTES;
            return file.map(FileChannel.MapMode.READ_WRITE, 0, size)
                    .order(ByteOrder.nativeOrder())
                    .asDoubleBuffer();
        }
    }

    private void apply(String experiment, String arm, Settings settings) throws InterruptedException {
        Thread.sleep(ThreadLocalRandom.current().nextInt(100));
        if (ThreadLocalRandom.current().nextDouble() < 0.1) {
            throw new IllegalStateException("the app did not take the setting");
        }
        applied.set(NAMES.indexOf(experiment), ARMS.indexOf(arm));
    }

    private void flush(int seconds) throws IOException, InterruptedException {
        Map<String, Object> fields = new HashMap<>(Map.of("node", number, "before", count, "since", now()));
        fields.put("ok", node.flush(Duration.ofSeconds(seconds)));
        Stats stats = node.stats();
        fields.putAll(Map.of("recorded", stats.recorded(), "acknowledged", stats.acknowledged()));
        fields.putAll(Map.of("late", stats.late(), "dropped", stats.dropped()));
        note("flush", fields);
    }

    private void serveOne(DoubleBuffer rows, Random random) {
        long id = number * IDS_PER_NODE + count;
        double value = random.nextDouble() * 1010 - 10;
        long asked = now();
        int[] before = {applied.get(0), applied.get(1), applied.get(2)};
        Request request = node.begin();
        int at = count * ROW_WORDS;
        rows.position(at).put(new double[] {0, value, asked, now(), 0, 0});
        for (int i = 0; i < NAMES.size(); i++) {
            String name = NAMES.get(i);
            boolean isSteady = spec.getBoolean("applies", false) && before[i] == applied.get(i) && now() - asked < 1000;
            Stamp stamp = new Stamp(name, -1, -1, -1, -1);
            for (Stamp each : request.stamps()) {
                stamp = each.experiment().equals(name) ? each : stamp;
            }
            rows.put(ARMS.indexOf(request.arm(name))).put(stamp.version()).put(stamp.block());
            rows.put(stamp.arm()).put(stamp.status()).put(request.settings(name).getDouble(name, -1));
            rows.put(isSteady ? before[i] : -1).put(0);
        }
        rows.put(at + FINISHED, now());
        VarHandle.fullFence();
        rows.put(at, id);
        request.set("id", id).set("value", value).record();
        rows.put(at + RETURNED, now());
    }
}

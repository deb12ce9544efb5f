package switchback;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Method;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.logging.LogManager;
import java.util.logging.Logger;

/** What the conformance suite cannot see. Each test has a node with no relay, and a file with the fixtures' table. */
final class ClientTest {
    private final Map<String, Object> fixtures =
            Json.parse(Files.readString(Path.of("clients/fixtures/protocol.json")));
    private final Path path = Files.createTempFile("switchback", "");
    private final RandomAccessFile disk = new RandomAccessFile(path.toFile(), "rw");
    private final Node node = Node.builder("web-01").relay(path).connect();
    private final ClientFile file;

    private ClientTest() throws IOException {
        disk.seek(ClientFile.TABLES_AT + ClientFile.TABLE_BYTES);
        disk.write(HexFormat.of().parseHex(fixture("table").getString("frame", "")));
        disk.writeBytes(fixture("table").getString("text", ""));
        disk.seek(ClientFile.END_MARK_AT);
        disk.writeBytes("SWRELAY1");
        file = new ClientFile(path.getParent(), path.getFileName().toString());
        Files.delete(path);
        file.store(ClientFile.TABLE_NUMBER, 1);
        file.store(ClientFile.SLOTS, ClientFile.MAX_SLOTS);
        file.store(ClientFile.LEAD_NS, -System.nanoTime() - Duration.ofDays(1).toNanos());
        node.pins.follow(file);
    }

    public static void main(String[] arguments) throws Exception {
        LogManager.getLogManager().reset();
        int passed = 0;
        for (Method method : ClientTest.class.getDeclaredMethods()) {
            if (method.getName().startsWith("test")) {
                ClientTest test = new ClientTest();
                method.invoke(test);
                test.node.close(Duration.ZERO);
                passed++;
            }
        }
        System.out.println(passed + " tests passed on Java " + Runtime.version().feature());
    }

    void testLayout() throws Exception {
        Settings offsets = fixture("offsets");
        for (String name :
                "trusted_until_ns lead_ns table_number slots acknowledged late dropped state held_since_ns unkept has_left claimed"
                        .split(" ")) {
            check(
                    offsets.getInt(name, 0),
                    ClientFile.class
                            .getDeclaredField(name.toUpperCase(Locale.ROOT))
                            .get(null));
        }
        check(offsets.getInt("first_slot", 0), ClientFile.SLOT_BYTES);
        check(offsets.getInt("tables", 0), ClientFile.TABLES_AT);
        check(offsets.getInt("end", 0), ClientFile.FILE_BYTES);
    }

    void testAsked() throws IOException {
        node.peek().arm(fixture("asked").getString("experiment", ""));
        for (long at : ClientTest.<Long>list(fixture("asked"), "at")) {
            disk.seek(at);
            check(1, disk.read());
        }
    }

    void testTable() throws IOException {
        for (Object each : list(fixture("table"), "reads")) {
            Settings read = new Settings(each);
            Table.Span span = file.table(1).at(read.getLong("now_ns", 0));
            check(List.of(Table.stamp(list(read, "stamp"))), span.stamps());
            check(read.getString("arm", ""), span.choices().get(0).arm());
            check(read.getInt("pool", 0), span.choices().get(0).settings().getInt("pool", -1));
        }
        disk.seek(ClientFile.TABLES_AT + ClientFile.TABLE_BYTES + 35);
        disk.write('x');
        check(Table.EMPTY, file.table(1));
    }

    void testSlot() throws IOException {
        Settings slot = fixture("slot");
        List<Stamp> stamps = List.of(Table.stamp((List<?>) list(slot, "stamps").get(0)));
        List<Double> values = list(slot, "values");
        int number = slot.getInt("number", 0);
        long endedNs = slot.getLong("ended_ns", 0);
        long[] row = {
            (long) number << 32 | 4,
            Double.doubleToLongBits(values.get(0)),
            Double.doubleToLongBits(values.get(1)),
            Entries.rowTime(slot.getLong("began_ns", 0), endedNs)
        };
        long[] definition = Entries.definition(number, stamps, list(slot, "metrics"), list(slot, "labels"));
        Lane lane = new Lane(slot.getInt("owner", 0) - 1);
        for (long[] entry : List.of(definition, row, Entries.note(endedNs / 1000, stamps, -3))) {
            lane.write(file, null, entry, entry.length);
        }
        List<String> entries = list(slot, "entries");
        String wanted = slot.getString("state", "") + String.join("", entries);
        byte[] found = new byte[wanted.length() / 2];
        disk.seek(ClientFile.SLOT_BYTES);
        disk.readFully(found);
        check(wanted, HexFormat.of().formatHex(found));
    }

    void testSettingsFallBackUnlessTheyHaveThatType() {
        Settings settings = node.peek().settings("pool");
        check(List.of(8.0, 0.5), List.of(settings.getDouble("pool", 0), settings.getDouble("share", 0)));
        check(List.of(8, 3), List.of(settings.getInt("pool", 0), settings.getInt("share", 3)));
        check(List.of("lfu", "x"), List.of(settings.getString("policy", ""), settings.getString("pool", "x")));
        check(List.of(true, false), List.of(settings.getBoolean("warm", false), settings.has("other")));
        check(List.of(1L, 2L), settings.asMap().get("tiers"));
        check(7, Settings.parse("{\"bytes\": 5000000000}").getInt("bytes", 7));
        check(10_000, Settings.parse("{\"size\": 1e4}").getInt("size", 7));
    }

    void testJsonKeepsTextAndNumbersAndRefusesWhatIsMalformed() {
        Map<String, Object> values = Map.of(" é\"\\\n😀", List.of(Long.MIN_VALUE, -1e-9, "", Map.of()));
        check(values, Settings.of(values).asMap());
        check(Map.of("\n/😀", 1e20), Json.parse(" {\"\\n\\/\\ud83d\\ude00\" : 100000000000000000000} "));
        for (String text : List.of("", "[]", "{", "{\"a\":}", "{\"a\":1,}", "{\"a\":[1 2]}", "{}x", "{\"\\q\":1}")) {
            try {
                throw new AssertionError(Settings.parse(text));
            } catch (IllegalArgumentException error) {
                check(true, error.getMessage().contains("malformed"));
            }
        }
    }

    void testARequestTakesAnyArgumentsAndTheLastValueOfAMetric() {
        Request request = node.begin();
        check(Node.CONTROL, request.arm(null));
        request.label(null, "x").label("route", null).set(null, 0);
        for (int i = 0; i < 300; i++) {
            request.set("m" + i, i);
        }
        request.set("m0", 9).record();
        List<Double> row = rows().get(0);
        check(List.of(256, 9.0, 254.0), List.of(row.size(), row.get(1), row.get(255)));
    }

    void testARequestKeepsItsOwnMetricsWhereTheyDifferFromTheFirstOnes() {
        List<String> orders = List.of("abcde", "abcde", "ab", "aba", "ba", "abx", "abcdefghi", "axb", "abcde");
        List<List<Double>> wanted = new ArrayList<>();
        for (String order : orders) {
            Request request = node.begin();
            order.chars().forEach(name -> request.set(Character.toString(name), name));
            request.record();
            wanted.add(order.chars().distinct().asDoubleStream().boxed().toList());
        }
        check(List.of("a", "b", "c", "d", "e"), List.of(node.pins.at(0).pin.usualMetrics));
        check(wanted, rows());
    }

    void testManyThreadsShareANodeThoughTheyAreInterrupted() throws Exception {
        int threads = Boolean.getBoolean("virtual") ? 20_000 : 200;
        Threads.run(threads, thread -> {
            Thread.currentThread().interrupt();
            for (int n = thread; n < 100_000; n += threads) {
                Request request = node.begin().label("route", Integer.toString(n % 300));
                if (n == thread) {
                    Thread.yield();
                }
                request.set("n", n).record();
            }
        });
        check(100_000, new HashSet<>(rows()).size());
        check(
                List.of(100_000L, 0L),
                List.of(node.stats().recorded(), node.pins.at(0).pin.open()));
    }

    void testARequestThatPausedAfterReadingTheClockBringsBackNoEarlierArm() {
        Request before = node.begin();
        long pausedSinceNs = System.nanoTime() - Duration.ofDays(2).toNanos();
        file.store(ClientFile.TRUSTED_UNTIL_NS, Long.MAX_VALUE);
        file.store(ClientFile.LEAD_NS, Duration.ofSeconds(5).toNanos() - System.nanoTime());
        List<Stamp> afterFlip = List.of(new Stamp("pool", 1, 1, 0, 0));
        check(afterFlip, node.peek().stamps());
        check(afterFlip, node.pins.at(pausedSinceNs).pin.stamps);
        check(
                List.of("treatment", 0L),
                List.of(before.arm("pool"), before.stamps().get(0).block()));
        file.store(ClientFile.TRUSTED_UNTIL_NS, Duration.ofSeconds(5).toNanos());
        check(List.of(), node.peek().stamps());
    }

    void testCompiledCodeOutlivesATruncation() throws IOException {
        for (int i = 0; i < 3_000_000; i++) {
            if (i == 2_000_000) {
                disk.setLength(0);
            }
            check(i < 2_000_000 ? "treatment" : Node.CONTROL, node.peek().arm("pool"));
        }
        System.gc(); // An error that was still due would come now.
    }

    void testTheBackgroundThreadOutlivesAnErrorInItsHandlingOfAnother() {
        Logger logger = Logger.getLogger("switchback");
        logger.setFilter(record -> {
            throw new OutOfMemoryError();
        });
        Node unlucky = Node.builder("web-01").relay(path).connect();
        logger.setFilter(null);
        check(true, unlucky.close(Duration.ofMinutes(5)));
    }

    void testAListenersFailureIsToldThoughItCannotBeLogged() throws Exception {
        Logger logger = Logger.getLogger("switchback");
        logger.setFilter(record -> {
            Thread.currentThread().setUncaughtExceptionHandler((thread, error) -> {});
            throw new OutOfMemoryError();
        });
        CompletableFuture<Void> ended = new CompletableFuture<>();
        Callback callback = new Callback((experiment, arm, settings) -> List.of().get(0), () -> ended.complete(null));
        callback.want(Map.of("experiment", "pool", "arm", "treatment", "settings", Map.of(), "control", Map.of()));
        callback.startNext(true);
        ended.get(90, TimeUnit.SECONDS);
        logger.setFilter(null);
        check(List.of(true, true), List.of(callback.finish().startsWith("onFlip failed"), callback.mayBeOffControl()));
    }

    void testAClosedNodeRunsControlAndDrops() throws InterruptedException {
        check(true, node.close(Duration.ofMinutes(5)));
        Request request = node.begin();
        request.set("n", 1).record();
        check(List.of(Node.CONTROL, new Stats(1, 0, 0, 1)), List.of(request.arm("pool"), node.stats()));
        check(List.of(false, false), List.of(node.flush(Duration.ofDays(1)), node.awaitReady(Duration.ofDays(1))));
    }

    void testABodyThatDoesNotFitItsLengthIsAnErrorAndNoHangUp() throws Exception {
        for (int bytes : List.of(5, 4, 6)) {
            serve("/sized", exchange -> {
                try (exchange) {
                    exchange.sendResponseHeaders(200, 5);
                    exchange.getResponseBody().write(new byte[bytes]);
                }
            });
        }
        serve("/threw", exchange -> {
            exchange.sendResponseHeaders(200, 5);
            try (var body = exchange.getResponseBody()) {
                body.flush();
                throw new IOException("the database is away");
            }
        });
        check(
                "[[0.0, 0.0], [1.0, 0.0], [1.0, 0.0], [1.0, 0.0]]",
                rows().stream().map(row -> row.subList(1, 3)).toList().toString());
    }

    void testAVisitEndsOnlyWhenItsBodyDoes() throws Exception {
        List<Visit> unfinished = new ArrayList<>();
        for (long length : List.of(5L, 0L)) { // With 0, it comes in chunks.
            serve("/unfinished", exchange -> {
                unfinished.add(Visit.current());
                exchange.sendResponseHeaders(200, length);
                exchange.getResponseBody().write(new byte[4]);
            });
        }
        check(List.of(0L, 2L), List.of(node.stats().recorded(), node.pins.at(0).pin.open()));
        unfinished.forEach(Visit::discard);
        serve("/unclosed", exchange -> {
            exchange.sendResponseHeaders(200, 5);
            exchange.getResponseBody().write(new byte[5]);
        });
        CompletableFuture<HttpExchange> kept = new CompletableFuture<>();
        serve("/later", exchange -> {
            exchange.sendResponseHeaders(200, 5);
            kept.complete(exchange);
        });
        check(1L, node.stats().recorded());
        kept.get().close();
        check(
                "[[0.0, 0.0], [1.0, 0.0]]",
                rows().stream().map(row -> row.subList(1, 3)).toList().toString());
    }

    void testAHandlerHasItsVisitAndMayEndItLater() throws Exception {
        CompletableFuture<Visit> kept = new CompletableFuture<>();
        serve(
                "/later",
                exchange -> kept.complete(Visit.current().set("latency_ms", 7).set("hit", true)));
        check(
                List.of(0L, "treatment"),
                List.of(node.stats().recorded(), kept.get().arm("pool")));
        kept.get().status(200).close();
        check(List.of(List.of(7.0, 1.0, 0.0, 0.0)), rows());
        check(Node.CONTROL, Visit.current().arm("pool"));
    }

    /** One request through two filters. Returns once they have ended. */
    private void serve(String route, HttpHandler handler) throws Exception {
        CompletableFuture<Void> ended = new CompletableFuture<>();
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        Filter filter = new HttpFilter(node, "/health");
        server.createContext("/", handler).getFilters().addAll(List.of(filter, filter));
        server.setExecutor(task -> CompletableFuture.runAsync(task)
                .thenRun(() -> ended.complete(null))
                .join());
        server.start();
        Socket client = new Socket("127.0.0.1", server.getAddress().getPort());
        try {
            client.getOutputStream().write(("GET " + route + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
            ended.get();
        } finally {
            client.close();
            server.stop(0);
        }
    }

    /** The values of all that the node has recorded, once it has closed and they have moved to the file. */
    private List<List<Double>> rows() {
        node.close(Duration.ZERO);
        Rows held = node.pins.at(0).pin.rows;
        held.use(file);
        check(true, held.drain());
        List<List<Double>> rows = new ArrayList<>();
        for (int slot = ClientFile.SLOT_BYTES; file.load(slot) != 0; slot += ClientFile.SLOT_BYTES) {
            int start = slot + Long.BYTES;
            long[] words = new long[(int) file.load(slot) & ClientFile.SLOT_WORDS];
            Arrays.setAll(words, i -> file.load(start + i * Long.BYTES));
            for (int at = 0; at < words.length; at += (int) words[at]) {
                if (words[at] >>> 32 != 0) {
                    rows.add(Arrays.stream(words, at + 1, at + (int) words[at] - 1)
                            .mapToObj(Double::longBitsToDouble)
                            .toList());
                }
            }
        }
        return rows;
    }

    private Settings fixture(String name) {
        return new Settings(fixtures.get(name));
    }

    @SuppressWarnings("unchecked")
    private static <T> List<T> list(Settings settings, String name) {
        return (List<T>) settings.asMap().get(name);
    }

    private static void check(Object wanted, Object found) {
        if (!Objects.equals(wanted, found)) {
            throw new AssertionError("Wanted " + wanted + ", but found " + found);
        }
    }
}

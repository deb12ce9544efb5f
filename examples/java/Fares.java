import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import switchback.HttpFilter;
import switchback.Node;
import switchback.Settings;
import switchback.Visit;

/** A fare search whose suppliers are asked through one pool. The experiment tries a larger pool. */
final class Fares {
    private static final int SUPPLIERS = 8;
    private static final long SUPPLIER_DELAY_MS = 10;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private volatile Semaphore pool = new Semaphore(2);

    public static void main(String[] arguments) throws IOException {
        System.setProperty("sun.net.httpserver.nodelay", "true"); // Or else each answer waits 40 ms for TCP.
        Fares fares = new Fares();
        Node node = Node.builder("web-01").onFlip(fares::resizePool).connect();
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", fares::search).getFilters().add(new HttpFilter(node, "/health"));
        server.setExecutor(fares.threads);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            server.stop(1);
            node.close();
        }));
        server.start();
        System.out.println("127.0.0.1:" + server.getAddress().getPort());
    }

    private void resizePool(String experiment, String arm, Settings settings) {
        if (settings.has("pool_size")) { // It gets every experiment of the cluster.
            pool = new Semaphore(settings.getInt("pool_size", 2));
        }
    }

    private void search(HttpExchange exchange) throws IOException {
        long beganNs = System.nanoTime();
        Semaphore connections = pool;
        List<CompletableFuture<Integer>> asked = Stream.generate(
                        () -> CompletableFuture.supplyAsync(() -> ask(connections), threads))
                .limit(SUPPLIERS)
                .toList();
        List<Integer> fares = asked.stream().map(CompletableFuture::join).toList();
        Visit.current().label("route", "search").set("fares", fares.size());
        try (exchange) {
            byte[] body = fares.toString().getBytes(UTF_8);
            exchange.getResponseHeaders().set("Server-Timing", "search;dur=" + (System.nanoTime() - beganNs) / 1e6);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static int ask(Semaphore connections) {
        connections.acquireUninterruptibly();
        try {
            Thread.sleep(SUPPLIER_DELAY_MS);
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
        } finally {
            connections.release();
        }
        return ThreadLocalRandom.current().nextInt(50, 450);
    }
}

package switchback;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** The contract's routes on the JDK's server, for {@link Driver}. */
final class Routes {
    private static final long PAUSE_NS = 100_000_000;

    static int listen(Node node) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", Routes::answer).getFilters().add(new HttpFilter(node, "/health"));
        server.setExecutor(Executors.newCachedThreadPool());
        server.start();
        return server.getAddress().getPort();
    }

    static void note(Visit visit, String number) {
        visit.set("n", Integer.parseInt(number)).set("treated", !visit.arm("eviction").equals(Node.CONTROL));
    }

    static int statusOf(String route) {
        return route.matches("[0-9]+") ? Integer.parseInt(route) : 200;
    }

    static void pauseIfAsked(String route) {
        for (long endNs = System.nanoTime() + PAUSE_NS; route.equals("pause") && System.nanoTime() < endNs; ) {
            LockSupport.parkNanos(endNs - System.nanoTime());
        }
    }

    private static void answer(HttpExchange exchange) throws IOException {
        String route = exchange.getRequestURI().getPath().substring(1);
        note(Visit.current(), exchange.getRequestURI().getQuery());
        switch (route) {
            case "raise" -> throw new IllegalStateException("planted");
            case "chunks", "break", "endless" -> {
                exchange.sendResponseHeaders(200, 0);
                do {
                    exchange.getResponseBody().write(new byte[5]);
                    exchange.getResponseBody().flush();
                } while (route.equals("endless"));
                if (route.equals("break")) {
                    throw new IllegalStateException("planted");
                }
            }
            default -> {
                pauseIfAsked(route);
                boolean hasBody = !route.equals("304") && !exchange.getRequestMethod().equals("HEAD");
                exchange.sendResponseHeaders(statusOf(route), !hasBody ? -1 : route.equals("short") ? 6 : 5);
                if (hasBody) {
                    exchange.getResponseBody().write(new byte[5]);
                }
            }
        }
        exchange.close();
    }
}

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

    static int listen(Node node, boolean answersLater) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", answersLater ? Routes::answerLater : Routes::answer)
                .getFilters()
                .add(new HttpFilter(node, "/health"));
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

    static int lengthOf(String route) {
        return route.equals("short") ? 6 : route.equals("long") ? 4 : 5;
    }

    static void pauseIfAsked(String route) {
        for (long endNs = System.nanoTime() + PAUSE_NS; route.equals("pause") && System.nanoTime() < endNs; ) {
            LockSupport.parkNanos(endNs - System.nanoTime());
        }
    }

    /** What throws on another thread would leave its caller waiting for ever. */
    private static void answerLater(HttpExchange exchange) throws IOException {
        if (exchange.getRequestURI().getPath().matches("/(raise|break|long|refused|misled)")) {
            answer(exchange);
            return;
        }
        Visit visit = Visit.current();
        new Thread(() -> {
                    visit.attach();
                    pauseIfAsked("pause");
                    try (exchange) {
                        answer(exchange);
                    } catch (IOException error) {
                        // Its client has gone.
                    }
                })
                .start();
    }

    private static void answer(HttpExchange exchange) throws IOException {
        String route = exchange.getRequestURI().getPath().substring(1);
        note(Visit.current(), exchange.getRequestURI().getQuery());
        switch (route) {
            case "raise" -> throw new IllegalStateException("planted");
            case "refused", "misled" -> exchange.getResponseHeaders().set("Location", "/\n");
            case "302" -> {
                exchange.getResponseHeaders().set("Location", "/" + "x".repeat(6000));
                exchange.sendResponseHeaders(302, -1);
            }
            case "linger" -> {
                exchange.sendResponseHeaders(200, 5);
                exchange.getResponseBody().write(new byte[5]);
                exchange.getResponseBody().flush();
                pauseIfAsked("pause");
            }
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
                if (route.equals("baggage")) {
                    exchange.getResponseHeaders().set("Baggage", Visit.current().baggage());
                }
                if (route.equals("cookie")) {
                    exchange.getResponseHeaders().set("Set-Cookie", "a=" + "x".repeat(6000));
                }
                boolean hasBody = !route.equals("304") && !exchange.getRequestMethod().equals("HEAD");
                exchange.sendResponseHeaders(statusOf(route), !hasBody ? -1 : lengthOf(route));
                if (hasBody) {
                    exchange.getResponseBody().write(new byte[5]);
                }
            }
        }
        exchange.close();
    }
}

package switchback;

import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletException;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.reflect.Field;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.logging.LogManager;
import java.util.stream.Stream;
import org.apache.catalina.Context;
import org.apache.catalina.servlets.DefaultServlet;
import org.apache.catalina.startup.Tomcat;

/** One app in a real Tomcat, with and without the filter. Its answers are the same, and each row is what its caller saw. */
final class FilterTest extends HttpServlet {
    private static final long serialVersionUID = 1;
    private static final String HEADING = "<h1>Fares</h1>";
    private static final List<String> SOUND = List.of(
            "include", "include-with-length", "include-that-resets", "proxy", "sendfile", "forward", "forward-twice",
            "report", "report-with-length", "report-later", "report-and-redirect");
    private static final List<String> ERRORS =
            List.of("include-too-short", "sendfile-too-short", "own-write", "own-read", "own-start", "own-bug");
    private static final List<String> ABANDONED = List.of("left", "left-and-closed", "left-after-forward");

    private static Path folder;
    private static volatile CompletableFuture<Visit> served;
    private static volatile CompletableFuture<Void> hasLeft;

    public static void main(String[] arguments) throws Exception {
        LogManager.getLogManager().reset();
        folder = Files.createTempDirectory("switchback");
        Files.writeString(folder.resolve("head.html"), HEADING);
        Node node = Node.builder("web-01").relay(folder.resolve("no-relay")).connect();
        int bare = listen(null), filtered = listen(node);
        List<String> faults = new ArrayList<>();
        for (String route : Stream.of(SOUND, ERRORS, ABANDONED).flatMap(List::stream).toList()) {
            long recorded = node.stats().recorded();
            String answer = ask(filtered, route);
            Visit visit = served.get(60, TimeUnit.SECONDS);
            for (long tries = 0; node.stats().recorded() == recorded && tries < 6000; tries++) {
                Thread.sleep(10);
            }
            List<Object> row = List.of(node.stats().recorded() - recorded, visit.hasFailed(), isAbandoned(visit));
            if (!row.equals(List.of(1L, ERRORS.contains(route), ABANDONED.contains(route)))) {
                faults.add(route + " has these rows, error and abandoned: " + row);
            }
            if (SOUND.contains(route) && !(answer.matches("(?s)HTTP/1.1 (200|302).*") && answer.equals(ask(bare, route)))) {
                faults.add("%s is answered otherwise with the filter: %.300s".formatted(route, answer));
            }
        }
        node.close(Duration.ZERO);
        try (Stream<Path> paths = Files.walk(folder)) {
            paths.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
        }
        faults.forEach(System.err::println);
        System.exit(faults.isEmpty() ? 0 : 1);
    }

    private static boolean isAbandoned(Visit visit) throws ReflectiveOperationException {
        Field field = Visit.class.getDeclaredField("isAbandoned");
        field.setAccessible(true);
        return field.getBoolean(visit);
    }

    private static int listen(Node node) throws Exception {
        Tomcat tomcat = new Tomcat();
        tomcat.setBaseDir(folder.resolve(node == null ? "bare" : "filtered").toString());
        Context context = tomcat.addContext("", folder.toString());
        Tomcat.addServlet(context, "files", new DefaultServlet()).addMapping("*.html");
        return Servlets.start(tomcat, context, new FilterTest(), node);
    }

    /** HTTP/1.0 has no chunks, whose edges may differ. */
    private static String ask(int port, String route) throws IOException {
        served = new CompletableFuture<>();
        hasLeft = new CompletableFuture<>();
        try (Socket socket = new Socket("127.0.0.1", port)) {
            socket.setSoTimeout(60_000);
            String rest = route.equals("own-read") ? "Content-Length: 2\r\n\r\n{}" : "\r\n";
            socket.getOutputStream().write(("GET /" + route + " HTTP/1.0\r\nHost: a\r\n" + rest).getBytes(UTF_8));
            if (ABANDONED.contains(route)) {
                served.join();
                return "";
            }
            return new String(socket.getInputStream().readAllBytes(), UTF_8).replaceFirst("Date: .*\r\n", "");
        } finally {
            hasLeft.complete(null);
        }
    }

    @Override
    protected void service(HttpServletRequest request, HttpServletResponse response) throws IOException, ServletException {
        served.complete(Visit.current());
        String route = request.getServletPath().substring(1);
        if (request.getDispatcherType() == DispatcherType.INCLUDE) {
            response.reset();
            response.setContentLength(1);
            return;
        }
        switch (route) {
            case "include", "include-with-length", "include-too-short", "include-that-resets" -> {
                if (!route.equals("include")) {
                    response.setContentLength(HEADING.length() + (route.endsWith("short") ? 9 : 4));
                }
                request.getRequestDispatcher("/head.html").include(request, response);
                if (route.endsWith("resets")) {
                    request.getRequestDispatcher("/part").include(request, response);
                }
                response.getOutputStream().print("Oslo");
            }
            case "proxy" -> {
                response.setHeader("X-Accel-Redirect", "/head.html");
                response.setContentLength(HEADING.length());
            }
            case "sendfile", "sendfile-too-short" -> {
                response.setContentLength(HEADING.length());
                request.setAttribute("org.apache.tomcat.sendfile.filename", folder.resolve("head.html").toString());
                request.setAttribute("org.apache.tomcat.sendfile.start", route.equals("sendfile") ? 0L : 1L);
                request.setAttribute("org.apache.tomcat.sendfile.end", (long) HEADING.length());
            }
            case "forward", "forward-twice" -> {
                int turn = request.getAttribute("turn") instanceof Integer last ? last + 1 : 0;
                request.setAttribute("turn", turn);
                if (turn < (route.equals("forward") ? 1 : 2)) {
                    request.getRequestDispatcher("/later").forward(request, response);
                } else {
                    response.getWriter().print(route);
                }
            }
            case "later" -> {
                if (request.getDispatcherType() == DispatcherType.FORWARD) {
                    request.startAsync().dispatch();
                } else {
                    response.getWriter().print(route);
                }
            }
            case "report-with-length" -> {
                response.setContentLength(100_000);
                response.getWriter().print("y".repeat(100_000));
            }
            case "report-later" -> {
                AsyncContext later = request.startAsync();
                PrintWriter writer = later.getResponse().getWriter();
                later.start(() -> {
                    writer.print("y".repeat(100_000));
                    later.complete();
                });
            }
            case "report-and-redirect" -> {
                response.sendRedirect("/report");
                response.getWriter().print("y".repeat(100_000));
            }
            case "left-after-forward" -> request.getRequestDispatcher("/left").forward(request, response);
            case "report", "left", "left-and-closed" -> {
                if (!route.equals("report")) {
                    hasLeft.join();
                }
                PrintWriter writer = response.getWriter();
                for (int line = 0; line < (route.equals("report") ? 100 : 30_000); line++) {
                    writer.print("y".repeat(1000));
                }
                if (route.endsWith("closed")) {
                    writer.close();
                }
            }
            case "own-write" -> response.getOutputStream().setWriteListener(new Failing(request.startAsync()));
            case "own-read" -> request.getInputStream().setReadListener(new Failing(request.startAsync()));
            case "own-start" -> {
                request.startAsync();
                throw new IOException("planted");
            }
            case "own-bug" -> {
                request.startAsync();
                throw new IllegalStateException("planted");
            }
            default -> throw new IllegalArgumentException(route);
        }
    }

    /** A read of the app's own fails, while its caller waits. */
    private record Failing(AsyncContext context) implements ReadListener, WriteListener {
        @Override
        public void onWritePossible() throws IOException {
            throw new IOException("planted");
        }

        @Override
        public void onDataAvailable() throws IOException {
            onWritePossible();
        }

        @Override
        public void onAllDataRead() throws IOException {
            onWritePossible();
        }

        @Override
        public void onError(Throwable error) {
            ((HttpServletResponse) context.getResponse()).setStatus(500);
            context.complete();
        }
    }
}

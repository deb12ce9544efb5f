package switchback;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** The driver for the suites. clients/README.md lists its commands. */
final class Driver {
    private final List<Object> flips = new CopyOnWriteArrayList<>();
    private volatile boolean fails;
    private Node node;
    private Request request;

    public static void main(String[] arguments) throws Exception {
        Driver driver = new Driver();
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        PrintStream out = new PrintStream(System.out, true, UTF_8);
        for (String line; (line = in.readLine()) != null; ) {
            out.println(Json.write(driver.run(Settings.parse(line))));
        }
    }

    private Object run(Settings command) throws Exception {
        Duration timeout = Duration.ofMillis((long) (1000 * command.getDouble("seconds", 0)));
        return switch (command.getString("do", "")) {
            case "connect" -> connect(command);
            case "ready" -> node.awaitReady(timeout);
            case "flush" -> node.flush(timeout);
            case "close" -> node.close(timeout);
            case "finish" -> node.finish(timeout);
            case "clean_up" -> {
                Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                    node.close(timeout);
                    if (command.getBoolean("fails", false)) {
                        Runtime.getRuntime().halt(1);
                    }
                }));
                yield null;
            }
            case "exit" -> {
                System.exit(command.getInt("status", 0));
                yield null;
            }
            case "crash" -> throw new IllegalStateException("planted");
            case "listen" -> {
                String server = command.getString("server", "");
                yield server.startsWith("jdk")
                        ? Routes.listen(node, server.equals("jdk-later"))
                        : Class.forName("switchback.Servlets")
                                .getDeclaredMethod("listen", Node.class, String.class)
                                .invoke(null, node, server);
            }
            case "begin" -> {
                String experiment = command.getString("experiment", "");
                request = node.begin();
                yield List.of(
                        request.arm(experiment), request.settings(experiment).asMap());
            }
            case "record" -> {
                table(command, "labels").forEach((name, value) -> request.label(name, (String) value));
                table(command, "values").forEach((name, value) -> request.set(name, ((Number) value).doubleValue()));
                request.record();
                yield null;
            }
            case "discard" -> {
                request.discard();
                yield null;
            }
            case "serve" -> {
                serve(command);
                yield null;
            }
            case "flips" -> {
                fails = command.getBoolean("fails", false);
                yield flips;
            }
            case "stats" -> {
                Stats stats = node.stats();
                yield List.of(stats.recorded(), stats.acknowledged(), stats.late(), stats.dropped());
            }
            default -> throw new IllegalArgumentException(command.toString());
        };
    }

    private boolean connect(Settings command) {
        try {
            Node.Builder builder = Node.builder(command.getString("cluster", ""));
            table(command, "labels").forEach((name, value) -> builder.label(name, (String) value));
            if (command.has("name")) {
                builder.name(command.getString("name", ""));
            }
            if (command.getBoolean("applies", false)) {
                builder.onFlip(this::onFlip);
            }
            node = builder.connect();
            return true;
        } catch (IllegalArgumentException error) {
            return false;
        }
    }

    private void onFlip(String experiment, String arm, Settings settings) {
        if (fails) {
            throw new IllegalStateException("told to fail");
        }
        flips.add(List.of(experiment, arm, settings.asMap()));
    }

    private void serve(Settings command) throws Exception {
        String experiment = command.getString("experiment", "");
        int first = command.getInt("first", 0);
        int end = first + command.getInt("count", 0);
        int threads = command.getInt("threads", 1);
        Threads.run(threads, thread -> {
            for (int n = first + thread; n < end; n += threads) {
                Request each = node.begin();
                boolean isTreated = !each.arm(experiment).equals(Node.CONTROL);
                each.set("n", n).set("treated", isTreated).record();
            }
        });
    }

    private static Map<String, Object> table(Settings command, String name) {
        return new Settings(command.asMap().getOrDefault(name, Map.of())).asMap();
    }
}

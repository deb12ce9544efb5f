package switchback;

import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;

/** Records a request, and ends as its first argument says. With a second, its shutdown hook closes the node. */
final class Endings {
    public static void main(String[] arguments) throws Exception {
        Duration patience = Duration.ofSeconds(90);
        Node node = Node.connect("cache-01");
        node.awaitReady(patience);
        node.begin().set("n", 1).record();
        if (arguments.length > 1) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> node.close(patience)));
        }
        switch (arguments[0]) {
            case "exit" -> System.exit(1);
            case "halt" -> Runtime.getRuntime().halt(1);
            case "throw" -> throw new IllegalStateException();
            case "signal" -> {
                new ProcessBuilder("sh", "-c", "kill " + ProcessHandle.current().pid()).start();
                Thread.currentThread().join();
            }
            case "finish" -> {
                node.finish(patience);
                System.exit(0);
            }
            case "close-return" -> node.close(patience);
            case "close-exit" -> {
                node.close(patience);
                System.exit(1);
            }
            case "close-throw" -> {
                try (node) {
                    throw new IllegalStateException();
                }
            }
            case "truncate" -> {
                ClientFile file = node.pins.at(0).pin.rows.file();
                Path path = Path.of(System.getenv("SWITCHBACK_RELAY"), file.name);
                try (RandomAccessFile disk = new RandomAccessFile(path.toFile(), "rw")) {
                    for (int i = 0; i < 100; i++) { // The relay's next table makes the file long again.
                        disk.setLength(0);
                        file.append(ClientFile.SLOT_BYTES, 1, 1, new long[1], 1, new long[1]);
                    }
                }
            }
            default -> {}
        }
    }
}

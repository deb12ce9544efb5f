package switchback;

import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;

/** Truncates its own file in the middle of its writes. */
final class Truncation {
    public static void main(String[] arguments) throws Exception {
        Node node = Node.connect("cache-01");
        node.awaitReady(Duration.ofSeconds(90));
        node.begin().set("n", 1).record();
        ClientFile file = node.pins.at(0).pin.rows.file();
        Path path = Path.of(System.getenv("SWITCHBACK_RELAY"), file.name);
        try (RandomAccessFile disk = new RandomAccessFile(path.toFile(), "rw")) {
            for (int i = 0; i < 100; i++) { // The relay's next table makes the file long again.
                disk.setLength(0);
                file.append(ClientFile.SLOT_BYTES, 1, 1, new long[1], 1, new long[1]);
            }
        }
    }
}

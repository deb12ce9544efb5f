package switchback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** How a node introduces itself, on the socket or in a file that waits for the next relay. */
final class Hello {
    private static final int PROTOCOL = 1;

    private final Map<String, Object> fields;
    private final Path path;
    private FileChannel left;

    Hello(Options options, int writers) {
        String key = UUID.randomUUID().toString().replace("-", "");
        path = options.relay().resolve("waiting").resolve(key);
        fields = new HashMap<>(Map.of("type", "hello", "protocol", PROTOCOL, "key", key, "writers", writers));
        fields.put("cluster", options.cluster());
        fields.put("name", options.name());
        fields.put("applies", options.listener() != null);
        fields.put("timens_offsets", kernelText("/proc/self/timens_offsets"));
        fields.put("born_ns", System.nanoTime());
    }

    /** The JDK's own name for the host would wait for DNS. */
    static String defaultName() {
        return kernelText("/proc/sys/kernel/hostname") + ":"
                + ProcessHandle.current().pid();
    }

    /** {@code file} is the one that it has already, or null. */
    Map<String, Object> line(ClientFile file) {
        fields.put("file", file == null ? "" : file.name);
        return fields;
    }

    /** Tells the next relay of this process, even if that has ended by then. */
    void leave() {
        try {
            left = FileChannel.open(path, CREATE_NEW, WRITE);
            left.tryLock();
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-r--r--"));
            left.write(UTF_8.encode(Json.write(fields)));
        } catch (IOException error) {
            Node.logger().log(Level.DEBUG, "No relay has ever run in that folder, or its disk is full.", error);
        }
    }

    /** The file stays only if there is a loss to name. */
    void stopWaiting(boolean hasLoss) {
        if (left != null) {
            if (!hasLoss) {
                Closing.quietly(() -> Files.deleteIfExists(path));
            }
            Closing.quietly(left);
            left = null;
        }
    }

    /** Empty if this kernel has no such file. */
    private static String kernelText(String file) {
        try {
            return String.join("\n", Files.readAllLines(Path.of(file)));
        } catch (IOException error) {
            return "";
        }
    }
}

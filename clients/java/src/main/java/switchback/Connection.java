package switchback;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;

/** Lines of JSON on the relay's socket. Nothing here waits. */
final class Connection {
    final long dialledNs = System.nanoTime();

    private final SocketChannel socket = SocketChannel.open(StandardProtocolFamily.UNIX);
    private final SelectionKey key;
    private final ByteBuffer received = ByteBuffer.allocate(8192).limit(0);
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private final Queue<ByteBuffer> unsent = new ArrayDeque<>();

    Connection(Path folder, Selector selector) throws IOException {
        try {
            socket.configureBlocking(false);
            socket.connect(UnixDomainSocketAddress.of(folder.resolve("socket")));
            key = socket.register(selector, SelectionKey.OP_READ);
        } catch (IOException error) {
            socket.close();
            throw error;
        }
    }

    /** It goes out with the next {@link #write}. */
    void send(Map<String, ?> fields) {
        unsent.add(UTF_8.encode(Json.write(fields).concat("\n")));
    }

    boolean hasSentAll() {
        return unsent.isEmpty();
    }

    void write() throws IOException {
        while (!unsent.isEmpty() && socket.write(unsent.peek()) > 0) {
            if (!unsent.peek().hasRemaining()) {
                unsent.remove();
            }
        }
        key.interestOps(SelectionKey.OP_READ | (unsent.isEmpty() ? 0 : SelectionKey.OP_WRITE));
    }

    /** Returns null if no whole line has come. */
    Map<String, Object> read() throws IOException {
        do {
            while (received.hasRemaining()) {
                byte next = received.get();
                if (next == '\n') {
                    String text = line.toString(UTF_8);
                    line.reset();
                    return Json.parse(text);
                }
                line.write(next);
            }
            if (socket.read(received.clear()) < 0) {
                throw new EOFException("it hung up");
            }
        } while (received.flip().hasRemaining());
        return null;
    }

    void close() {
        Closing.quietly(socket);
    }
}

package switchback;

import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/**
 * Makes a {@link Visit} of each request to the JDK's HTTP server. A handler gets it from {@link Visit#current}.
 *
 * <p>If a handler returns before its answer has ended, the visit ends when the answer does, on whichever thread.
 * One that never does counts as unrecorded.
 */
public final class HttpFilter extends Filter {
    private final Node node;
    private final List<String> skipped;

    /**
     * Makes a filter, to add to a context's.
     *
     * @param node this process's
     * @param skipped paths that are not measured
     */
    public HttpFilter(Node node, String... skipped) {
        this.node = node;
        this.skipped = List.of(skipped);
    }

    @Override
    public String description() {
        return "Measures each request for Switchback";
    }

    @Override
    public void doFilter(HttpExchange exchange, Chain chain) throws IOException {
        if (Visit.current().isOf(node.pins)
                || skipped.contains(exchange.getRequestURI().getPath())) {
            chain.doFilter(exchange);
            return;
        }
        Visit visit = node.visit(exchange.getRequestHeaders().get("Baggage"));
        boolean answersLater = false;
        try {
            Body body = new Body(exchange, visit);
            exchange.setStreams(null, body);
            chain.doFilter(exchange);
            answersLater = body.goesOn();
            if (!answersLater) {
                visit.status(exchange.getResponseCode());
            }
        } finally {
            if (answersLater) {
                visit.detach();
            } else {
                visit.close();
            }
        }
    }

    /** A write that fails is this server's only sign that the client has hung up, unless the handler misused it. */
    private static final class Body extends OutputStream {
        private final HttpExchange exchange;
        private final OutputStream out;
        private final Visit visit;
        private volatile long writtenBytes;
        private volatile Thread writer;
        private volatile boolean hasEnded;
        private boolean endsVisit;

        Body(HttpExchange exchange, Visit visit) {
            this.exchange = exchange;
            this.visit = visit;
            out = exchange.getResponseBody();
        }

        @Override
        public void write(int data) throws IOException {
            count(1);
            watch(() -> out.write(data));
        }

        @Override
        public void write(byte[] data, int offset, int length) throws IOException {
            count(length);
            watch(() -> out.write(data, offset, length));
        }

        @Override
        public void flush() throws IOException {
            watch(out::flush);
            if (writtenBytes == declaredBytes()) { // The caller has it all, whether or not the handler closes it.
                end();
            }
        }

        @Override
        public void close() throws IOException {
            if (writtenBytes < declaredBytes()) {
                visit.fail();
            }
            watch(out::close);
            end();
        }

        /** Call it once the handler has returned. If true, the body's end closes the visit. */
        boolean goesOn() throws IOException {
            if (exchange.getResponseCode() >= 0 && (!allowsBody() || declaredBytes() == 0)) {
                return false;
            }
            if (!hasEnded && writer == Thread.currentThread() && writtenBytes == declaredBytes()) {
                flush();
            }
            synchronized (this) {
                endsVisit = !hasEnded;
                return endsVisit;
            }
        }

        private synchronized void end() {
            hasEnded = true;
            if (endsVisit) {
                visit.status(exchange.getResponseCode()).close();
            }
        }

        private void count(int bytes) {
            writer = Thread.currentThread();
            writtenBytes += bytes;
            long declared = declaredBytes();
            if (declared >= 0 && writtenBytes > declared) {
                visit.fail();
            }
        }

        /** The server sets this header as it sends them. It is -1 for a body in chunks, and where none is allowed. */
        private long declaredBytes() {
            String length = exchange.getResponseHeaders().getFirst("Content-length");
            boolean isChunked = exchange.getResponseHeaders().containsKey("Transfer-encoding");
            return length == null || isChunked || !allowsBody() ? -1 : Long.parseLong(length);
        }

        private boolean allowsBody() {
            int code = exchange.getResponseCode();
            return code >= 200 && code != 204 && code != 304 && !exchange.getRequestMethod().equals("HEAD");
        }

        private void watch(Write write) throws IOException {
            try {
                write.run();
            } catch (IOException error) {
                if (exchange.getResponseCode() >= 0 && !hasEnded && !visit.hasFailed()) {
                    visit.status(exchange.getResponseCode()).abandon();
                }
                if (exchange.getResponseCode() >= 0) {
                    end();
                }
                throw error;
            }
        }
    }

    private interface Write {
        void run() throws IOException;
    }
}

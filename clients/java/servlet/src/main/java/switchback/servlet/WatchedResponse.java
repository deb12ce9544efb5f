package switchback.servlet;

import jakarta.servlet.DispatcherType;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.stream.Stream;
import switchback.Visit;

/**
 * Counts a body's bytes against its length. A write that fails is the only sign that the client has hung up.
 *
 * <p>A container refuses headers that are too long only as it sends them, and no filter runs after that. So an
 * answer with long headers is sent from here.
 */
final class WatchedResponse extends HttpServletResponseWrapper {
    private static final long NO_LENGTH = -1;
    private static final int LONG_HEADERS_CHARS = 4096; // Half of what Tomcat and Jetty allow by default.
    private static final String SENDFILE = "org.apache.tomcat.sendfile.";
    private static final String[] SENT_BY_PROXY = {
        "X-Sendfile", "X-Sendfile2", "X-Accel-Redirect", "X-Lighttpd-Send-File", "X-LiteSpeed-Location"
    };

    private final HttpServletRequest request;
    private final Visit visit;
    private final boolean isHead;
    volatile boolean isAsynchronous;
    volatile boolean appHasThrown;
    private volatile boolean isCounted = true;
    private volatile long declaredBytes = NO_LENGTH;
    private volatile long writtenBytes;
    private volatile long sentBytes;
    private volatile long headerChars;
    private Body body;
    private Text text;

    WatchedResponse(HttpServletRequest request, HttpServletResponse response, Visit visit) {
        super(response);
        this.request = request;
        this.visit = visit;
        isHead = request.getMethod().equals("HEAD");
    }

    boolean fitsItsLength() {
        boolean hasBody = !isHead && getStatus() != SC_NO_CONTENT && getStatus() != SC_NOT_MODIFIED;
        return !(isCounted && hasBody) || declaredBytes < 0 || declaredBytes == writtenBytes || isSentByAnother();
    }

    private boolean isSentByAnother() {
        if (request.getAttribute(SENDFILE + "start") instanceof Long start
                && request.getAttribute(SENDFILE + "end") instanceof Long end) {
            return end - start == declaredBytes;
        }
        return Stream.of(SENT_BY_PROXY).anyMatch(this::containsHeader);
    }

    /** The container then ignores all that would change the status or the headers. */
    private boolean isIncluded() {
        return request.getDispatcherType() == DispatcherType.INCLUDE;
    }

    /** The app has thrown to the container. An {@code IOException} that comes back from there is then no hang-up. */
    void noteThrown() {
        appHasThrown = true;
        visit.fail();
    }

    /** The body comes from elsewhere. */
    void forgetLength() {
        isCounted = false;
    }

    /** Call it once the app has finished. */
    void finish() {
        if (text != null) {
            text.lookForHangUp();
        }
        if (hasLongHeaders() && isCounted && getStatus() >= SC_OK) {
            sendEarly(this::closeBody);
        }
    }

    /** The app hears of no failure. The container meets it again later, and answers as it would have. */
    private void sendEarly(Write send) {
        try {
            send.run();
        } catch (IOException error) {
            noteHangUp();
        } catch (RuntimeException error) {
            visit.fail();
        }
    }

    /** Beneath another filter's wrapper, the answer is still that filter's to change. */
    private boolean hasLongHeaders() {
        return headerChars > LONG_HEADERS_CHARS && !(getResponse() instanceof ServletResponseWrapper);
    }

    /** Unlike a flush, this lets the container work out the length. */
    private void closeBody() throws IOException {
        Closeable out;
        try {
            out = super.getOutputStream();
        } catch (IllegalStateException hasWriter) {
            out = super.getWriter();
        }
        out.close();
    }

    private void declare(long bytes) {
        if (!isCommitted() && !isIncluded()) {
            declaredBytes = bytes;
        }
    }

    private void noteHeader(String name, String value) {
        headerChars += String.valueOf(name).length() + String.valueOf(value).length();
        if ("Content-Length".equalsIgnoreCase(name)) {
            declare(value != null && value.matches("[0-9]{1,18}") ? Long.parseLong(value) : NO_LENGTH);
        }
    }

    @Override
    public void setContentLength(int bytes) {
        declare(bytes);
        super.setContentLength(bytes);
    }

    @Override
    public void setContentLengthLong(long bytes) {
        declare(bytes);
        super.setContentLengthLong(bytes);
    }

    @Override
    public void setHeader(String name, String value) {
        noteHeader(name, value);
        super.setHeader(name, value);
    }

    @Override
    public void addHeader(String name, String value) {
        noteHeader(name, value);
        super.addHeader(name, value);
    }

    @Override
    public void addCookie(Cookie cookie) {
        noteHeader("Set-Cookie", cookie.getValue());
        super.addCookie(cookie);
    }

    @Override
    public void setIntHeader(String name, int value) {
        noteHeader(name, Integer.toString(value));
        super.setIntHeader(name, value);
    }

    @Override
    public void addIntHeader(String name, int value) {
        noteHeader(name, Integer.toString(value));
        super.addIntHeader(name, value);
    }

    @Override
    public void sendError(int status) throws IOException {
        super.sendError(status);
        forgetLength();
    }

    @Override
    public void sendError(int status, String message) throws IOException {
        super.sendError(status, message);
        forgetLength();
    }

    @Override
    public void sendRedirect(String location) throws IOException {
        noteHeader("Location", location);
        if (hasLongHeaders() && !isCommitted()) { // The container's own redirect cannot be sent early.
            resetBuffer();
            setStatus(SC_FOUND);
            setContentLength(0);
            super.setHeader("Location", location);
            sendEarly(super::flushBuffer);
        } else {
            super.sendRedirect(location);
        }
        forgetLength();
    }

    @Override
    public void resetBuffer() {
        super.resetBuffer();
        writtenBytes = 0;
    }

    @Override
    public void reset() {
        super.reset();
        if (isIncluded()) {
            return;
        }
        declaredBytes = NO_LENGTH;
        writtenBytes = 0;
        body = null;
        text = null;
    }

    @Override
    public void flushBuffer() throws IOException {
        watch(0, super::flushBuffer);
    }

    @Override
    public ServletOutputStream getOutputStream() throws IOException {
        ServletOutputStream out = super.getOutputStream();
        return body = body == null ? new Body(out) : body;
    }

    @Override
    public PrintWriter getWriter() throws IOException {
        PrintWriter out = super.getWriter();
        return text = text == null ? new Text(out) : text;
    }

    private void watch(int bytes, Write write) throws IOException {
        writtenBytes += bytes;
        try {
            write.run();
            sentBytes = writtenBytes;
        } catch (IOException error) {
            noteHangUp();
            throw error;
        }
    }

    /** A client that has had every byte may leave. */
    void noteHangUp() {
        if (declaredBytes < 0 || sentBytes < declaredBytes) {
            visit.abandon();
            if (isAsynchronous) { // Tomcat may now drop the request without telling its listeners.
                visit.close();
            }
        }
    }

    private interface Write {
        void run() throws IOException;
    }

    private final class Body extends ServletOutputStream {
        private final ServletOutputStream out;

        Body(ServletOutputStream out) {
            this.out = out;
        }

        @Override
        public void write(int data) throws IOException {
            watch(1, () -> out.write(data));
        }

        @Override
        public void write(byte[] data, int offset, int length) throws IOException {
            watch(length, () -> out.write(data, offset, length));
        }

        @Override
        public void flush() throws IOException {
            watch(0, out::flush);
        }

        @Override
        public void close() throws IOException {
            watch(0, out::close);
        }

        @Override
        public boolean isReady() {
            return out.isReady();
        }

        @Override
        public void setWriteListener(WriteListener listener) {
            out.setWriteListener(listener == null ? null : new WatchedListener(listener));
        }
    }

    private final class WatchedListener implements WriteListener {
        private final WriteListener listener;

        WatchedListener(WriteListener listener) {
            this.listener = listener;
        }

        /** If it throws because a write has failed, the hang-up is known by then. */
        @Override
        public void onWritePossible() throws IOException {
            try {
                listener.onWritePossible();
            } catch (IOException error) {
                noteThrown();
                throw error;
            }
        }

        @Override
        public void onError(Throwable error) {
            listener.onError(error);
        }
    }

    /** The container's writer keeps its failures to itself, and tells of them only as it flushes. */
    private final class Text extends PrintWriter {
        private final PrintWriter given;

        Text(PrintWriter given) throws IOException {
            super(new CountingWriter(given));
            this.given = given;
        }

        @Override
        public void flush() {
            checkError();
        }

        @Override
        public boolean checkError() {
            boolean hasFailed = given.checkError();
            if (hasFailed && !isClosed()) {
                noteHangUp();
            }
            return hasFailed;
        }

        @Override
        public void close() {
            lookForHangUp();
            super.close();
        }

        /** Only an answer that has outgrown its buffer can have failed. That has begun, so a flush changes nothing. */
        void lookForHangUp() {
            if (!isClosed() && writtenBytes > getBufferSize() && isCommitted()) {
                sendEarly(this::checkError);
            }
        }

        private boolean isClosed() {
            return out == null;
        }
    }

    private final class CountingWriter extends Writer {
        private final Writer out;
        private final Writer counter;

        CountingWriter(Writer out) throws IOException {
            this.out = out;
            OutputStream sink = new OutputStream() {
                @Override
                public void write(int data) {
                    writtenBytes++;
                }

                @Override
                public void write(byte[] data, int offset, int length) {
                    writtenBytes += length;
                }
            };
            counter = new OutputStreamWriter(sink, getCharacterEncoding());
        }

        @Override
        public void write(char[] data, int offset, int length) throws IOException {
            counter.write(data, offset, length);
            counter.flush();
            out.write(data, offset, length);
        }

        @Override
        public void flush() throws IOException {
            out.flush();
        }

        @Override
        public void close() throws IOException {
            out.close();
        }
    }
}

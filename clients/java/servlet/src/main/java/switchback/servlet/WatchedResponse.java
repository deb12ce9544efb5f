package switchback.servlet;

import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.Writer;
import switchback.Visit;

/** Counts a body's bytes against its length. A write that fails is the only sign that the client has hung up. */
final class WatchedResponse extends HttpServletResponseWrapper {
    private static final long NO_LENGTH = -1;

    private final Visit visit;
    private final boolean isHead;
    private volatile boolean isCounted = true;
    private volatile long declaredBytes = NO_LENGTH;
    private volatile long writtenBytes;
    private volatile long sentBytes;
    private Body body;
    private Text text;

    WatchedResponse(HttpServletResponse response, Visit visit, boolean isHead) {
        super(response);
        this.visit = visit;
        this.isHead = isHead;
    }

    boolean fitsItsLength() {
        boolean hasBody = !isHead && getStatus() != SC_NO_CONTENT && getStatus() != SC_NOT_MODIFIED;
        return !(isCounted && hasBody) || declaredBytes < 0 || declaredBytes == writtenBytes;
    }

    /** The body comes from elsewhere. */
    void forgetLength() {
        isCounted = false;
    }

    private void declare(long bytes) {
        if (!isCommitted()) {
            declaredBytes = bytes;
        }
    }

    private void noteHeader(String name, String value) {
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
        super.sendRedirect(location);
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
            out.setWriteListener(listener);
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

package switchback.servlet;

import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletInputStream;
import java.io.IOException;

/** Tells a read of the request that has failed from an {@code IOException} of a listener's own. */
final class WatchedInput extends ServletInputStream {
    private final ServletInputStream in;
    private final WatchedResponse response;
    private volatile boolean hasFailed;

    WatchedInput(ServletInputStream in, WatchedResponse response) {
        this.in = in;
        this.response = response;
    }

    private int watch(Read read) throws IOException {
        try {
            return read.run();
        } catch (IOException error) {
            hasFailed = true;
            throw error;
        }
    }

    @Override
    public int read() throws IOException {
        return watch(in::read);
    }

    @Override
    public int read(byte[] data, int offset, int length) throws IOException {
        return watch(() -> in.read(data, offset, length));
    }

    @Override
    public int available() throws IOException {
        return watch(in::available);
    }

    @Override
    public void close() throws IOException {
        in.close();
    }

    @Override
    public boolean isFinished() {
        return in.isFinished();
    }

    @Override
    public boolean isReady() {
        return in.isReady();
    }

    @Override
    public void setReadListener(ReadListener listener) {
        in.setReadListener(listener == null ? null : new WatchedListener(listener));
    }

    private interface Read {
        int run() throws IOException;
    }

    private final class WatchedListener implements ReadListener {
        private final ReadListener listener;

        WatchedListener(ReadListener listener) {
            this.listener = listener;
        }

        @Override
        public void onDataAvailable() throws IOException {
            try {
                listener.onDataAvailable();
            } catch (IOException error) {
                throw noted(error);
            }
        }

        @Override
        public void onAllDataRead() throws IOException {
            try {
                listener.onAllDataRead();
            } catch (IOException error) {
                throw noted(error);
            }
        }

        @Override
        public void onError(Throwable error) {
            listener.onError(error);
        }

        private IOException noted(IOException error) {
            if (!hasFailed) {
                response.noteThrown();
            }
            return error;
        }
    }
}

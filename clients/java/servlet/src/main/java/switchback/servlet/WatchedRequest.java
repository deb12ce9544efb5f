package switchback.servlet;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.io.IOException;

/** Tells its watch when it goes asynchronous. */
final class WatchedRequest extends HttpServletRequestWrapper {
    private final Watch watch;

    WatchedRequest(Watch watch) {
        super(watch.request);
        this.watch = watch;
    }

    @Override
    public ServletInputStream getInputStream() throws IOException {
        return watch.input(super.getInputStream());
    }

    /**
     * The container's own would hand out a response that is not watched. The request is a new one, since a forward
     * gives this one its own path, where a later {@code dispatch()} would then go.
     */
    @Override
    public AsyncContext startAsync() {
        return startAsync(new WatchedRequest(watch), watch.response);
    }

    @Override
    public AsyncContext startAsync(ServletRequest request, ServletResponse answer) {
        watch.asynchronousStarts++;
        return watch.listenTo(super.startAsync(request, answer));
    }
}

package switchback.servlet;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import switchback.Visit;

/** A request whose visit ends when its filters return, or if it has gone asynchronous, when it completes. */
final class WatchedRequest extends HttpServletRequestWrapper implements AsyncListener {
    final Visit visit;
    final WatchedResponse response;
    volatile int asynchronousStarts;
    private volatile boolean isListening;

    WatchedRequest(HttpServletRequest request, HttpServletResponse response, Visit visit) {
        super(request);
        this.visit = visit;
        this.response = new WatchedResponse(response, visit, request.getMethod().equals("HEAD"));
    }

    /** The container's own would hand out a response that is not watched. */
    @Override
    public AsyncContext startAsync() {
        return startAsync(this, response);
    }

    @Override
    public AsyncContext startAsync(ServletRequest request, ServletResponse answer) {
        asynchronousStarts++;
        return listenTo(super.startAsync(request, answer));
    }

    private AsyncContext listenTo(AsyncContext context) {
        if (!isListening) {
            isListening = response.isAsynchronous = true;
            context.addListener(this);
        }
        return context;
    }

    void endUnlessAsynchronous() {
        if (!isListening && isAsyncStarted()) { // The app has unwrapped the request.
            response.forgetLength();
            listenTo(getAsyncContext());
        } else if (!isListening) {
            end();
        }
    }

    private void end() {
        if (response.getStatus() == HttpServletResponse.SC_SWITCHING_PROTOCOLS) {
            visit.discard();
        } else if (!response.fitsItsLength()) {
            visit.fail();
        }
        visit.status(response.getStatus()).close();
    }

    @Override
    public void onComplete(AsyncEvent event) {
        response.sendIfHeadersAreLong();
        end();
    }

    /** An answer that has not begun may yet be a sound one, as to a long poll. Its status then decides. */
    @Override
    public void onTimeout(AsyncEvent event) {
        if (response.isCommitted()) {
            visit.fail();
        }
    }

    /** The container may tell of a write that has failed before the thread that made it can. */
    @Override
    public void onError(AsyncEvent event) {
        if (event.getThrowable() instanceof IOException) {
            response.noteHangUp();
        } else {
            visit.fail();
        }
    }

    @Override
    public void onStartAsync(AsyncEvent event) {
        event.getAsyncContext().addListener(this);
    }
}

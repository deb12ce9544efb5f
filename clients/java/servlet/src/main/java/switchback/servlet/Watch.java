package switchback.servlet;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import switchback.Visit;

/** Ends a request's visit when its filters return, or if it has gone asynchronous, when it completes. */
final class Watch implements AsyncListener {
    final Visit visit;
    final HttpServletRequest request; // As the filter was given it.
    final WatchedRequest watched;
    final WatchedResponse response;
    volatile int asynchronousStarts;
    private volatile boolean isListening;
    private volatile WatchedInput input;

    Watch(HttpServletRequest request, HttpServletResponse response, Visit visit) {
        this.visit = visit;
        this.request = request;
        watched = new WatchedRequest(this);
        this.response = new WatchedResponse(watched, response, visit);
    }

    ServletInputStream input(ServletInputStream given) {
        return input = input == null ? new WatchedInput(given, response) : input;
    }

    AsyncContext listenTo(AsyncContext context) {
        if (!isListening) {
            isListening = response.isAsynchronous = true;
            context.addListener(this);
        }
        return context;
    }

    void endUnlessAsynchronous() {
        if (!isListening && request.isAsyncStarted()) { // The app has unwrapped the request.
            response.forgetLength();
            listenTo(request.getAsyncContext());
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
        response.finish();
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
        if (event.getThrowable() instanceof IOException && !response.appHasThrown) {
            response.noteHangUp();
        } else {
            visit.fail();
            visit.close(); // Tomcat may never complete it.
        }
    }

    @Override
    public void onStartAsync(AsyncEvent event) {
        event.getAsyncContext().addListener(this);
    }
}

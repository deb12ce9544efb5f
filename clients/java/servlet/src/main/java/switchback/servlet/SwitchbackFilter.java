package switchback.servlet;

import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import switchback.Node;
import switchback.Visit;

/**
 * Makes a {@link Visit} of each request, which ends with its answer even if that is asynchronous.
 *
 * <p>Put it first, with support for asynchronous requests, and map it for the dispatches {@code REQUEST} and
 * {@code ASYNC}. A servlet gets the visit from {@link Visit#current}, and any other thread from {@link #visitOf}.
 */
public final class SwitchbackFilter implements Filter {
    private static final String ATTRIBUTE = SwitchbackFilter.class.getName();

    private final Node node;
    private final List<String> skipped;

    /**
     * Makes a filter.
     *
     * @param node this process's
     * @param skipped paths that are not measured, without the context's
     */
    public SwitchbackFilter(Node node, String... skipped) {
        this.node = node;
        this.skipped = List.of(skipped);
    }

    /**
     * {@return that request's visit} One that is not measured gets {@link Visit#current}.
     *
     * @param request a request that has not completed
     */
    public static Visit visitOf(ServletRequest request) {
        return request.getAttribute(ATTRIBUTE) instanceof Watch watch ? watch.visit : Visit.current();
    }

    @Override
    public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
            throws IOException, ServletException {
        if (request.getAttribute(ATTRIBUTE) instanceof Watch watch) {
            Runnable detach = watch.visit.attach();
            try {
                pass(request, response, chain, watch);
            } finally {
                detach.run();
            }
        } else if (request instanceof HttpServletRequest asked && measures(asked)) {
            Enumeration<String> baggage = asked.getHeaders("baggage");
            Visit visit = node.visit(baggage == null ? null : Collections.list(baggage));
            Watch watch = new Watch(asked, (HttpServletResponse) response, visit);
            try {
                request.setAttribute(ATTRIBUTE, watch);
                pass(watch.watched, watch.response, chain, watch);
            } finally {
                watch.visit.detach();
                watch.endUnlessAsynchronous();
            }
        } else {
            chain.doFilter(request, response);
        }
    }

    private boolean measures(HttpServletRequest request) {
        String path = request.getServletPath() + (request.getPathInfo() == null ? "" : request.getPathInfo());
        return request.getDispatcherType() == DispatcherType.REQUEST && !skipped.contains(path);
    }

    private static void pass(ServletRequest request, ServletResponse response, FilterChain chain, Watch watch)
            throws IOException, ServletException {
        DispatcherType dispatch = request.getDispatcherType();
        boolean isOutermost = dispatch == DispatcherType.REQUEST || dispatch == DispatcherType.ASYNC;
        int starts = watch.asynchronousStarts;
        try {
            chain.doFilter(request, response);
            if (isOutermost && starts == watch.asynchronousStarts && !request.isAsyncStarted()) {
                watch.response.finish();
            }
        } catch (IOException | ServletException | RuntimeException | Error error) {
            if (isOutermost) { // Others may be caught.
                watch.response.noteThrown();
            }
            throw error;
        }
    }
}

package switchback;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import org.apache.catalina.Context;
import org.apache.catalina.Wrapper;
import org.apache.catalina.startup.Tomcat;
import org.apache.tomcat.util.descriptor.web.FilterDef;
import org.apache.tomcat.util.descriptor.web.FilterMap;
import switchback.servlet.SwitchbackFilter;

/** The contract's routes in a real Tomcat, for {@link Driver}. Each manner answers them in another way. */
final class Servlets extends HttpServlet {
    private static final long serialVersionUID = 1;
    private static final String FIVE_BYTES = "tél.";

    private final String manner;

    private Servlets(String manner) {
        this.manner = manner;
    }

    static int listen(Node node, String manner) throws Exception {
        Tomcat tomcat = new Tomcat();
        tomcat.setBaseDir(Path.of(System.getenv("SWITCHBACK_RELAY"), manner).toString());
        return start(tomcat, tomcat.addContext("", null), new Servlets(manner), node);
    }

    /** Returns its port. With no node, it has no filter. */
    static int start(Tomcat tomcat, Context context, HttpServlet routes, Node node) throws Exception {
        tomcat.setPort(0);
        tomcat.getConnector().setProperty("address", "127.0.0.1");
        Wrapper servlet = Tomcat.addServlet(context, "routes", routes);
        servlet.setAsyncSupported(true);
        servlet.addMapping("/");
        if (node != null) {
            FilterDef filter = new FilterDef();
            filter.setFilterName("switchback");
            filter.setAsyncSupported("true");
            filter.setFilter(new SwitchbackFilter(node, "/health"));
            context.addFilterDef(filter);
            FilterMap map = new FilterMap();
            map.setFilterName("switchback");
            map.addURLPattern("/*");
            map.setDispatcher("REQUEST");
            map.setDispatcher("ASYNC");
            context.addFilterMap(map);
        }
        tomcat.start();
        return tomcat.getConnector().getLocalPort();
    }

    @Override
    protected void service(HttpServletRequest request, HttpServletResponse response) throws IOException {
        boolean isFirst = request.getDispatcherType() == DispatcherType.REQUEST;
        if (manner.equals("servlet-dispatch") && isFirst) {
            AsyncContext later = request.startAsync(request, response);
            later.start(later::dispatch);
            return;
        }
        String route = request.getServletPath().substring(1);
        Routes.note(Visit.current(), request.getQueryString());
        if (route.equals("baggage")) {
            response.setHeader("Baggage", Visit.current().baggage());
        }
        if (route.equals("drop")) {
            request.startAsync().setTimeout(1);
        } else if (manner.equals("servlet-async")) {
            AsyncContext later = request.startAsync();
            boolean throwsLater = route.equals("raise") || route.equals("break");
            later.setTimeout(throwsLater ? 1000 : 0); // Those never complete.
            Thread container = Thread.currentThread();
            later.start(() -> {
                while (throwsLater && isInRequest(container)) {
                    LockSupport.parkNanos(1_000_000);
                }
                try {
                    answer(route, (HttpServletResponse) later.getResponse());
                } catch (IOException error) {
                    return; // Tomcat ends it, and would charge an exception to the next request that it serves.
                }
                later.complete();
            });
        } else {
            answer(route, response);
        }
    }

    /** Tomcat forgets a request, and tells no listener, if its task throws while this is so. */
    private static boolean isInRequest(Thread thread) {
        return Arrays.stream(thread.getStackTrace()).anyMatch(each -> each.getClassName().contains(".coyote."));
    }

    private void answer(String route, HttpServletResponse response) throws IOException {
        response.setCharacterEncoding("UTF-8");
        switch (route) {
            case "raise" -> throw new IllegalStateException("planted");
            case "302", "misled" -> response.sendRedirect("/" + "x".repeat(route.equals("302") ? 6000 : 20_000));
            case "cookie", "refused" -> { // It is left for the container to send.
                response.addCookie(new Cookie("a", "x".repeat(route.equals("cookie") ? 6000 : 20_000)));
                if (manner.equals("servlet-writer")) {
                    response.getWriter().print(FIVE_BYTES);
                } else {
                    response.getOutputStream().write(new byte[5]);
                }
            }
            case "linger" -> {
                response.setContentLength(5);
                write(response);
                Routes.pauseIfAsked("pause");
                response.flushBuffer();
            }
            case "chunks", "break", "endless" -> {
                do {
                    write(response);
                } while (route.equals("endless"));
                if (route.equals("break")) {
                    throw new IllegalStateException("planted");
                }
            }
            default -> {
                Routes.pauseIfAsked(route);
                response.setStatus(Routes.statusOf(route));
                response.setHeader("Content-Length", Integer.toString(Routes.lengthOf(route)));
                write(response);
            }
        }
    }

    private void write(HttpServletResponse response) throws IOException {
        if (manner.equals("servlet-writer")) {
            PrintWriter writer = response.getWriter();
            writer.print(FIVE_BYTES);
            if (writer.checkError()) {
                throw new IOException("the client has gone");
            }
        } else {
            response.getOutputStream().write(FIVE_BYTES.getBytes(StandardCharsets.UTF_8));
            response.getOutputStream().flush();
        }
    }
}

package switchback

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

func TestMiddleware(t *testing.T) {
	status := func(codes ...int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			for _, code := range codes {
				w.WriteHeader(code)
			}
		}
	}
	sized := func(length string, code int, body string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", length)
			w.WriteHeader(code)
			io.Copy(w, iotest.OneByteReader(strings.NewReader(body)))
		}
	}
	for name, c := range map[string]struct {
		handler   http.HandlerFunc
		hasHungUp bool
		want      []float64 // error and abandoned.
	}{
		"/fine":      {status(), false, []float64{0, 0}},
		"/absent":    {status(404, 500), false, []float64{0, 0}},
		"/failed":    {status(103, 503), false, []float64{1, 0}},
		"/panicked":  {func(http.ResponseWriter, *http.Request) { panic("x") }, false, []float64{1, 0}},
		"/abandoned": {status(500), true, []float64{0, 1}},
		"/whole":     {sized("5", 200, "fares"), false, []float64{0, 0}},
		"/unchanged": {sized("5", 304, ""), false, []float64{0, 0}},
		"/short":     {sized("6", 200, "fares"), false, []float64{1, 0}},
		"/left":      {sized("6", 200, "fares"), true, []float64{0, 1}},
		"/proxied": {func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("X-Accel-Redirect", "/fares")
			sized("5", 200, "")(w, r)
		}, false, []float64{0, 0}},
		"/health": {status(), false, nil},
	} {
		n, ctx := testNode(t), context.Background()
		if c.hasHungUp {
			ctx = ended()
		}
		func() {
			defer func() { recover() }()
			nested := n.Middleware(n.Middleware(c.handler, "/health"), "/health")
			nested.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", name, nil).WithContext(ctx))
		}()
		var got []float64
		for _, row := range heldRows(n) {
			got = append(got, row[1:]...)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s recorded %v, not %v", name, got, c.want)
		}
	}
}

func TestACallerMayLeaveOnlyOnceItHasItsWholeAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		bytes              int
		isCopied, isCached bool
		abandoned          float64
	}{
		"held back": {bytes: 5, abandoned: 1},
		"written":   {bytes: unbufferedWriteBytes},
		"copied":    {bytes: unbufferedCopyBytes, isCopied: true},
		"no body":   {isCached: true},
	} {
		n, written := testNode(t), make(chan bool)
		server := httptest.NewServer(n.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body := strings.Repeat("x", c.bytes)
			w.Header().Set("Content-Length", strconv.Itoa(c.bytes))
			switch {
			case c.isCached:
				w.WriteHeader(http.StatusNotModified)
				w.(http.Flusher).Flush()
			case c.isCopied:
				io.CopyN(w, strings.NewReader(body), int64(c.bytes))
			default:
				io.WriteString(w, body)
			}
			close(written)
			<-r.Context().Done()
		})))
		conn := must(net.Dial("tcp", server.Listener.Addr().String()))
		io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		if <-written; c.abandoned == 0 {
			must(io.ReadAll(must(http.ReadResponse(bufio.NewReader(conn), nil)).Body))
		}
		conn.Close()
		server.Close()
		if got := heldRows(n)[0][1:]; !slices.Equal(got, []float64{0, c.abandoned}) {
			t.Errorf("%s recorded %v", name, got)
		}
	}
}

func TestARequestIsAnErrorIfADeadlineFailsItForItsCaller(t *testing.T) {
	for _, name := range []string{"write timeout", "lifted timeout", "own deadline", "timeout handler"} {
		n, served := testNode(t), make(chan bool, 1)
		measured := n.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch name {
			case "lifted timeout":
				http.NewResponseController(w).SetWriteDeadline(time.Time{})
			case "own deadline":
				http.NewResponseController(w).SetWriteDeadline(time.Unix(1, 0))
			case "timeout handler":
				<-r.Context().Done()
				<-served // The caller has had its answer.
			}
			time.Sleep(2 * time.Millisecond)
			io.WriteString(w, "fares")
		}))
		recorded := make(chan bool)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			measured.ServeHTTP(w, r)
			close(recorded)
		}))
		switch name {
		case "write timeout", "lifted timeout":
			server.Config.WriteTimeout = time.Millisecond
		case "timeout handler":
			server.Config.Handler = http.TimeoutHandler(server.Config.Handler, time.Millisecond, "")
		}
		server.Start()
		response, err := server.Client().Get(server.URL)
		want := []float64{0, 0}
		if err != nil || response.StatusCode != http.StatusOK {
			want[0] = 1
		}
		served <- true
		<-recorded
		server.Close()
		if got := heldRows(n)[0][1:]; !slices.Equal(got, want) || (want[0] == 0) != (name == "lifted timeout") {
			t.Errorf("%s recorded %v, and its caller saw %v", name, got, want)
		}
	}
}

func TestAHandlerHasItsArmAndCanAddMetricsFlushAndHijack(t *testing.T) {
	n, served := testNode(t), make(chan bool, 2)
	handler := n.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		visit := Current(r.Context())
		visit.Set(Metric("latency_ms", 7), Flag("treated", visit.Arm("pool") == "treatment"))
		if w.(http.Flusher).Flush(); r.URL.Path == "/socket" {
			conn, _, _ := w.(http.Hijacker).Hijack()
			conn.Close()
		}
	}))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r)
		served <- true
	}))
	defer server.Close()
	for _, path := range []string{"/socket", "/"} {
		request := must(http.NewRequest("GET", server.URL+path, nil))
		request.Header.Set("Upgrade", map[string]string{"/socket": "websocket", "/": "h2c"}[path])
		response := must(server.Client().Do(request))
		<-served // To close the body sooner would abandon the request.
		response.Body.Close()
	}
	if rows := heldRows(n); len(rows) != 1 || !slices.Equal(rows[0], []float64{7, 1, 0, 0}) {
		t.Errorf("it recorded %v", rows)
	}
	if Current(context.Background()).Arm("pool") != Control {
		t.Error("there is an arm outside the middleware")
	}
}

func TestARequestThroughTheMiddlewareMakesOneAllocationAndKeepsItsContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), t, "kept"), time.Hour)
	defer cancel()
	handler := testNode(t).Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		given := r.Context()
		if _, ok := given.Deadline(); !ok || given.Value(t) != "kept" || given.Done() != ctx.Done() {
			t.Fatal("the context has changed")
		}
		Current(given).Set(Flag("hit", Current(given).Arm("pool") == "treatment"))
	}))
	w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil).WithContext(ctx)
	if allocations := testing.AllocsPerRun(10_000, func() { handler.ServeHTTP(w, r) }); allocations != 1 {
		t.Errorf("a request makes %v allocations", allocations)
	}
}

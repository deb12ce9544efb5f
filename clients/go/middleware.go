package switchback

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"
)

// A Visit is the HTTP request that [Node.Middleware] is measuring. It is safe for concurrent use.
type Visit struct {
	mu      sync.Mutex
	node    *Node
	request Request
	baggage []string // The caller's.
	values  []Value
	room    [2]Value

	// What its handler is given. They are here so that a request makes one allocation, unless it has a body.
	writer responseWriter
	given  http.Request
	body   *watchedBody // Nil if the server watches the connection from the start.
}

// A visitContext is the server's context for a request, and gives its visit too.
type visitContext Visit

func (c *visitContext) Deadline() (time.Time, bool) { return c.writer.ctx.Deadline() }
func (c *visitContext) Done() <-chan struct{}       { return c.writer.ctx.Done() }
func (c *visitContext) Err() error                  { return c.writer.ctx.Err() }
func (c *visitContext) String() string              { return "switchback.Visit" }

func (c *visitContext) Value(key any) any {
	if _, isOurs := key.(visitKey); isOurs {
		return (*Visit)(c)
	}
	return c.writer.ctx.Value(key)
}

type visitKey struct{}

// Current returns the visit of a request's context. Outside the middleware that runs control, and records nothing.
func Current(ctx context.Context) *Visit {
	if v, ok := ctx.Value(visitKey{}).(*Visit); ok {
		return v
	}
	return new(Visit)
}

// Arm is as on a [Request]. Work that goes on after the response gets the arm of the moment.
func (v *Visit) Arm(experiment string) string {
	request := v.answering()
	return request.Arm(experiment)
}

// Settings returns that arm's settings.
func (v *Visit) Settings(experiment string) Settings {
	request := v.answering()
	return request.Settings(experiment)
}

// Baggage returns the baggage header for a call to another service. If that is of the same cluster and has another
// arm, it excludes its measurement as mixed. The caller's other members are passed on.
func (v *Visit) Baggage() string {
	if v.node == nil {
		return ""
	}
	return v.node.baggage(v.answering().variant.pin, v.baggage)
}

func (v *Visit) answering() Request {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.request.hasEnded {
		return v.node.Peek()
	}
	return v.request
}

// Label is as on a [Request].
func (v *Visit) Label(name, value string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.request.Label(name, value)
}

// Set adds metrics to the measurement. Each replaces any of its name, the middleware's own included.
func (v *Visit) Set(values ...Value) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, value := range values {
		if i := v.indexOf(value); i >= 0 {
			v.values[i] = value
		} else {
			v.values = append(v.values, value)
		}
	}
}

func (v *Visit) indexOf(value Value) int {
	return slices.IndexFunc(v.values, func(other Value) bool { return other.name == value.name })
}

// Middleware makes one measurement of each request, but for those to the paths in skip.
//
// It has latency_ms, error, abandoned, and whatever the handler gives to [Visit.Set]. error is 1 for a status
// of 408, 429, or 500 or more, a panic, a body that does not fit its Content-Length, and a request that outlasts its
// write deadline or its context's. A client that hangs up before it has its whole answer is no error, and sets abandoned.
// Under HTTP/1, net/http sees that only once the request's body is read. So abandoned is unknown for a handler that
// works for over 50 ms before it has read it all, and then ends.
//
// A WebSocket or a tunnel is not measured. Any other request whose connection is hijacked before its whole answer is
// an error, so a handler that then answers by hand must set error itself.
func (n *Node) Middleware(next http.Handler, skip ...string) http.Handler {
	n.hasMiddleware.Store(true)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { n.serve(next, skip, w, r) })
}

// serve is no closure, since the compiler inlines nothing into one that it has copied.
func (n *Node) serve(next http.Handler, skip []string, w http.ResponseWriter, r *http.Request) {
	ctx := r.Context()
	if outer, _ := ctx.Value(visitKey{}).(*Visit); outer != nil && outer.node == n || slices.Contains(skip, r.URL.Path) {
		next.ServeHTTP(w, r)
		return
	}
	v := new(Visit)
	v.node, v.request, v.values = n, n.Begin(), v.room[:0]
	v.writer = responseWriter{ResponseWriter: w, ctx: ctx, visit: v, hasNoBody: r.Method == http.MethodHead}
	v.given = *r.WithContext((*visitContext)(v))
	if v.baggage = r.Header["Baggage"]; v.baggage != nil {
		n.compare(&v.request, v.baggage)
	}
	if server, ok := ctx.Value(http.ServerContextKey).(*http.Server); ok && server.WriteTimeout > 0 {
		v.writer.deadlineNs = v.request.beganNs + int64(min(server.WriteTimeout, farthest))
	}
	if hasUnreadBody(r) {
		v.body = &watchedBody{ReadCloser: r.Body}
		v.given.Body = v.body.asGiven()
	}
	hasReturned := false
	defer func() {
		handBack(&v.given, r)
		v.end(hasReturned)
	}()
	next.ServeHTTP(&v.writer, &v.given)
	hasReturned = true
}

func (v *Visit) end(hasReturned bool) {
	w := &v.writer
	hasTimedOut := hasReturned && w.hasMissedDeadline()
	err := w.ctx.Err()
	hasTimedOut = hasTimedOut || errors.Is(err, context.DeadlineExceeded)
	isAbandoned := err != nil && w.isAbandoned() && !hasTimedOut
	w.noteStatus(http.StatusOK)
	isBroken := !hasReturned || w.hasLength && w.unwritten != 0 && !isSentByProxy(w.Header())
	endedNs, abandoned := monotonicNs(), 0.0
	if isAbandoned {
		abandoned = 1
	} else if v.body != nil && v.body.hidesHangUp(v.request.beganNs, endedNs) {
		abandoned = math.NaN()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	values := append(make([]Value, 0, 8), v.values...)
	for _, value := range [...]Value{
		Metric("latency_ms", float64(endedNs-v.request.beganNs)/float64(time.Millisecond)),
		Flag("error", w.hasFailed || hasTimedOut || isBroken && !isAbandoned),
		Metric("abandoned", abandoned),
	} {
		if v.indexOf(value) < 0 {
			values = append(values, value)
		}
	}
	v.request.record(endedNs, values)
}

// isSentByProxy reports whether the proxy in front of the app supplies the body.
func isSentByProxy(header http.Header) bool {
	names := []string{"X-Sendfile", "X-Sendfile2", "X-Accel-Redirect", "X-Lighttpd-Send-File", "X-LiteSpeed-Location"}
	return slices.ContainsFunc(names, func(name string) bool { return header.Get(name) != "" })
}

// farthest keeps a deadline from overflowing.
const farthest = 1 << 61

type responseWriter struct {
	http.ResponseWriter
	ctx                             context.Context
	visit                           *Visit
	deadlineNs                      int64 // For writes, or 0.
	unwritten                       int64 // Of its Content-Length.
	hasStatus, hasLength, hasFailed bool
	hasNoBody                       bool
	isAnswered                      bool // All of it has left the server's buffers, so its client may go.
}

// net/http holds back nothing of a write or a copy that is this long.
const unbufferedWriteBytes, unbufferedCopyBytes = 8 << 10, 512

func (w *responseWriter) isAbandoned() bool {
	return !w.isAnswered && errors.Is(w.ctx.Err(), context.Canceled)
}

// noteSent follows a call that has emptied the buffers. Its client may have read it all and gone by now, so
// wasAbandoned is from before the call.
func (w *responseWriter) noteSent(wasAbandoned bool) {
	w.isAnswered = !wasAbandoned && (w.hasNoBody || w.hasLength && w.unwritten == 0)
}

// hasMissedDeadline flushes if the deadline has passed, since a buffered answer would fail only after the handler.
func (w *responseWriter) hasMissedDeadline() bool {
	return w.deadlineNs != 0 && monotonicNs() > w.deadlineNs && errors.Is(w.FlushError(), os.ErrDeadlineExceeded)
}

func (w *responseWriter) SetWriteDeadline(deadline time.Time) error {
	if w.deadlineNs = 0; !deadline.IsZero() {
		w.deadlineNs = max(1, monotonicNs()+int64(min(time.Until(deadline), farthest)))
	}
	return http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline)
}

func isFailure(status int) bool {
	return status >= http.StatusInternalServerError || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests
}

func (w *responseWriter) noteStatus(status int) {
	if w.hasStatus || status < http.StatusOK {
		return
	}
	w.hasStatus, w.hasFailed = true, isFailure(status) && !w.isAbandoned()
	w.hasNoBody = w.hasNoBody || status == http.StatusNoContent || status == http.StatusNotModified
	if texts := w.Header()["Content-Length"]; len(texts) > 0 && !w.hasNoBody {
		length, err := strconv.Atoi(texts[0])
		w.unwritten, w.hasLength = w.unwritten+int64(length), err == nil && length >= 0
	}
}

func (w *responseWriter) WriteHeader(status int) {
	w.noteStatus(status)
	w.ResponseWriter.WriteHeader(status)
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.noteStatus(http.StatusOK)
	isLast := len(data) >= unbufferedWriteBytes && int64(len(data)) == w.unwritten
	wasAbandoned := isLast && w.isAbandoned()
	count, err := w.ResponseWriter.Write(data)
	if w.unwritten -= int64(count); isLast && err == nil {
		w.noteSent(wasAbandoned)
	}
	return count, err
}

func (w *responseWriter) ReadFrom(source io.Reader) (int64, error) {
	wasAbandoned := w.isAbandoned()
	count, err := io.Copy(w.ResponseWriter, source)
	if w.unwritten -= count; count > 0 {
		w.noteStatus(http.StatusOK)
	}
	if count >= unbufferedCopyBytes && err == nil {
		w.noteSent(wasAbandoned)
	}
	return count, err
}

func (w *responseWriter) Flush() { w.FlushError() }

func (w *responseWriter) FlushError() error {
	w.noteStatus(http.StatusOK)
	wasAbandoned := w.isAbandoned()
	err := http.NewResponseController(w.ResponseWriter).Flush()
	if err == nil {
		w.noteSent(wasAbandoned)
	}
	return err
}

func (w *responseWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return conn, buffered, err
	}
	w.deadlineNs = 0
	if !asksForAnotherProtocol(&w.visit.given) {
		isWhole := w.hasLength && w.unwritten == 0
		w.hasStatus, w.hasFailed = true, w.hasFailed || !isWhole && !w.isAbandoned()
		return conn, buffered, nil
	}
	w.visit.mu.Lock()
	defer w.visit.mu.Unlock()
	w.visit.request.Discard()
	return conn, buffered, nil
}

// Some clients offer h2c with every ordinary request.
func asksForAnotherProtocol(r *http.Request) bool {
	upgrade := r.Header.Get("Upgrade")
	return upgrade != "" && upgrade != "h2c" || r.Method == http.MethodConnect
}

// CloseNotify is deprecated, but many wrappers call it without asking whether it is there.
func (w *responseWriter) CloseNotify() <-chan bool {
	if notifier, ok := w.ResponseWriter.(http.CloseNotifier); ok {
		return notifier.CloseNotify()
	}
	closed := make(chan bool, 1)
	context.AfterFunc(w.ctx, func() { closed <- true })
	return closed
}

func (w *responseWriter) Push(target string, options *http.PushOptions) error {
	if pusher, ok := w.ResponseWriter.(http.Pusher); ok {
		return pusher.Push(target, options)
	}
	return http.ErrNotSupported
}

func (w *responseWriter) WriteString(text string) (int, error) { return w.Write([]byte(text)) }

func (w *responseWriter) SetReadDeadline(deadline time.Time) error {
	return http.NewResponseController(w.ResponseWriter).SetReadDeadline(deadline)
}

func (w *responseWriter) EnableFullDuplex() error {
	return http.NewResponseController(w.ResponseWriter).EnableFullDuplex()
}

func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

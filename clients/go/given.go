package switchback

// A handler is given a copy of its request, since only a copy can have another context.

import (
	"bytes"
	"io"
	"math"
	"net/http"
	"reflect"
	"sync/atomic"
	"time"
)

// handBack gives the server's request what the handler has left in its copy. The server deletes the files of an
// upload by that, and outer layers read the rest. It writes only what has changed, as the handler would have.
func handBack(given, r *http.Request) {
	if given.MultipartForm != r.MultipartForm {
		r.MultipartForm = given.MultipartForm
	}
	if r.Form == nil && given.Form != nil {
		r.Form = given.Form
	}
	if r.PostForm == nil && given.PostForm != nil {
		r.PostForm = given.PostForm
	}
	handBackPattern(given, r)
}

const (
	longestUnwatched = 50 * time.Millisecond // As for Python's WSGI middleware.
	timeToNotice     = 10 * time.Millisecond // For the goroutine that net/http starts at a body's end.
)

// hasUnreadBody reports whether an HTTP/1 server has yet to begin watching the connection. An outer layer has read
// the body if it has parsed it as a form, or has put a copy from memory in its place.
func hasUnreadBody(r *http.Request) bool {
	if r.ProtoMajor != 1 || r.ContentLength == 0 || r.Body == nil {
		return false
	}
	hasParts := r.MultipartForm != nil && len(r.MultipartForm.Value)+len(r.MultipartForm.File) > 0
	return !hasParts && len(r.PostForm) == 0 && reflect.TypeOf(r.Body) != bodyFromMemory
}

// bodyFromMemory is what io.NopCloser makes of a bytes.Buffer, a bytes.Reader or a strings.Reader.
var bodyFromMemory = reflect.TypeOf(io.NopCloser(new(bytes.Reader)))

// A watchedBody knows for how long an HTTP/1 server was blind to its caller, which is until the body's end.
type watchedBody struct {
	io.ReadCloser
	readingNs, endedNs atomic.Int64 // A read that waits would see a hang-up too.
}

var limitedBody = reflect.TypeOf(http.MaxBytesReader(nil, nil, 0))

// asGiven keeps the type by which ParseForm knows that an outer layer has set a limit in place of its own.
func (b *watchedBody) asGiven() io.ReadCloser {
	if reflect.TypeOf(b.ReadCloser) == limitedBody {
		return http.MaxBytesReader(nil, b, math.MaxInt64)
	}
	return b
}

func (b *watchedBody) Read(data []byte) (int, error) {
	beganNs := monotonicNs()
	count, err := b.ReadCloser.Read(data)
	nowNs := monotonicNs()
	if b.readingNs.Add(nowNs - beganNs); err != nil {
		b.endedNs.CompareAndSwap(0, nowNs)
	}
	return count, err
}

func (b *watchedBody) hidesHangUp(beganNs, nowNs int64) bool {
	endedNs := b.endedNs.Load()
	if endedNs != 0 && nowNs-endedNs >= int64(timeToNotice) {
		return false
	}
	return nowNs-beganNs-b.readingNs.Load() > int64(longestUnwatched)
}

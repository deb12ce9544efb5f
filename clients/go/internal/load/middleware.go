package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"

	"switchback"
)

// discarding stands in for the server's writer, so that nearly all of the cost is the middleware's.
type discarding struct{ header http.Header }

func (w discarding) Header() http.Header            { return w.header }
func (w discarding) Write(data []byte) (int, error) { return len(data), nil }
func (w discarding) WriteHeader(int)                {}

// throughMiddleware is like serve. Its contexts are as deep as those of net/http, and its answers vary in length.
func throughMiddleware(node *switchback.Node) func(inputs []input, count int) int64 {
	var treated int64
	body, lengths := make([]byte, 1024), make([][]string, 1024)
	for i := range lengths {
		lengths[i] = []string{strconv.Itoa(i)}
	}
	size, writer := 0, discarding{http.Header{"Content-Type": {"text/plain"}, "Content-Length": nil}}
	handler := node.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if switchback.Current(r.Context()).Arm("load") != switchback.Control {
			treated++
		}
		w.Write(body[:size])
	}), "/health")
	ctx := context.WithValue(context.Background(), http.ServerContextKey, new(http.Server))
	for range 2 {
		next, cancel := context.WithCancel(context.WithValue(ctx, http.LocalAddrContextKey, nil))
		ctx, _ = next, cancel
	}
	request := httptest.NewRequest("GET", "/fares", nil).WithContext(ctx)
	request.Header = http.Header{"Accept": {"*/*"}, "User-Agent": {"a"}, "Cookie": {"b"}}
	return func(inputs []input, count int) int64 {
		treated = 0
		for i := range count {
			size = min(int(10*inputs[i&(len(inputs)-1)].latencyMs), len(body)-1)
			writer.header["Content-Length"] = lengths[size]
			handler.ServeHTTP(writer, request)
		}
		return treated
	}
}

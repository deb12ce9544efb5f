package main

import (
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"switchback"
)

func listen(node *switchback.Node) int {
	listener, _ := net.Listen("tcp", "127.0.0.1:0")
	go http.Serve(listener, node.Middleware(http.HandlerFunc(answer), "/health"))
	return listener.Addr().(*net.TCPAddr).Port
}

func answer(w http.ResponseWriter, r *http.Request) {
	route, visit := r.URL.Path[1:], switchback.Current(r.Context())
	n, _ := strconv.Atoi(r.URL.RawQuery)
	visit.Set(switchback.Metric("n", float64(n)), switchback.Flag("treated", visit.Arm("eviction") != switchback.Control))
	w.Header().Set("Content-Length", "5")
	switch route {
	case "baggage":
		w.Header().Set("Baggage", visit.Baggage())
	case "raise":
		panic(http.ErrAbortHandler)
	case "drop":
		conn, _, _ := http.NewResponseController(w).Hijack()
		conn.Close()
		return
	case "chunks", "break", "endless":
		w.Header().Del("Content-Length")
		for ok := true; ok; ok = route == "endless" && r.Context().Err() == nil {
			io.WriteString(w, "fares")
			http.NewResponseController(w).Flush()
		}
		if route == "break" {
			panic(http.ErrAbortHandler)
		}
		return
	case "short":
		w.Header().Set("Content-Length", "6")
	case "long":
		w.Header().Set("Content-Length", "4")
	case "refused", "misled":
		w.WriteHeader(42)
	case "cookie":
		w.Header().Set("Set-Cookie", "a="+strings.Repeat("x", 6000))
	case "302":
		w.Header().Set("Location", "/"+strings.Repeat("x", 6000))
		w.Header().Del("Content-Length")
		w.WriteHeader(http.StatusFound)
		return
	case "linger", "stall":
		if route == "stall" {
			w.Header().Del("Content-Length")
		}
		io.WriteString(w, "fares")
		http.NewResponseController(w).Flush()
		<-r.Context().Done()
		return
	case "pause":
		time.Sleep(100 * time.Millisecond)
	case "outlast":
		<-r.Context().Done()
	}
	if status, err := strconv.Atoi(route); err == nil {
		w.WriteHeader(status)
	}
	io.WriteString(w, "fares")
}

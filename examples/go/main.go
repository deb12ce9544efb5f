// A fare search whose suppliers are asked through one pool. The experiment tries a larger pool.
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"switchback"
)

const (
	suppliers     = 8
	supplierDelay = 10 * time.Millisecond
)

var pool atomic.Value // Holds a chan struct{}, with room for each connection.

func resizePool(experiment, arm string, settings switchback.Settings) error {
	if settings.Has("pool_size") { // It gets every experiment of the cluster.
		pool.Store(make(chan struct{}, settings.Int("pool_size", 2)))
	}
	return nil
}

func search(w http.ResponseWriter, r *http.Request) {
	began := time.Now()
	connections, fares := pool.Load().(chan struct{}), make([]int, suppliers)
	var group sync.WaitGroup
	for i := range fares {
		group.Add(1)
		go func() {
			defer group.Done()
			connections <- struct{}{}
			time.Sleep(supplierDelay)
			fares[i] = 50 + rand.N(400)
			<-connections
		}()
	}
	group.Wait()
	visit := switchback.Current(r.Context())
	visit.Label("route", "search")
	visit.Set(switchback.Metric("fares", float64(len(fares))))
	w.Header().Set("Server-Timing", fmt.Sprintf("search;dur=%f", time.Since(began).Seconds()*1000))
	fmt.Fprintln(w, fares)
}

func main() {
	pool.Store(make(chan struct{}, 2))
	node, err := switchback.Connect("web-01", &switchback.Options{OnFlip: resizePool})
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	stopping, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	server := http.Server{Handler: node.Middleware(http.HandlerFunc(search), "/health")}
	go server.Serve(listener)
	fmt.Println(listener.Addr())

	<-stopping.Done()
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
	defer cancel()
	server.Shutdown(ctx)
	if err := node.Close(ctx); err != nil {
		log.Print(err)
	}
}

// The load for benchmarks/relay.py. It prints one object of JSON.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"switchback"
)

var (
	rate       = flag.Float64("rate", 0, "requests a second; with 0, it serves one and ends")
	seconds    = flag.Float64("seconds", 1, "for how long")
	goroutines = flag.Int("goroutines", 1, "that serve at once")
	burst      = flag.Int("burst", 1, "requests that each serves in a row")
	routes     = flag.Int("routes", 0, "values of a label")
	middleware = flag.Bool("middleware", false, "serve HTTP requests through it")
)

func cpuNs() int64 {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano()
}

type input struct {
	latencyMs float64
	route     string
}

func newInputs() []input {
	inputs := make([]input, 1<<16)
	names := make([]string, *routes)
	for i := range names {
		names[i] = fmt.Sprintf("/route/%d", i)
	}
	for i := range inputs {
		if inputs[i].latencyMs = 10 * rand.ExpFloat64(); len(names) > 0 {
			inputs[i].route = names[rand.N(1+rand.N(len(names)))]
		}
	}
	return inputs
}

// serve returns how many requests got treatment.
func serve(node *switchback.Node, inputs []input, count int) (treated int64) {
	first := rand.N(len(inputs))
	for i := range count {
		in, request := &inputs[(first+i)&(len(inputs)-1)], node.Begin()
		if request.Arm("load") != switchback.Control {
			treated++
		}
		if in.route != "" {
			request.Label("route", in.route)
		}
		request.Record(switchback.Metric("latency_ms", in.latencyMs),
			switchback.Flag("hit", in.latencyMs < 20), switchback.Flag("error", in.latencyMs > 60))
	}
	return treated
}

// floorNs times what no request can do without: two readings of the clock, and two swaps of its slot's state.
func floorNs() float64 {
	const count = 1_000_000
	var state atomic.Int64
	start, startNs := time.Now(), cpuNs()
	for range 2 * count {
		state.CompareAndSwap(state.Load(), int64(time.Since(start)))
	}
	return float64(cpuNs()-startNs) / count
}

func steady(node *switchback.Node, result map[string]any) {
	inputs, each := newInputs(), float64(*goroutines**burst)
	rounds := max(1, int(*seconds**rate/each))
	var before, after runtime.MemStats
	var group sync.WaitGroup
	var treated atomic.Int64
	runtime.ReadMemStats(&before)
	start, startNs := time.Now(), cpuNs()
	for range *goroutines {
		group.Add(1)
		go func() {
			defer group.Done()
			work := func(inputs []input, count int) int64 { return serve(node, inputs, count) }
			if *middleware {
				work = throughMiddleware(node)
			}
			for round := range rounds {
				time.Sleep(time.Until(start.Add(time.Duration(float64(round) * each / *rate * 1e9))))
				treated.Add(work(inputs, *burst))
			}
		}()
	}
	group.Wait()
	requests := float64(rounds) * each
	result["cpu_ns"] = float64(cpuNs()-startNs) / requests
	runtime.ReadMemStats(&after)
	result["allocations"] = float64(after.Mallocs-before.Mallocs) / requests
	result["treated"], result["floor_ns"] = treated.Load(), floorNs()
}

func main() {
	warm := flag.Bool("warm", false, "run twice, and report the second")
	heap := flag.Int("heap", 0, "MiB that stay in use, which make collections as rare as in a service")
	flag.Parse()
	defer runtime.KeepAlive(make([]byte, *heap<<20))
	start := time.Now()
	node, err := switchback.Connect("web-01", nil)
	if err != nil {
		log.Fatal(err)
	}
	first := node.Peek()
	stamps := first.Stamps()
	result := map[string]any{"connect_us": time.Since(start).Microseconds()}
	result["confirmed"] = len(stamps) > 0 && stamps[0].Status == 0
	if *rate == 0 {
		serve(node, []input{{latencyMs: 1}}, 1)
	} else if steady(node, result); *warm {
		steady(node, result)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	if err := node.Finish(ctx); err != nil {
		log.Fatal(err, node.Stats())
	}
	result["recorded"], result["acknowledged"] = node.Stats().Recorded, node.Stats().Acknowledged
	json.NewEncoder(os.Stdout).Encode(result)
}

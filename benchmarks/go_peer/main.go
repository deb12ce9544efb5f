// The Go client's peer, for ../relay.py: a flag by hash, and three of Prometheus's histograms.
// Debian's golang-github-prometheus-client-golang-dev has all that it imports.
package main

import (
	"flag"
	"fmt"
	"math/rand"
	"sync"
	"syscall"

	"github.com/cespare/xxhash"
	"github.com/prometheus/client_golang/prometheus"
)

const requests = 4_000_000

func cpuNs() int64 {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano()
}

func main() {
	goroutines := flag.Int("goroutines", 1, "that serve at once")
	flag.Parse()
	var histograms [2][3]prometheus.Histogram // By arm, so that no request looks up a label.
	for i := 0; i < 6; i++ {
		histograms[i/3][i%3] = prometheus.NewHistogram(prometheus.HistogramOpts{Name: fmt.Sprint("metric_", i)})
	}
	keys, values := make([]string, 1<<12), make([][3]float64, 1<<12)
	for i := range keys {
		keys[i] = fmt.Sprint("load.user-", rand.Int())
		values[i] = [3]float64{rand.ExpFloat64() / 100, float64(min(rand.Intn(7), 1)), float64(rand.Intn(400) / 399)}
	}
	var group sync.WaitGroup
	startNs := cpuNs()
	for g := 0; g < *goroutines; g++ {
		group.Add(1)
		go func(first int) {
			defer group.Done()
			for i := first; i < first + requests / *goroutines; i++ {
				at := i & (len(keys) - 1)
				for metric, histogram := range &histograms[xxhash.Sum64String(keys[at])%2] {
					histogram.Observe(values[at][metric])
				}
			}
		}(rand.Intn(len(keys)))
	}
	group.Wait()
	fmt.Println((cpuNs() - startNs) / requests)
}

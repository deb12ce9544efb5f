// The Go client's driver for the suites. ../../../README.md lists its commands.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"switchback"
)

type command struct {
	Do, Cluster, Name, Experiment string
	Labels                        map[string]string
	Applies, Fails                bool
	Seconds                       float64
	First, Count, Threads, Status int
	Values                        map[string]float64
}

type driver struct {
	node    *switchback.Node
	request switchback.Request
	mu      sync.Mutex
	flips   [][]any
	fails   bool
	cleanUp func()
}

func (d *driver) onFlip(experiment, arm string, settings switchback.Settings) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fails {
		return errors.New("told to fail")
	}
	d.flips = append(d.flips, []any{experiment, arm, settings})
	return nil
}

func (d *driver) run(c command) any {
	patience := time.Duration(c.Seconds * float64(time.Second))
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	switch c.Do {
	case "connect":
		options := switchback.Options{Name: c.Name, Labels: c.Labels}
		if c.Applies {
			options.OnFlip = d.onFlip
		}
		d.node, _ = switchback.Connect(c.Cluster, &options)
		return d.node != nil
	case "ready":
		return d.node.WaitReady(ctx) == nil
	case "begin":
		d.request = d.node.Begin()
		return []any{d.request.Arm(c.Experiment), d.request.Settings(c.Experiment)}
	case "record":
		for name, value := range c.Labels {
			d.request.Label(name, value)
		}
		var values []switchback.Value
		for name, number := range c.Values {
			values = append(values, switchback.Metric(name, number))
		}
		d.request.Record(values...)
	case "discard":
		d.request.Discard()
	case "serve":
		d.serve(c)
	case "flips":
		d.mu.Lock()
		defer d.mu.Unlock()
		d.fails = c.Fails
		return append([][]any{}, d.flips...)
	case "flush":
		return d.node.Flush(ctx) == nil
	case "close":
		return d.node.Close(ctx) == nil
	case "finish":
		return d.node.Finish(ctx) == nil
	case "clean_up":
		d.cleanUp = func() {
			ctx, cancel := context.WithTimeout(context.Background(), patience)
			defer cancel()
			if d.node.Close(ctx); c.Fails {
				log.Fatal("planted")
			}
		}
		stopping, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		context.AfterFunc(stopping, func() { d.exit(0) })
	case "panic_when_stopped":
		stopping, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		context.AfterFunc(stopping, func() {
			ctx, cancel := context.WithTimeout(context.Background(), patience)
			defer cancel()
			defer func() { d.node.Close(ctx) }()
			panic("planted")
		})
	case "exit":
		d.exit(c.Status)
	case "crash":
		panic("planted")
	case "listen":
		return listen(d.node)
	case "stats":
		s := d.node.Stats()
		return []int64{s.Recorded, s.Acknowledged, s.Late, s.Dropped}
	}
	return nil
}

func (d *driver) exit(status int) {
	d.cleanUp()
	os.Exit(status)
}

func (d *driver) serve(c command) {
	var group sync.WaitGroup
	for thread := range c.Threads {
		group.Add(1)
		go func() {
			defer group.Done()
			for n := c.First + thread; n < c.First+c.Count; n += c.Threads {
				request := d.node.Begin()
				isTreated := request.Arm(c.Experiment) != switchback.Control
				request.Record(switchback.Metric("n", float64(n)), switchback.Flag("treated", isTreated))
			}
		}()
	}
	group.Wait()
}

func main() {
	d := driver{cleanUp: func() {}}
	defer func() { d.cleanUp() }()
	for in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout); in.More(); {
		var c command
		if err := in.Decode(&c); err != nil {
			log.Fatal(err)
		}
		out.Encode(d.run(c))
	}
}

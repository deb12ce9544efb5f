// It records a request, and ends as its argument says. A deferred function closes its node.
package main

import (
	"context"
	"errors"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"switchback"
)

func run(ending string) error {
	ctx := context.Background()
	node, err := switchback.Connect("cache-01", nil)
	if err != nil {
		return err
	}
	defer func() { node.Close(ctx) }()
	node.WaitReady(ctx)
	request := node.Begin()
	request.Record(switchback.Metric("n", 1))
	for _, step := range strings.Fields(ending) {
		switch step {
		case "signal":
			stopping, _ := signal.NotifyContext(ctx, syscall.SIGTERM)
			syscall.Kill(os.Getpid(), syscall.SIGTERM)
			<-stopping.Done()
		case "unhandled":
			syscall.Kill(os.Getpid(), syscall.SIGTERM)
			time.Sleep(time.Hour)
		case "finish":
			node.Finish(ctx)
		case "outlive":
			node.Close(ctx)
			os.Stdin.Read(make([]byte, 1))
		case "fail":
			return errors.New("it has failed")
		case "panic":
			panic("it has failed")
		}
	}
	return nil
}

func main() {
	if err := run(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

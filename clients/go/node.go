// Package switchback takes a Go service into Switchback's experiments, through the relay on its machine.
//
//	node, err := switchback.Connect("web-01", nil) // once in each process
//	defer node.Close(ctx)
//
//	request := node.Begin()
//	if request.Arm("eviction") == "treatment" { ... }
//	request.Record(switchback.Metric("latency_ms", 12.5), switchback.Flag("hit", true))
//
// With no relay, or a stalled one, requests run control and are excluded. It needs little-endian Linux.
package switchback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

var (
	// ErrLost says that some measurement of this node has been late or dropped. See [Node.Stats].
	ErrLost = errors.New("switchback: some measurements were late or dropped")
	// ErrClosed says that the node has closed.
	ErrClosed = errors.New("switchback: the node is closed")

	errOffControl = errors.New("switchback: the node stays open until OnFlip has restored control")
)

// Options are for [Connect]. Each has a default.
type Options struct {
	// Relay is the relay's folder. The default is $SWITCHBACK_RELAY.
	Relay string
	// Name is the process's name in seals. The default is host:pid.
	Name string
	// Labels are for all of the node's measurements.
	Labels map[string]string
	// OnFlip applies an arm's settings to this process, and to nothing that outlives it. It gets every
	// experiment of the cluster, one call at a time, and is retried until it succeeds. Meanwhile requests are
	// excluded. It gets control when the arm cannot be confirmed, when the experiment ends, and from Close.
	OnFlip func(experiment, arm string, settings Settings) error
	// Logger hears of problems. The default is [slog.Default].
	Logger *slog.Logger
}

// Stats count a node's measurements. Each ends as exactly one of acknowledged, late and dropped.
type Stats struct {
	Recorded, Acknowledged, Late, Dropped int64
	// Problem says why the node has no connection to its relay, and is nil while it has one.
	Problem error
}

func (s *Stats) add(answers Stats) {
	s.Acknowledged += answers.Acknowledged
	s.Late += answers.Late
	s.Dropped += answers.Dropped
}

// A Node is one process's part in one cluster. It is safe for concurrent use.
type Node struct {
	cluster   string
	options   Options
	followed  atomic.Pointer[file] // Whose table requests may use.
	view      atomic.Pointer[view]
	signer    atomic.Pointer[signer]
	unstamped *variant
	lanes     []lane
	file      *file // Only the background goroutine changes this and the next, in withAllLanes.
	isClosed  bool
	_         [cacheLineBytes]byte

	shapeCount    atomic.Uint32
	hasMiddleware atomic.Bool

	viewMu  sync.Mutex
	newPins []*pin

	heldMu  sync.Mutex
	held    []*chunk
	unkept  int64
	earlier Stats // Of earlier files, and the present problem.

	background lane
	woken      chan struct{}
	flushes    chan flush
	closing    chan *closing
	hasResult  chan struct{} // Close may return. The node stays until OnFlip is on control.
	closeErr   error
	done       chan struct{}
}

// Connect joins a cluster. options may be nil.
//
// It fails only for bad arguments. It waits up to a second for a relay that is running. If there is none, the
// node runs control and keeps trying.
func Connect(cluster string, options *Options) (*Node, error) {
	n := &Node{cluster: cluster}
	if options != nil {
		n.options = *options
	}
	if err := n.checkOptions(); err != nil {
		return nil, fmt.Errorf("switchback: %w", err)
	}
	n.lanes = make([]lane, min(runtime.GOMAXPROCS(0), maxLanes))
	for i := range n.lanes {
		n.lanes[i].index, n.lanes[i].serial = i, 1
	}
	n.background.index = len(n.lanes)
	n.unstamped = n.newPin(nil, nil, nil)
	n.view.Store(&view{start: n.unstamped})
	n.woken, n.done = make(chan struct{}, 1), make(chan struct{})
	n.flushes, n.closing = make(chan flush), make(chan *closing, 1)
	n.hasResult = make(chan struct{})
	watchSignals()
	s := newSession(n)
	s.waitForWelcome()
	go s.run()
	return n, nil
}

func (n *Node) checkOptions() (err error) {
	o := &n.options
	if !isClusterName(n.cluster) {
		return fmt.Errorf("%q is not a cluster name: use up to 128 letters, digits and _ . : -", n.cluster)
	}
	if o.Name == "" {
		host, _ := os.Hostname()
		o.Name = fmt.Sprintf("%.100s:%d", host, os.Getpid())
	}
	if !isText(o.Name, maxNameRunes) {
		return errors.New("a node's name must be 1 to 128 printable characters")
	}
	o.Labels, o.Logger = maps.Clone(o.Labels), cmp.Or(o.Logger, slog.Default())
	for name, value := range o.Labels {
		if len(o.Labels) > maxLabels || !isLabelName(name) || !isText(value, maxValueRunes) {
			return errors.New("give up to 4 labels, with names of up to 32 letters, digits and _ . - " +
				"and values of 1 to 90 printable characters")
		}
	}
	if o.Relay = cmp.Or(o.Relay, os.Getenv("SWITCHBACK_RELAY")); o.Relay == "" {
		return errors.New("set SWITCHBACK_RELAY to the folder of `switchback relay`")
	}
	o.Relay, err = filepath.Abs(o.Relay)
	return err
}

// WaitReady returns nil once the node has a grant and has applied its arms. Until then, requests get control.
func (n *Node) WaitReady(ctx context.Context) error {
	const expired, applying, applyFailed = 1, 4, 5
	isUnready := func(s Stamp) bool { return s.Status == expired || s.Status == applying || s.Status == applyFailed }
	for {
		if p := n.current(monotonicNs()).pin; p.file != nil && !slices.ContainsFunc(p.stamps, isUnready) {
			return nil
		}
		select {
		case <-time.After(2 * time.Millisecond):
		case <-n.done:
			return ErrClosed
		case <-ctx.Done():
			return n.explain(ctx)
		}
	}
}

// Flush returns nil once the servers have committed all that was recorded so far.
//
// It returns [ErrLost] for good once any measurement has been late or dropped.
func (n *Node) Flush(ctx context.Context) error {
	f := flush{ctx: ctx, answered: make(chan struct{})}
	for asking := n.flushes; ; asking = nil {
		select {
		case asking <- f:
		case <-f.answered:
			return n.losses()
		case <-n.done:
			return ErrClosed
		case <-ctx.Done():
			return n.explain(ctx)
		}
	}
}

// Close puts OnFlip on control, flushes, and leaves the relay. Later requests run control, and are dropped.
//
// If ctx ends first, the relay still delivers all that has reached it. OnFlip is then still retried, and a halt
// waits for it.
//
// A process that ends without it counts as a death. So does one that later fails, by its exit status. Where the
// relay cannot read that, it is a death if it is panicking, or has had no SIGTERM, SIGINT or SIGHUP. See [Node.Finish].
func (n *Node) Close(ctx context.Context) error { return n.close(&closing{ctx: ctx}) }

// Finish is like [Node.Close], for a process that ends by itself and has not failed, such as a job that is done.
// Where the relay cannot read its exit status, its end is then no death. Do not defer it, since that would hide a
// failure.
func (n *Node) Finish(ctx context.Context) error {
	return n.close(&closing{ctx: ctx, hasFinished: true})
}

func (n *Node) close(call *closing) error {
	call.isPanicking = isPanicking()
	select {
	case n.closing <- call:
	default:
	}
	<-n.hasResult
	return n.closeErr
}

// Stats returns the node's counts so far.
func (n *Node) Stats() (stats Stats) {
	n.heldMu.Lock()
	stats = n.earlier
	stats.Dropped += n.unkept
	if f := n.file; f != nil {
		stats.add(f.answers())
	}
	n.heldMu.Unlock()
	for i := range n.lanes {
		l := &n.lanes[i]
		l.mu.Lock()
		stats.Recorded += l.recorded
		l.mu.Unlock()
	}
	return stats
}

func (n *Node) losses() error {
	if stats := n.Stats(); stats.Late+stats.Dropped > 0 {
		return ErrLost
	}
	return nil
}

func (n *Node) explain(ctx context.Context) error { return errors.Join(ctx.Err(), n.Stats().Problem) }

func (n *Node) wake() {
	select {
	case n.woken <- struct{}{}:
	default:
	}
}

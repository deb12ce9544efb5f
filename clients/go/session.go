package switchback

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

const (
	welcomeWait   = time.Second
	retryPause    = 100 * time.Millisecond
	drainPause    = 10 * time.Millisecond
	stallPoll     = 500 * time.Millisecond
	clockSlackNs  = 1_000_000
	maxNotedPins  = 1024
	idlePollsKept = 3
	sampleTable   = `{"choices":[{"settings":{"a":0.5}}],"spans":[{"stamps":[["a",0,0,0,0]]}]}`
)

type flush struct {
	ctx      context.Context
	answered chan struct{}
	id       int64
	askedNs  int64
}

// A session is a node's background goroutine. It sleeps unless the relay speaks or is away, rows wait in
// memory, or there is a callback to look after.
type session struct {
	node      *Node
	conn      *connection
	isWelcome bool
	bornNs    int64
	key       string
	leftHello *os.File
	callback  callback

	pins []*pin // Those that may have open requests.

	flushes         []flush
	lastID, sentID  int64
	closing         *closing
	hasResult       bool
	closingAnswered chan struct{}
}

func newSession(n *Node) *session {
	s := &session{node: n, bornNs: monotonicNs(), key: newKey()}
	s.callback = callback{options: &n.options, results: make(chan error, 1)}
	return s
}

func (s *session) waitForWelcome() {
	if s.dial(); s.conn != nil {
		json.Unmarshal([]byte(sampleTable), new(table)) // The first is slow, and the relay is at work meanwhile.
		timeout := time.NewTimer(welcomeWait)
		defer timeout.Stop()
		select {
		case m, isOpen := <-s.conn.messages:
			s.receive(m, isOpen)
		case <-timeout.C:
			s.setProblem(errors.New("it has not answered"))
		}
	}
	if s.node.file == nil {
		s.leaveHello()
	}
}

func (s *session) run() {
	n := s.node
	var timer <-chan time.Time
	var timerPause time.Duration
	for {
		if pause := s.work(); pause != timerPause {
			if timer, timerPause = nil, pause; pause != 0 {
				timer = time.After(pause)
			}
		}
		var messages <-chan message
		if s.conn != nil {
			messages = s.conn.messages
		}
		closing, gaveUp := n.closing, (<-chan struct{})(nil)
		if s.closing != nil {
			if closing = nil; !s.hasResult || !s.callback.mayBeOffControl() {
				gaveUp = s.closing.ctx.Done()
			}
		}
		select {
		case m, isOpen := <-messages:
			s.receive(m, isOpen)
		case <-timer:
			timer, timerPause = nil, 0
			s.dial()
		case <-n.woken:
		case f := <-n.flushes:
			s.addFlush(f)
		case err := <-s.callback.results:
			if failure, isAwaited := s.callback.finish(err); isAwaited {
				s.conn.send("applied", fields{"error": failure})
			}
		case s.closing = <-closing:
			n.followed.Store(nil)
		case <-s.closingAnswered:
			s.end(n.losses())
			return
		case <-gaveUp:
			if !s.callback.mayBeOffControl() {
				s.end(n.explain(s.closing.ctx))
				return
			}
			s.report() // The process may well end now.
			n.file.store(clientState, s.closing.state())
			s.giveResult(errors.Join(n.explain(s.closing.ctx), errOffControl))
		}
	}
}

// work does what is due, and returns when to look again, or 0.
func (s *session) work() (pause time.Duration) {
	n := s.node
	if s.callback.mayBeOffControl() {
		if pause = stallPoll; s.isWelcome && !s.isTrusted() {
			s.fail(errors.New("it has stalled"))
		}
	}
	s.callback.startNext(s.isWelcome && s.closing == nil)
	if s.closing != nil && !n.isClosed && !s.callback.mayBeOffControl() {
		s.stopRecording()
		s.closingAnswered = make(chan struct{})
		s.addFlush(flush{ctx: s.closing.ctx, answered: s.closingAnswered})
	}
	if !s.isWelcome {
		pause = retryPause
	}
	if !n.drain() && s.isWelcome {
		if pause = drainPause; s.isTrusted() {
			s.conn.send("full", fields{})
		}
	}
	s.sendFlushes()
	return pause
}

func (s *session) isTrusted() bool {
	_, _, isTrusted := s.node.file.posted(monotonicNs())
	return isTrusted
}

func (s *session) addFlush(f flush) {
	if stats := s.node.Stats(); stats.Recorded == stats.Acknowledged+stats.Late+stats.Dropped {
		close(f.answered)
		return
	}
	s.lastID++
	f.id, f.askedNs = s.lastID, monotonicNs()
	s.flushes = append(slices.DeleteFunc(s.flushes, func(f flush) bool { return f.ctx.Err() != nil }), f)
}

// sendFlushes asks for those whose rows have all reached the file.
func (s *session) sendFlushes() {
	if !s.isWelcome {
		return
	}
	sinceNs := s.node.file.load(heldSinceNs)
	for _, f := range s.flushes {
		if f.id > s.sentID && (sinceNs == 0 || sinceNs-s.node.file.load(leadNs) > f.askedNs+clockSlackNs) {
			s.sentID = f.id
			s.conn.send("flush", fields{"id": f.id})
		}
	}
}

func (s *session) dial() {
	n := s.node
	if s.conn != nil || s.callback.mayBeOffControl() {
		return
	}
	conn, err := dial(n.options.Relay)
	if err != nil {
		s.fail(err)
		return
	}
	s.conn = conn
	conn.send("hello", s.hello())
}

func (s *session) hello() fields {
	n := s.node
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel with no time namespaces has none.
	hello := fields{
		"type": "hello", "protocol": protocol, "cluster": n.cluster, "name": n.options.Name, "key": s.key,
		"timens_offsets": string(offsets), "born_ns": s.bornNs, "writers": len(n.lanes), "applies": n.options.OnFlip != nil,
	}
	if n.file != nil {
		hello["file"] = n.file.name
	}
	return hello
}

func (s *session) receive(m message, isOpen bool) {
	switch {
	case !isOpen:
		s.fail(errors.New("it hung up"))
	case m.Type == "refused":
		s.fail(errors.New("refused: " + m.Message))
	case m.Type == "welcome":
		if err := s.takeWelcome(m); err != nil {
			s.fail(err)
		}
		s.node.current(monotonicNs()) // For the keys, which it needs most once the relay has gone.
	case m.Type == "poll":
		s.node.current(monotonicNs())
		s.report()
	case m.Type == "apply":
		s.callback.wanted = &m
	case m.Type == "flushed":
		for len(s.flushes) > 0 && s.flushes[0].id <= m.ID {
			close(s.flushes[0].answered)
			s.flushes = s.flushes[1:]
		}
	}
}

func (s *session) takeWelcome(m message) (err error) {
	n := s.node
	f := n.file
	if f == nil || f.name != m.File {
		if f, err = openFile(n.options.Relay, m.File); err != nil {
			return err
		}
	}
	if thenNs := m.NowNs - f.load(leadNs); thenNs < s.conn.dialledNs-clockSlackNs || thenNs > monotonicNs()+clockSlackNs {
		if f != n.file {
			f.lock.Close()
		}
		return errors.New("its clock is not this process's")
	}
	if f != n.file {
		n.use(f)
		f.store(clientState, stateOpen)
		s.stopWaiting(false)
		relieve(kept.LoadAndDelete(n.place()))
	}
	if s.closing == nil {
		n.followed.Store(f)
	}
	s.isWelcome, s.sentID = true, 0
	s.setProblem(nil)
	return nil
}

func (s *session) fail(err error) {
	if s.node.options.OnFlip != nil {
		s.node.followed.Store(nil) // Control is about to be restored, and the table does not say so.
	}
	if s.conn != nil {
		s.conn.close()
	}
	s.conn, s.isWelcome, s.callback.wanted = nil, false, nil
	s.setProblem(err)
}

func (s *session) setProblem(err error) {
	n := s.node
	if err != nil {
		err = fmt.Errorf("switchback: cannot use the relay in %s: %w", n.options.Relay, err)
	}
	n.heldMu.Lock()
	isNews := err != nil && n.earlier.Problem == nil
	n.earlier.Problem = err
	n.heldMu.Unlock()
	if isNews {
		n.options.Logger.Warn("the node runs control until its relay is back", "cluster", n.cluster, "error", err)
	}
}

// report writes the changes in open requests.
func (s *session) report() {
	n := s.node
	n.viewMu.Lock()
	s.pins, n.newPins = append(s.pins, n.newPins...), nil
	current := n.view.Load().start.pin
	n.viewMu.Unlock()
	isMeasuring := n.Stats().Recorded > 0 || n.hasMiddleware.Load()
	s.pins = slices.DeleteFunc(s.pins[max(0, len(s.pins)-maxNotedPins):], func(p *pin) bool {
		open := p.open()
		if open != p.noted && isMeasuring {
			note := noteEntry((monotonicNs()+n.file.load(leadNs))/1000, p.stamps, open-p.noted)
			if n.background.write(n.file, nil, note) {
				p.noted = open
			}
		}
		if p != current && open == 0 && p.noted == 0 {
			p.idlePolls++
		}
		return p.idlePolls > idlePollsKept
	})
}

func (s *session) stopRecording() {
	n := s.node
	n.withAllLanes(func() {
		n.isClosed = true
		for i := range n.lanes {
			n.lanes[i].leave()
		}
	})
	s.report()
}

func (s *session) giveResult(err error) {
	if !s.hasResult {
		s.hasResult, s.node.closeErr = true, err
		close(s.node.hasResult)
	}
}

func (s *session) end(err error) {
	n := s.node
	if !n.isClosed {
		s.stopRecording()
	}
	if n.drain(); n.file != nil {
		s.closing.leave(n)
	}
	s.stopWaiting(n.Stats().Recorded > 0)
	if s.conn != nil {
		s.conn.close()
	}
	n.heldMu.Lock()
	n.earlier.Problem = ErrClosed
	n.heldMu.Unlock()
	close(n.done)
	s.giveResult(err)
}

package switchback

import (
	"context"
	"runtime"
	"sync"
	"time"
)

// Go tells no library of the status with which a process exits, and a failing one often closes its node on the way.
// So a closed node keeps its file until the process ends, and the relay then asks the kernel for the status.
// Where that cannot tell, an end is in order only if the process was asked to stop, or said that it had finished,
// and was not panicking.

const signalPoll = 100 * time.Millisecond

// A closing is a call of Close or Finish.
type closing struct {
	ctx                      context.Context
	hasFinished, isPanicking bool
}

func (c *closing) state() int64 {
	if !c.isPanicking && (c.hasFinished || wasAskedToStop()) {
		return stateStopping
	}
	return stateLeaving
}

// kept has the file of the last node that was closed, for each relay and cluster.
var kept sync.Map

func (n *Node) place() [2]string { return [...]string{n.options.Relay, n.cluster} }

// leave says that the node is on control and records no more.
func (c *closing) leave(n *Node) {
	f, place := n.file, n.place()
	f.store(clientState, c.state())
	f.store(hasLeft, 1)
	relieve(kept.Swap(place, f))
	go func() {
		for f.load(clientState) == stateLeaving {
			time.Sleep(signalPoll)
			f.swap(clientState, stateLeaving, c.state())
		}
	}()
}

// relieve lets go of a kept file, since another node's will show how the process ends.
func relieve(earlier any, exists bool) {
	if exists {
		earlier.(*file).store(clientState, stateClosed)
		earlier.(*file).lock.Close()
	}
}

// isPanicking also works in a function that a deferred one has called, where recover does not.
func isPanicking() bool {
	callers := make([]uintptr, 128)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	for {
		frame, hasMore := frames.Next()
		if frame.Function == "runtime.gopanic" || !hasMore {
			return frame.Function == "runtime.gopanic"
		}
	}
}

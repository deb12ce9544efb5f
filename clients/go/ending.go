package switchback

import (
	"context"
	"runtime"
	"time"
)

// Go tells no library of the status with which a process exits, and a failing one often closes its node on the way.
// So an end is in order only if the process was asked to stop, or says that it has finished, and is not panicking.
// After any other Close the file stays open for a while. The relay counts a process that ends by then as a death.

const outlivesClose = 5 * time.Second

// A closing is a call of Close or Finish.
type closing struct {
	ctx                      context.Context
	hasFinished, isPanicking bool
}

func (c *closing) isInOrder() bool { return !c.isPanicking && (c.hasFinished || wasAskedToStop()) }

// leave lets go of the file, at once or when the process has outlived the call.
func (c *closing) leave(f *file) {
	release := func() {
		f.store(clientState, stateClosed)
		f.lock.Close()
	}
	if c.isInOrder() {
		release()
	} else {
		time.AfterFunc(outlivesClose, release)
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

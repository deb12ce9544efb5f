package switchback

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A callback runs OnFlip, one call at a time: the relay's, or with no relay to follow, those that restore control.
type callback struct {
	options  *Options
	wanted   *message  // The relay's call that has no answer yet.
	running  *message  // Nil between calls.
	restores []message // One for each experiment that may be off control.
	retryAt  time.Time
	results  chan error
}

func (c *callback) mayBeOffControl() bool { return len(c.restores) > 0 }

func (c *callback) startNext(followsRelay bool) {
	call := c.wanted
	if !followsRelay {
		if call = nil; len(c.restores) > 0 && time.Now().After(c.retryAt) {
			first := c.restores[0]
			call = &first
		}
	}
	if call == nil || c.running != nil {
		return
	}
	c.running = call
	c.forget(call.Experiment) // One that keeps failing goes last.
	restore := message{Experiment: call.Experiment, Arm: Control, Settings: call.Control, Control: call.Control}
	c.restores = append(c.restores, restore)
	go c.call(*call)
}

func (c *callback) call(m message) {
	err := errors.New("OnFlip did not return")
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("OnFlip panicked: %v", failure)
		}
		c.results <- err
	}()
	err = c.options.OnFlip(m.Experiment, m.Arm, m.Settings)
}

// finish takes a call's result, and reports whether the relay is waiting for it.
func (c *callback) finish(err error) (failure string, isAwaited bool) {
	call := c.running
	if c.running, isAwaited = nil, call == c.wanted; isAwaited {
		c.wanted = nil
	}
	if err != nil {
		if !isAwaited {
			c.retryAt = time.Now().Add(stallPoll)
		}
		c.options.Logger.Warn("OnFlip failed, and will be retried", "experiment", call.Experiment, "error", err)
		return fmt.Sprintf("OnFlip failed: %.1000s", err), isAwaited
	}
	if call.Arm == Control && call.Settings.text == call.Control.text {
		c.forget(call.Experiment)
	}
	return "", isAwaited
}

func (c *callback) forget(experiment string) {
	c.restores = slices.DeleteFunc(c.restores, func(m message) bool { return m.Experiment == experiment })
}

package switchback

import "slices"

// A Value is one metric of a measurement.
type Value struct {
	name   string
	number float64
}

// Metric names a number. One that is not finite counts as invalid, and reaches no sum.
func Metric(name string, number float64) Value { return Value{name, number} }

// Flag is a metric that is 1 or 0, such as a hit or an error.
func Flag(name string, isSet bool) Value {
	if isSet {
		return Value{name, 1}
	}
	return Value{name, 0}
}

// A Request keeps the arms that held when it began. Its methods never wait for I/O, and never fail.
//
// It is for one goroutine at a time, and must not be copied once in use. The zero value runs control, and
// records nothing.
type Request struct {
	variant   *variant
	lane      *lane
	beganNs   int64
	isCounted bool
	hasEnded  bool
}

// Begin starts a request. Unless it ends with Record or Discard, seals count it as unrecorded.
func (n *Node) Begin() Request {
	nowNs := monotonicNs()
	start, l := n.current(nowNs), n.ownLane()
	start.pin.counts[l.index].begun.Add(1)
	return Request{variant: start, lane: l, beganNs: nowNs, isCounted: true}
}

// Peek is like Begin, but nothing is expected of the request. Use it to look at arms.
func (n *Node) Peek() Request {
	nowNs := monotonicNs()
	return Request{variant: n.current(nowNs), lane: n.ownLane(), beganNs: nowNs}
}

func (r *Request) choice(experiment string) *choice {
	if r.variant == nil {
		return nil
	}
	p := r.variant.pin
	i := p.indexOf(experiment)
	if i < 0 {
		return nil
	}
	if !p.asked[i].Load() {
		p.file.noteAsked(experiment)
		p.asked[i].Store(true)
	}
	return &p.choices[i]
}

// Arm returns the name of the request's arm. That is [Control] unless another was confirmed when it began.
func (r *Request) Arm(experiment string) string {
	if c := r.choice(experiment); c != nil {
		return c.Name
	}
	return Control
}

// Settings returns that arm's settings. There are none for an unknown experiment, or with no relay.
func (r *Request) Settings(experiment string) Settings {
	if c := r.choice(experiment); c != nil {
		return c.Settings
	}
	return Settings{}
}

// Stamps returns what its measurement will say of each running experiment.
func (r *Request) Stamps() []Stamp {
	if r.variant == nil {
		return nil
	}
	for _, s := range r.variant.pin.stamps {
		r.choice(s.Experiment) // A stamp gives away its arm.
	}
	return slices.Clone(r.variant.stamps)
}

// Label gives the measurement a label, such as its route. An empty value removes the label.
func (r *Request) Label(name, value string) {
	if r.variant != nil {
		r.variant = r.variant.with(label{name, value})
	}
}

// Record ends the request with up to 256 metrics. Only the first call counts.
func (r *Request) Record(values ...Value) { r.record(monotonicNs(), values) }

func (r *Request) record(endedNs int64, values []Value) {
	if r.end() {
		values = values[:min(len(values), maxMetrics)]
		r.variant.pin.node.store(r, r.variant.shapeOf(values), values, endedNs)
	}
}

// Discard ends the request with no measurement, on purpose.
func (r *Request) Discard() {
	if r.end() {
		r.uncount()
	}
}

func (r *Request) uncount() {
	if r.isCounted {
		r.variant.pin.counts[r.lane.index].begun.Add(-1)
	}
}

func (r *Request) end() bool {
	if r.hasEnded || r.variant == nil {
		return false
	}
	r.hasEnded = true
	return true
}

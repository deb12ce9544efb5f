package switchback

import (
	"encoding/json"
	"math"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
)

// Control is the arm of every request that has no other confirmed.
const Control = "control"

// A Stamp says what a request got in one running experiment.
type Stamp struct {
	Experiment     string
	Version, Block int64
	Arm            int // 0 is control.
	Status         int // 0 is confirmed. Any other excludes the measurement.
}

type postedStamp Stamp

func (s *postedStamp) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, &[...]any{&s.Experiment, &s.Version, &s.Block, &s.Arm, &s.Status})
}

type choice struct {
	Experiment string
	Name       string
	Settings   Settings
}

type span struct {
	UntilNs      int64 `json:"until_ns"`
	Stamps       []postedStamp
	Choices      []int
	Fingerprints []byte
}

type table struct {
	Choices     []choice
	Spans       []span
	SigningKeys [][]byte `json:"signing_keys"`
	CallerKeys  [][]byte `json:"caller_keys"`
	FleetLeadUs *int64   `json:"fleet_lead_us"`
}

// A pin is all that the requests under the same stamps and settings have in common.
type pin struct {
	node    *Node
	file    *file // Whose table it is from, or nil.
	stamps  []Stamp
	choices []choice
	indexes map[string]int // From 1, if there are many choices.
	asked   []atomic.Bool  // For each choice.
	counts  []counts       // For each lane.
	plain   variant        // With no labels.

	fingerprints []byte
	members      members

	noted, idlePolls int64 // These belong to session.report.

	mu       sync.Mutex // For adding variants and shapes.
	values   map[string]map[string]bool
	variants map[variantKey]*variant
	admitted int
	steps    int
}

type counts struct {
	begun    atomic.Int64 // Less those that were discarded, or recorded in another lane.
	recorded int64        // It needs the lane's lock.
	_        [cacheLineBytes - 16]byte
}

// fewChoices are quicker to look through than to look up.
const fewChoices = 4

// indexOf returns -1 for an unknown experiment.
func (p *pin) indexOf(experiment string) int {
	if p.indexes != nil {
		return p.indexes[experiment] - 1
	}
	for i := range p.choices {
		if p.choices[i].Experiment == experiment {
			return i
		}
	}
	return -1
}

// open counts the requests that have not ended.
func (p *pin) open() (open int64) {
	for i := range p.counts {
		l := &p.node.lanes[i]
		l.mu.Lock()
		open += p.counts[i].begun.Load() - p.counts[i].recorded
		l.mu.Unlock()
	}
	return open
}

// A view is the span of a table in which requests are beginning.
type view struct {
	file    *file
	number  int64
	table   *table
	untilNs int64
	start   *variant // With the node's labels.
}

func (n *Node) newPin(stamps []Stamp, choices []choice, f *file) *variant {
	p := &pin{node: n, file: f, stamps: stamps, choices: choices}
	p.asked, p.counts = make([]atomic.Bool, len(choices)), make([]counts, len(n.lanes))
	p.values, p.variants = map[string]map[string]bool{}, map[variantKey]*variant{{}: &p.plain}
	p.plain.pin, p.plain.stamps = p, stamps
	if len(choices) > fewChoices {
		p.indexes = map[string]int{}
		for i, each := range choices {
			p.indexes[each.Experiment] = i + 1
		}
	}
	start := &p.plain
	for name, value := range n.options.Labels {
		start = start.with(label{name, value})
	}
	return start
}

// current returns what a request gets that begins at this time on the process's clock.
func (n *Node) current(nowNs int64) *variant {
	f := n.followed.Load()
	if f == nil {
		return n.unstamped
	}
	nowNs, number, isTrusted := f.posted(nowNs)
	if !isTrusted {
		return n.unstamped
	}
	v := n.view.Load()
	if v.file != f || v.number != number || nowNs >= v.untilNs {
		v = n.nextView(f)
	}
	return v.start
}

// nextView reads the clock again, so that a request that was held up cannot bring back an earlier span.
func (n *Node) nextView(f *file) *view {
	n.viewMu.Lock()
	defer n.viewMu.Unlock()
	v := *n.view.Load()
	for number := f.load(tableNumber); v.file != f || v.number != number; number = f.load(tableNumber) {
		v.file, v.number, v.table = f, number, new(table)
		if json.Unmarshal(f.table(number), v.table) != nil {
			v.table = new(table)
		}
		n.noteKeys(v.table, f.load(leadNs))
	}
	last := v.start
	v.start, v.untilNs = n.unstamped, math.MaxInt64
	if stamps, choices, s := v.table.at(monotonicNs() + f.load(leadNs)); s != nil {
		v.start, v.untilNs = last, s.UntilNs
		if p := last.pin; p.file != f || !slices.Equal(p.stamps, stamps) || !reflect.DeepEqual(p.choices, choices) {
			v.start = n.newPin(stamps, choices, f)
			v.start.pin.fingerprints = s.Fingerprints
			n.newPins = append(n.newPins, v.start.pin)
		}
	}
	n.view.Store(&v)
	return &v
}

// at returns zeros once the table has run out.
func (t *table) at(nowNs int64) (stamps []Stamp, choices []choice, _ *span) {
	for _, span := range t.Spans {
		if nowNs >= span.UntilNs {
			continue
		}
		for _, s := range span.Stamps {
			stamps = append(stamps, Stamp(s))
		}
		for _, i := range span.Choices {
			if i < 0 || i >= len(t.Choices) {
				return nil, nil, nil
			}
			choices = append(choices, t.Choices[i])
		}
		return stamps, choices, &span
	}
	return nil, nil, nil
}

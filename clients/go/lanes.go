package switchback

import (
	"math"
	"slices"
	"sync"
)

const (
	cacheLineBytes = 128
	maxLanes       = 64
	maxHeldChunks  = 64 << 20 / slotBytes
)

// A lane is one writer of slots. Each processor keeps to its own, so that requests share no cache line.
type lane struct {
	mu    sync.Mutex
	index int
	cursor
	chunk    *chunk // In place of the cursor's slot.
	serial   uint64 // Counts both.
	recorded int64
	written  int64 // Rows in the node's present file.
	row      [maxMetrics + 2]uint64
	_        [cacheLineBytes]byte
}

// A chunk is a slot's worth of entries that wait in memory. Their times are on the process's own clock.
type chunk struct {
	lane    *lane
	sinceNs int64
	rows    int64
	words   []uint64
}

func (l *lane) owner() int64 { return int64(l.index+1) << ownerShift }

func (l *lane) leave() {
	l.cursor, l.chunk = cursor{}, nil
	l.serial++
}

func (n *Node) ownLane() *lane { return &n.lanes[uint32(processor())%uint32(len(n.lanes))] }

// lockLane tries the others if this one has a writer, which may have been preempted.
func (n *Node) lockLane(l *lane) *lane {
	for range n.lanes {
		if l.mu.TryLock() {
			return l
		}
		l = &n.lanes[(l.index+1)%len(n.lanes)]
	}
	l.mu.Lock()
	return l
}

func (n *Node) store(r *Request, s *shape, values []Value, endedNs int64) {
	l := n.lockLane(r.lane)
	l.recorded++
	if l == r.lane && r.isCounted {
		r.variant.pin.counts[l.index].recorded++
	} else {
		r.uncount()
	}
	row := l.row[:len(values)+2]
	row[0] = s.tag
	for i := range values {
		row[1+i] = math.Float64bits(values[i].number)
	}
	row[len(row)-1] = uint64(rowTime(r.beganNs, endedNs))
	if f := n.file; f != nil && !n.isClosed && l.chunk == nil && l.write(f, s, row) {
		l.written++
	} else {
		n.hold(l, s, row)
	}
	l.mu.Unlock()
}

// missingDefinition is what must come before a row of this shape in the lane's slot or chunk.
func (l *lane) missingDefinition(s *shape) []uint64 {
	if s == nil || s.definedIn[l.index] == l.serial {
		return nil
	}
	return s.definition
}

// write takes a row of that shape, or else whole entries. It leaves a full or sealed slot for another.
func (l *lane) write(f *file, s *shape, words []uint64) bool {
	for range 3 {
		definition := l.missingDefinition(s)
		if l.length+len(definition)+len(words) <= slotWords {
			if l.slot == nil {
				if l.slot = f.claim(l.owner()); l.slot == nil {
					return false
				}
			}
			if f.write(&l.cursor, l.owner(), definition, words, s != nil) {
				if definition != nil {
					s.definedIn[l.index] = l.serial
				}
				return true
			}
		}
		l.leave()
	}
	return false
}

// hold keeps a row in memory, or counts it as unkept.
func (n *Node) hold(l *lane, s *shape, row []uint64) {
	if l.length+len(l.missingDefinition(s))+len(row) > slotWords {
		l.leave()
	}
	if l.chunk == nil {
		n.heldMu.Lock()
		if !n.isClosed && len(n.held) < maxHeldChunks && len(s.definition)+len(row) <= slotWords {
			l.chunk = &chunk{lane: l, sinceNs: int64(row[len(row)-1])}
			n.held = append(n.held, l.chunk)
		} else {
			n.unkept++
		}
		n.postHeld()
		n.heldMu.Unlock()
		if l.chunk == nil {
			return
		}
		n.wake()
	}
	l.chunk.words = append(append(l.chunk.words, l.missingDefinition(s)...), row...)
	l.chunk.rows++
	l.length, s.definedIn[l.index] = len(l.chunk.words), l.serial
	if l.length+len(row) > slotWords {
		l.leave() // There may be a free slot by the next row.
	}
}

// postHeld needs heldMu.
func (n *Node) postHeld() {
	if f := n.file; f != nil {
		var sinceNs int64
		if len(n.held) > 0 {
			sinceNs = n.held[0].sinceNs + f.load(leadNs)
		}
		f.store(heldSinceNs, sinceNs)
		f.store(unkept, n.unkept)
	}
}

// drain moves chunks to slots, oldest first, and reports whether none is left.
func (n *Node) drain() bool {
	for {
		n.heldMu.Lock()
		held := n.held
		n.heldMu.Unlock()
		if len(held) == 0 {
			return true
		}
		if n.file == nil || !n.move(held[0]) {
			return false
		}
		n.heldMu.Lock()
		n.held[0] = nil
		n.held = n.held[1:]
		n.postHeld()
		n.heldMu.Unlock()
	}
}

func (n *Node) move(c *chunk) bool {
	c.lane.mu.Lock()
	defer c.lane.mu.Unlock()
	words := slices.Clone(c.words)
	shiftRows(words, n.file.load(leadNs))
	if !n.background.write(n.file, nil, words) {
		return false
	}
	if c.lane.written += c.rows; c.lane.chunk == c {
		c.lane.leave()
	}
	return true
}

// withAllLanes runs a change to the node's file, or to isClosed, while no request is writing.
func (n *Node) withAllLanes(work func()) {
	for i := range n.lanes {
		n.lanes[i].mu.Lock()
		defer n.lanes[i].mu.Unlock()
	}
	n.heldMu.Lock()
	defer n.heldMu.Unlock()
	work()
}

// use goes on in a new file. What has no answer in the last one is declared in this.
func (n *Node) use(f *file) {
	n.withAllLanes(func() {
		var written int64
		for i := range n.lanes {
			l := &n.lanes[i]
			written, l.written = written+l.written, 0
			l.leave()
		}
		n.background.leave()
		if old := n.file; old != nil {
			a := old.answers()
			n.unkept += max(0, written-a.Acknowledged-a.Late-a.Dropped)
			n.earlier.add(a)
			old.lock.Close()
		}
		n.file = f
		n.postHeld()
	})
}

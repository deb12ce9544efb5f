package switchback

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"strconv"
	"sync"
	"testing"
)

// testNode has no relay, so its rows stay in memory. It follows the fixtures' table, from long before its flip.
func testNode(t *testing.T) *Node {
	n := must(Connect("web-01", &Options{Relay: t.TempDir(), Logger: slog.New(slog.NewTextHandler(io.Discard, nil))}))
	f := postedFile()
	f.store(leadNs, -monotonicNs()-1e15)
	n.followed.Store(f)
	t.Cleanup(func() { n.Close(ended()) })
	return n
}

func ended() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func heldRows(n *Node) (rows [][]float64) {
	n.withAllLanes(func() {
		for _, c := range n.held {
			for words := c.words; len(words) > 0; words = words[uint32(words[0]):] {
				if words[0]>>32 != 0 {
					var row []float64
					for _, word := range words[1 : uint32(words[0])-1] {
						row = append(row, math.Float64frombits(word))
					}
					rows = append(rows, row)
				}
			}
		}
	})
	return rows
}

func TestARequestAllocatesNothing(t *testing.T) {
	n := testNode(t)
	if allocations := testing.AllocsPerRun(10_000, func() {
		request := n.Begin()
		if request.Arm("pool") != "treatment" || request.Settings("pool").Int("pool", 0) != 8 {
			t.Fatal("it is not on treatment")
		}
		request.Label("route", "search")
		request.Record(Metric("latency_ms", 12.5), Flag("hit", true), Flag("error", false))
	}); allocations != 0 {
		t.Errorf("a request makes %v allocations", allocations)
	}
}

func TestGoroutinesShareANode(t *testing.T) {
	n := testNode(t)
	var group sync.WaitGroup
	for first := 0; first < 64_000; first += 1000 {
		group.Add(1)
		go func() {
			defer group.Done()
			for i := range 1000 {
				request := n.Begin()
				request.Label("route", strconv.Itoa(i%300))
				request.Record(Metric("n", float64(first+i)))
			}
		}()
	}
	group.Wait()
	seen := map[float64]bool{}
	for _, row := range heldRows(n) {
		seen[row[0]] = true
	}
	if len(seen) != 64_000 || n.Stats().Recorded != 64_000 {
		t.Errorf("%d rows differ, of %+v", len(seen), n.Stats())
	}
}

func TestSettingsFallBackUnlessTheyHaveThatType(t *testing.T) {
	request := testNode(t).Peek()
	s := request.Settings("pool")
	var all struct{ Tiers []int }
	must(0, s.Decode(&all))
	if s.Float("pool", 0) != 8 || s.Float("share", 0) != 0.5 || s.Int("share", 3) != 3 || !s.Bool("warm", false) ||
		s.String("policy", "") != "lfu" || s.String("pool", "x") != "x" || s.Has("other") || len(all.Tiers) != 2 {
		t.Errorf("misread %+v", s)
	}
}

func TestAClosedNodeRunsControlAndDrops(t *testing.T) {
	n := testNode(t)
	n.Close(context.Background())
	request := n.Begin()
	request.Record(Metric("n", 1))
	if request.Arm("pool") != Control || n.Stats().Dropped != 1 || !errors.Is(n.Flush(context.Background()), ErrClosed) {
		t.Errorf("it got %s, with %+v", request.Arm("pool"), n.Stats())
	}
}

func TestAPanicGoesOnAndIsNoOrderlyEnd(t *testing.T) {
	n, call := testNode(t), &closing{ctx: ended(), hasFinished: true}
	defer func() {
		if recover() != "crash" || call.state() != stateLeaving {
			t.Error("the panic would not count as a death")
		}
	}()
	defer func() { n.close(call) }()
	panic("crash")
}

func TestAWholeNumberMayBeWrittenAsAFloat(t *testing.T) {
	var s Settings
	must(0, s.UnmarshalJSON([]byte(`{"size": 1e4, "huge": 1e30}`)))
	if s.Int("size", 1) != 10000 || s.Int("huge", 1) != 1 {
		t.Errorf("misread %+v", s)
	}
}

func TestEachOfManyExperimentsHasItsOwnArm(t *testing.T) {
	var choices []choice
	for i := range 100 {
		choices = append(choices, choice{Experiment: strconv.Itoa(i), Name: strconv.Itoa(-i)})
	}
	request := Request{variant: testNode(t).newPin(nil, choices, postedFile())}
	for _, each := range append(choices, choice{Experiment: "unknown", Name: Control}) {
		if got := request.Arm(each.Experiment); got != each.Name {
			t.Errorf("%s got %s", each.Experiment, got)
		}
	}
}

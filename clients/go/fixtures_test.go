package switchback

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"unsafe"
)

type fixtures struct {
	Offsets map[string]uintptr
	Asked   struct {
		Experiment string
		At         []int
	}
	Table struct {
		Frame, Text string
		Reads       []struct {
			NowNs int64 `json:"now_ns"`
			Arm   string
			Pool  int
			Stamp postedStamp
		}
	}
	Slot struct {
		Owner                    int64
		Number                   uint32
		Stamps                   []postedStamp
		Metrics, Labels, Entries []string
		Values                   []float64
		BeganNs                  int64 `json:"began_ns"`
		EndedNs                  int64 `json:"ended_ns"`
		State                    string
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func readFixtures() (f fixtures) {
	return *must(&f, json.Unmarshal(must(os.ReadFile("../fixtures/protocol.json")), &f))
}

// postedFile is in memory, and has the fixtures' table.
func postedFile() *file {
	f, posted := &file{memory: new(layout)}, readFixtures().Table
	copy(f.memory.tables[1][:], append(must(hex.DecodeString(posted.Frame)), posted.Text...))
	f.store(tableNumber, 1)
	return f
}

func TestLayout(t *testing.T) {
	var l *layout
	want, at := readFixtures().Offsets, func(w word) uintptr { return 8 * uintptr(w) }
	for name, got := range map[string]uintptr{
		"trusted_until_ns": at(trustedUntilNs), "lead_ns": at(leadNs), "table_number": at(tableNumber),
		"slots": at(slotCount), "acknowledged": at(acknowledged), "late": at(late), "dropped": at(dropped),
		"state": at(clientState), "held_since_ns": at(heldSinceNs), "unkept": at(unkept), "claimed": at(claimed),
		"has_left":   at(hasLeft),
		"first_slot": unsafe.Offsetof(l.slots), "tables": unsafe.Offsetof(l.tables), "end": unsafe.Sizeof(*l),
	} {
		if got != want[name] {
			t.Errorf("%s is at %d, not %d", name, got, want[name])
		}
	}
}

func TestAsked(t *testing.T) {
	want, request := readFixtures().Asked, testNode(t).Peek()
	request.Arm(want.Experiment)
	for _, at := range want.At {
		if memory := request.variant.pin.file.memory; memory.asked[at-int(unsafe.Offsetof(memory.asked))] != 1 {
			t.Errorf("byte %d is not set", at)
		}
	}
}

func TestTable(t *testing.T) {
	f := postedFile()
	var posted table
	must(0, json.Unmarshal(f.table(1), &posted))
	for _, want := range readFixtures().Table.Reads {
		stamps, choices, _ := posted.at(want.NowNs)
		if !slices.Equal(stamps, []Stamp{Stamp(want.Stamp)}) || choices[0].Name != want.Arm ||
			choices[0].Settings.Int("pool", 0) != want.Pool {
			t.Errorf("got %v and %v, not %v", stamps, choices, want)
		}
	}
	if f.memory.tables[1][20]++; f.table(1) != nil {
		t.Error("a torn table was read")
	}
}

func TestSlot(t *testing.T) {
	want, f := readFixtures().Slot, postedFile()
	stamps, owner := []Stamp{Stamp(want.Stamps[0])}, want.Owner<<ownerShift
	f.store(slotCount, 1)
	s, definition := f.claim(owner), definitionEntry(want.Number, stamps, want.Metrics, want.Labels)
	row := []uint64{
		uint64(want.Number)<<32 | 4, math.Float64bits(want.Values[0]), math.Float64bits(want.Values[1]),
		uint64(rowTime(want.BeganNs, want.EndedNs)),
	}
	c := cursor{slot: s}
	f.write(&c, owner, definition, row, true)
	f.write(&c, owner, nil, noteEntry(want.EndedNs/1000, stamps, -3), false)
	got := binary.LittleEndian.AppendUint64(nil, uint64(s.state.Load()))
	for _, word := range s.words[:c.length] {
		got = binary.LittleEndian.AppendUint64(got, word)
	}
	if hex.EncodeToString(got) != want.State+strings.Join(want.Entries, "") {
		t.Errorf("the slot is %x", got)
	}
}

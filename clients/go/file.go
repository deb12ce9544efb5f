package switchback

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"unsafe"
)

const (
	magic      = "SWRELAY1"
	slotBytes  = 32 << 10
	askedBytes = 16 << 10
	slotWords  = slotBytes/8 - 1
	maxSlots   = 1024
	tableBytes = 8 << 20
	fileBytes  = int(unsafe.Sizeof(layout{}))

	stateOpen     = 1
	stateClosed   = 2
	stateLeaving  = 4
	stateStopping = 5

	slotBusy   = 1 << 12
	ownerShift = 16
)

// A word is the index of one in the file's header.
type word int

const (
	trustedUntilNs word = 1 + iota
	leadNs
	tableNumber
	slotCount
	acknowledged
	late
	dropped
	clientState
	heldSinceNs
	unkept
	hasLeft word = 13
	claimed word = 32
)

// layout is the file that the relay makes for one client. ../README.md defines it.
type layout struct {
	header [(slotBytes - askedBytes) / 8]atomic.Int64
	asked  [askedBytes]byte
	slots  [maxSlots]slot
	tables [2][tableBytes]byte
	_      [len(magic)]byte
}

type slot struct {
	state atomic.Int64
	words [slotWords]uint64
}

// A file stays mapped until nothing refers to it, since a request may be using it at any time.
//
// Only its methods touch the memory, each under [file.survive].
type file struct {
	memory   *layout
	name     string
	lock     *os.File
	answered Stats // As last read, since a truncation erases them. It needs the node's heldMu.
}

func lockWhole(file *os.File) error {
	return syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK})
}

func openFile(dir, name string) (_ *file, err error) {
	lock, err := os.OpenFile(filepath.Join(dir, name), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			lock.Close()
		}
	}()
	var start [len(magic)]byte
	lock.ReadAt(start[:], 0)
	if info, err := lock.Stat(); err != nil || info.Size() != int64(fileBytes) || string(start[:]) != magic {
		return nil, errors.New(lock.Name() + " is not a client's file")
	}
	if err := lockWhole(lock); err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(int(lock.Fd()), 0, fileBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	syscall.Madvise(memory, syscall.MADV_RANDOM) // Or else each fault would fill the holes around it.
	f := &file{memory: (*layout)(unsafe.Pointer(&memory[0])), name: name, lock: lock}
	runtime.SetFinalizer(f, func(*file) { syscall.Munmap(memory) })
	return f, nil
}

// survive turns all of a truncated file into private zeros, which say that there is no table and no slot. The
// method that deferred it returns zeros too. The relay then refuses the file, and gives another.
func (f *file) survive(didPanicOnFault bool) {
	debug.SetPanicOnFault(didPanicOnFault)
	if failure := recover(); failure != nil {
		if _, isFault := failure.(interface{ Addr() uintptr }); !isFault {
			panic(failure)
		}
		syscall.Syscall6(syscall.SYS_MMAP, uintptr(unsafe.Pointer(f.memory)), uintptr(fileBytes),
			syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_FIXED|syscall.MAP_PRIVATE|syscall.MAP_ANON, ^uintptr(0), 0)
	}
}

func (f *file) load(w word) int64 {
	defer f.survive(debug.SetPanicOnFault(true))
	return f.memory.header[w].Load()
}

func (f *file) store(w word, value int64) {
	defer f.survive(debug.SetPanicOnFault(true))
	f.memory.header[w].Store(value)
}

func (f *file) swap(w word, old, value int64) {
	defer f.survive(debug.SetPanicOnFault(true))
	f.memory.header[w].CompareAndSwap(old, value)
}

func (f *file) noteAsked(experiment string) {
	defer f.survive(debug.SetPanicOnFault(true))
	checksum := crc32.ChecksumIEEE([]byte(experiment))
	f.memory.asked[checksum%askedBytes], f.memory.asked[checksum>>16%askedBytes] = 1, 1
}

// posted gives the relay's time for the process's, and the number of the table that may be trusted then.
func (f *file) posted(ownNs int64) (relayNs, number int64, isTrusted bool) {
	defer f.survive(debug.SetPanicOnFault(true))
	header := &f.memory.header
	relayNs = ownNs + header[leadNs].Load()
	isTrusted = relayNs < header[trustedUntilNs].Load()
	return relayNs, header[tableNumber].Load(), isTrusted
}

func (f *file) answers() Stats {
	a := &f.answered
	a.Acknowledged = max(a.Acknowledged, f.load(acknowledged))
	a.Late, a.Dropped = max(a.Late, f.load(late)), max(a.Dropped, f.load(dropped))
	return *a
}

// table returns nil for one that is being overwritten.
func (f *file) table(number int64) []byte {
	defer f.survive(debug.SetPanicOnFault(true))
	framed := f.memory.tables[number&1][:]
	size := min(binary.LittleEndian.Uint32(framed), tableBytes-8)
	body := bytes.Clone(framed[8 : 8+size])
	if crc32.ChecksumIEEE(body) != binary.LittleEndian.Uint32(framed[4:]) {
		return nil
	}
	return body
}

// A cursor is where one writer is in a slot. The zero value has none yet.
type cursor struct {
	slot   *slot
	length int
	hash   uint64
}

func (c cursor) state(owner int64) int64 { return int64(c.hash>>33<<32) + owner + int64(c.length) }

func hashOn(hash, word uint64) uint64 {
	return (bits.RotateLeft64(hash, 32) ^ word) * 0x9E3779B97F4A7C15
}

func (c cursor) put(words []uint64) cursor {
	to := c.slot.words[c.length:][:len(words)]
	for i, each := range words {
		to[i], c.hash = each, hashOn(c.hash, each)
	}
	c.length += len(words)
	return c
}

// claim returns nil if no slot is free.
func (f *file) claim(owner int64) *slot {
	defer f.survive(debug.SetPanicOnFault(true))
	for i := range min(f.memory.header[slotCount].Load(), maxSlots) {
		if s := &f.memory.slots[i]; s.state.Load() == 0 && s.state.CompareAndSwap(0, owner) {
			f.memory.header[claimed].Add(1)
			return s
		}
	}
	return nil
}

// write adds both parts at the cursor, and moves it. It fails if the slot was sealed. If the second is a row,
// its time goes over to the relay's clock.
func (f *file) write(c *cursor, owner int64, first, second []uint64, isRow bool) bool {
	defer f.survive(debug.SetPanicOnFault(true))
	state := c.state(owner)
	if !c.slot.state.CompareAndSwap(state, state|slotBusy) {
		return false
	}
	last := [...]uint64{second[len(second)-1]}
	if isRow {
		last[0] += uint64(f.memory.header[leadNs].Load())
	}
	next := c.put(first).put(second[:len(second)-1]).put(last[:])
	if c.slot.state.CompareAndSwap(state|slotBusy, next.state(owner)) {
		*c = next
		return true
	}
	c.slot.state.Add(-slotBusy)
	return false
}

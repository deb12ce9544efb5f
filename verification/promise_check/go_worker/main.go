// This is worker.py in Go: an app that writes down each request in a mapped file, which outlives SIGKILL.
//
// With `starts`, it starts that many jobs a second instead. Each is this program, with its index.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"switchback"
)

// These and the two layouts are plan.py's.
const idsPerNode, rowsPerStart = 1 << 24, 4

// maxRunning keeps jobs that wait for a relay from using up the machine's process ids.
const maxRunning = 400

var names = [...]string{"patient", "hasty", "halted"}

var arms = []string{"control", "treatment", "alpha", "beta", "gamma"}

type stamp struct{ handed, version, block, arm, status, setting, applied, foreign float64 }

type row struct {
	id, value, asked, begun, finished, returned float64
	stamps                                      [len(names)]stamp
}

type job struct{ started, connected, ended, isKilled, isAcknowledged float64 }

var spec struct {
	Folder, Cluster      string
	Number, Rate, Starts int
	Seed                 int64
	From, Until          float64
	Applies, Unaware     bool
}

var applied [len(names)]atomic.Int32

func now() float64 { return float64(time.Now().UnixMicro()) }

func sleepUntil(us float64) { time.Sleep(time.Duration(us-now()) * time.Microsecond) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func note(kind string, fields map[string]any) {
	fields["kind"], fields["at"] = kind, int64(now())
	diary := must(os.OpenFile(filepath.Join(spec.Folder, "diary.jsonl"), os.O_WRONLY|os.O_APPEND, 0))
	defer diary.Close()
	must(diary.Write(append(must(json.Marshal(fields)), '\n')))
}

func mapped[T any](kind string, perSecond int) []T {
	count := perSecond * int((spec.Until-spec.From)/1e6+2)
	size := count * int(unsafe.Sizeof(*new(T)))
	file := must(os.OpenFile(fmt.Sprintf("%s/%s-%d", spec.Folder, kind, spec.Number), os.O_RDWR|os.O_CREATE, 0o644))
	defer file.Close()
	if must(file.Stat()).Size() == 0 {
		must(0, file.Truncate(int64(size)))
	}
	memory := must(syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
	syscall.Madvise(memory, syscall.MADV_RANDOM)
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), count)
}

func within(patience time.Duration, call func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return call(ctx) == nil
}

func armNumber(arm string) int32 { return int32(slices.Index(arms, arm)) }

func apply(experiment, arm string, _ switchback.Settings) error {
	time.Sleep(time.Duration(rand.Intn(100)) * time.Millisecond)
	if rand.Float64() < 0.1 {
		return errors.New("the app did not take the setting")
	}
	applied[slices.Index(names[:], experiment)].Store(armNumber(arm))
	return nil
}

func serveOne(node *switchback.Node, rows []row, index int, random *rand.Rand) {
	r := row{id: float64(spec.Number*idsPerNode + index), value: random.Float64()*1010 - 10, asked: now()}
	before := [...]int32{applied[0].Load(), applied[1].Load(), applied[2].Load()}
	request := node.Begin()
	r.begun = now()
	for i, name := range names {
		s := &r.stamps[i]
		*s = stamp{float64(armNumber(request.Arm(name))), -1, -1, -1, -1, request.Settings(name).Float(name, -1), -1, 0}
		if spec.Applies && before[i] == applied[i].Load() && now()-r.asked < 1000 {
			s.applied = float64(before[i])
		}
		for _, each := range request.Stamps() {
			if each.Experiment == name {
				s.version, s.block = float64(each.Version), float64(each.Block)
				s.arm, s.status = float64(each.Arm), float64(each.Status)
			}
		}
	}
	id := r.id
	r.id, r.finished = 0, now()
	rows[index] = r
	rows[index].id = id
	request.Record(switchback.Metric("id", id), switchback.Metric("value", r.value))
	rows[index].returned = now()
}

func serve() {
	options := &switchback.Options{Name: strconv.Itoa(spec.Number)}
	if spec.Applies {
		options.OnFlip = apply
	}
	rows, random := mapped[row]("rows", spec.Rate), rand.New(rand.NewSource(spec.Seed))
	stopping, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	isDue := func() bool { return now() < spec.Until && stopping.Err() == nil }
	node := must(switchback.Connect(spec.Cluster, options))
	var count atomic.Int64
	flush := func(patience time.Duration) {
		before, since := count.Load(), now()
		ok, s := within(patience, node.Flush), node.Stats()
		note("flush", map[string]any{
			"node": spec.Number, "ok": ok, "before": before, "since": since,
			"recorded": s.Recorded, "acknowledged": s.Acknowledged, "late": s.Late, "dropped": s.Dropped,
		})
	}
	flushed := make(chan struct{})
	go func() {
		for ; isDue(); time.Sleep(1500 * time.Millisecond) {
			flush(3 * time.Second)
		}
		close(flushed)
	}()
	for sleepUntil(spec.From); isDue(); time.Sleep(5 * time.Millisecond) {
		for range spec.Rate / 200 {
			serveOne(node, rows, int(count.Load()), random)
			count.Add(1)
		}
	}
	<-flushed
	flush(45 * time.Second)
	if ok := within(45*time.Second, node.Finish); !spec.Unaware {
		note("closed", map[string]any{"node": spec.Number, "ok": ok})
	}
}

// doJob ends by SIGKILL one time in a hundred, and waits out a fault in Close one time in twenty.
func doJob(index int) {
	rows, outcome := mapped[row]("rows", spec.Starts*rowsPerStart), &mapped[job]("jobs", spec.Starts)[index]
	random := rand.New(rand.NewSource(spec.Seed<<24 + int64(index)))
	outcome.started = now()
	node := must(switchback.Connect(spec.Cluster, &switchback.Options{Name: fmt.Sprintf("%d.%d", spec.Number, index)}))
	outcome.connected = now()
	for i := range rowsPerStart {
		serveOne(node, rows, index*rowsPerStart+i, random)
	}
	luck, patience := random.Float64(), 300*time.Millisecond
	if luck < 0.01 {
		outcome.ended, outcome.isKilled = now(), 1
		syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
	if luck > 0.95 {
		patience = 45 * time.Second
	}
	if within(patience, node.Finish) {
		outcome.isAcknowledged = 1
	}
}

func startJobs() {
	mapped[row]("rows", spec.Starts*rowsPerStart)
	outcomes := mapped[job]("jobs", spec.Starts)
	running := make(chan struct{}, maxRunning)
	for index := 0; now() < spec.Until; index++ {
		sleepUntil(spec.From + float64(index)*1e6/float64(spec.Starts))
		running <- struct{}{}
		go func() {
			defer func() { <-running }()
			command := exec.Command(os.Args[0], os.Args[1], strconv.Itoa(index))
			command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
			if err := command.Run(); err != nil && outcomes[index].isKilled == 0 {
				note("error", map[string]any{"text": fmt.Sprintf("a job of node %d failed: %v", spec.Number, err)})
			}
			outcomes[index].ended = now()
		}()
	}
	for range maxRunning {
		running <- struct{}{}
	}
}

func main() {
	must(0, json.Unmarshal([]byte(os.Args[1]), &spec))
	if len(os.Args) > 2 {
		doJob(must(strconv.Atoi(os.Args[2])))
		return
	}
	born := map[string]any{"stream": ""}
	must(0, json.Unmarshal([]byte(os.Args[1]), &born))
	if note("born", born); spec.Starts > 0 {
		startJobs()
	} else {
		serve()
	}
}

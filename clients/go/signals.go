//go:build amd64 || arm64

package switchback

import (
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// signal.Notify would keep a signal from ending an app that does not handle it. So a few instructions note each
// polite signal on its way to the runtime's handler, which then does all that it would have done.

var (
	hasHadSignal uint32
	handlers     [syscall.SIGTERM + 1]uintptr // By signal, the one that noteSignal jumps to.
)

func noteSignal()
func noteSignalAddress() uintptr

func wasAskedToStop() bool { return atomic.LoadUint32(&hasHadSignal) != 0 }

var watchSignals = sync.OnceFunc(func() {
	const ignore, maskBytes = 1, 8
	for _, number := range []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM} {
		var action struct{ handler, flags, restorer, mask uintptr }
		syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(number), 0, uintptr(unsafe.Pointer(&action)), maskBytes, 0, 0)
		if action.handler > ignore {
			handlers[number], action.handler = action.handler, noteSignalAddress()
			syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(&action)), 0, maskBytes, 0, 0)
		}
	}
})

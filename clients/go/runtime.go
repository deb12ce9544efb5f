package switchback

import _ "unsafe" // For linkname.

// The runtime keeps these open to other packages: see go.dev/issue/67401. journal/relay.md has what they gain.

// monotonicNs reads CLOCK_MONOTONIC.
//
//go:linkname monotonicNs runtime.nanotime
func monotonicNs() int64

//go:linkname procPin runtime.procPin
func procPin() int

//go:linkname procUnpin runtime.procUnpin
func procUnpin()

// processor numbers the one that runs this goroutine, from 0 to GOMAXPROCS.
func processor() int {
	number := procPin()
	procUnpin()
	return number
}

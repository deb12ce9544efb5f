//go:build !(amd64 || arm64)

package switchback

// On this processor no signal is seen, so only Finish ends a process in order.

func wasAskedToStop() bool { return false }

func watchSignals() {}

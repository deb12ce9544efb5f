package switchback

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
)

func newKey() string {
	var key [16]byte
	rand.Read(key[:])
	return hex.EncodeToString(key[:])
}

// leaveHello tells the next relay of this process, even if that has ended by then.
func (s *session) leaveHello() {
	path := filepath.Join(s.node.options.Relay, "waiting", s.key)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return // No relay has ever run here, or the disk is full.
	}
	s.leftHello = file
	lockWhole(file)
	file.Chmod(0o644) // Whatever the umask.
	json.NewEncoder(file).Encode(s.hello())
}

// stopWaiting leaves the hello behind only if there is a loss to name.
func (s *session) stopWaiting(hasLoss bool) {
	if s.leftHello != nil {
		if !hasLoss {
			os.Remove(s.leftHello.Name())
		}
		s.leftHello.Close()
		s.leftHello = nil
	}
}

package switchback

import (
	"encoding/json"
	"net"
	"path/filepath"
	"time"
)

const (
	protocol     = 1
	writeTimeout = time.Second
)

// A message is any line from the relay.
type message struct {
	Type       string
	File       string
	NowNs      int64 `json:"now_ns"`
	Message    string
	ID         int64
	Experiment string
	Arm        string
	Settings   Settings
	Control    Settings
}

type fields map[string]any

type connection struct {
	socket    net.Conn
	messages  chan message // Closed when the connection ends.
	closed    chan struct{}
	dialledNs int64
}

func dial(dir string) (*connection, error) {
	dialledNs := monotonicNs()
	socket, err := net.Dial("unix", filepath.Join(dir, "socket"))
	if err != nil {
		return nil, err
	}
	c := &connection{socket, make(chan message), make(chan struct{}), dialledNs}
	go c.read()
	return c, nil
}

func (c *connection) read() {
	defer close(c.messages)
	json.Unmarshal([]byte("{}"), new(message)) // As with the first table.
	for decoder := json.NewDecoder(c.socket); ; {
		var m message
		if decoder.Decode(&m) != nil {
			return
		}
		select {
		case c.messages <- m:
		case <-c.closed:
			return
		}
	}
}

// send leaves it to the reader to tell of a failure.
func (c *connection) send(kind string, line fields) {
	line["type"] = kind
	c.socket.SetWriteDeadline(time.Now().Add(writeTimeout))
	if json.NewEncoder(c.socket).Encode(line) != nil {
		c.socket.Close()
	}
}

func (c *connection) close() {
	close(c.closed)
	c.socket.Close()
}

package client

import (
	"bytes"
	"io"
	"sync"
)

const maxAheadBytes = 256 << 10

// readAhead lets one core receive and decrypt a stream while another decodes it. The reader
// takes all that has arrived at once, so the two seldom wake each other.
type readAhead struct {
	taken bytes.Buffer

	mu      sync.Mutex
	changed sync.Cond
	arrived bytes.Buffer
	err     error
}

// newReadAhead returns a function to call at the end, which waits for any Read of the source to return.
func newReadAhead(source io.Reader) (r *readAhead, stop func()) {
	r = new(readAhead)
	r.changed.L = &r.mu
	var receiving sync.WaitGroup
	receiving.Go(func() {
		piece := make([]byte, 16<<10)
		for more := true; more; {
			n, err := source.Read(piece)
			more = r.add(piece[:n], err)
		}
	})
	return r, func() {
		r.add(nil, io.ErrClosedPipe)
		receiving.Wait()
	}
}

// add waits for room, and reports whether the stream goes on.
func (r *readAhead) add(piece []byte, err error) (more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.arrived.Write(piece); r.err == nil {
		r.err = err
	}
	r.changed.Broadcast()
	for r.arrived.Len() >= maxAheadBytes && r.err == nil {
		r.changed.Wait()
	}
	return r.err == nil
}

func (r *readAhead) Read(p []byte) (int, error) {
	if r.taken.Len() == 0 {
		if err := r.take(); err != nil {
			return 0, err
		}
	}
	return r.taken.Read(p)
}

func (r *readAhead) take() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.arrived.Len() == 0 {
		if r.err != nil {
			return r.err
		}
		r.changed.Wait()
	}
	r.taken.Reset()
	r.taken, r.arrived = r.arrived, r.taken
	r.changed.Broadcast()
	return nil
}

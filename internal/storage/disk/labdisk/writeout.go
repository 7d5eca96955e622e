package labdisk

import "time"

// writeOut is bytes that wait in the device's queue. They cost what they would in a sync,
// and a request besides. The device serves them, as of their arrival, once somebody waits for them.
type writeOut struct {
	offset int64
	request
}

func (f *file) WriteOut(offset, bytes int64) error {
	d, s := f.disk, f.state
	if !d.device.condition.Load().slowed() {
		return f.File.WriteOut(offset, bytes)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	s.uncharged = max(s.uncharged-bytes, 0)
	s.writeOuts = append(s.writeOuts, writeOut{offset, request{written: bytes, writeOuts: 1, arrival: time.Now()}})
	return nil
}

func (f *file) AwaitWriteOut(offset, bytes int64) error {
	f.awaitWriteOuts(offset + bytes)
	return f.File.AwaitWriteOut(offset, bytes)
}

func (f *file) awaitWriteOuts(end int64) {
	d, s := f.disk, f.state
	for {
		d.mu.Lock()
		if len(s.writeOuts) == 0 || s.writeOuts[0].offset >= end {
			d.mu.Unlock()
			return
		}
		next := s.writeOuts[0]
		s.writeOuts = s.writeOuts[1:]
		d.mu.Unlock()
		d.device.serve(next.request)
	}
}

package grpcapi

import "google.golang.org/grpc/mem"

// frameBytes is about what keeping track of one frame of data takes, with the room that its lists grow into.
const frameBytes = 128

// bufferFor is the size of the buffer into which the transport reads a frame.
func bufferFor(length int) int {
	switch {
	case mem.IsBelowBufferPoolingThreshold(length):
		return length
	case length <= 4<<10:
		return 4 << 10
	}
	return 16 << 10 // it takes no longer frame
}

// frames is what a stream's frames cost beyond their data. The transport keeps each in
// a buffer of its own, until the handler has taken the last message that has a part in it.
type frames struct {
	kept []keptFrame
	// overhead is the sum over kept. received and taken count the stream's data.
	overhead, received, taken int
}

type keptFrame struct{ end, overhead int }

// keep notes a frame of some length, padding included, and returns its overhead.
// One that holds only more of a message that has begun is freed with the frame before it.
func (f *frames) keep(length, data int, continues bool) (overhead int) {
	overhead = frameBytes + max(bufferFor(length)-data, 0)
	f.overhead, f.received = f.overhead+overhead, f.received+data
	if last := len(f.kept) - 1; continues && last >= 0 {
		f.kept[last] = keptFrame{f.received, f.kept[last].overhead + overhead}
	} else {
		f.kept = append(f.kept, keptFrame{f.received, overhead})
	}
	return overhead
}

// free notes that some data has been taken, and returns the overhead that this ends.
func (f *frames) free(data int) (overhead int) {
	for f.taken += data; len(f.kept) > 0 && f.kept[0].end <= f.taken; f.kept = f.kept[1:] {
		overhead += f.kept[0].overhead
	}
	if f.overhead -= overhead; len(f.kept) == 0 {
		f.kept = nil // or the array of a burst would stay, uncharged
	}
	return overhead
}

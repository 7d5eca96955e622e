package grpcapi

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/mem"
)

func TestAFrameIsChargedWhatTheTransportKeepsForIt(t *testing.T) {
	// measured is what the transport was seen to spend on each frame of one byte.
	const measured = 48
	for _, c := range []struct{ data, padding, kept int }{
		{1, 0, measured}, {1, 255, 257}, {1025, 0, 4 << 10}, {900, 255, 4 << 10}, {4097, 0, 16 << 10}, {16 << 10, 0, 16 << 10},
	} {
		wire := bytes.NewBufferString(http2.ClientPreface)
		framer, m, frames := http2.NewFramer(wire, nil), newMeter(), 0
		check(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndHeaders: true}))
		message := prefixed(10*c.data - prefixBytes)
		for data := range slices.Chunk(slices.Concat(message, message), c.data) {
			check(t, framer.WriteDataPadded(1, false, data, append([]byte(nil), make([]byte, c.padding)...)))
			frames++
		}
		m.observe(wire.Bytes())
		for ; frames > 0; frames -= 10 {
			if held := m.held - streamBytes; held < frames*c.kept || held > frames*(c.kept+frameBytes) {
				t.Errorf("%d frames of %+v are charged %d bytes", frames, c, held)
			}
			m.take(m.open[1], len(message))
		}
		if m.held != streamBytes {
			t.Errorf("frames of %+v left %d bytes charged", c, m.held-streamBytes)
		}
	}
}

func TestBufferSizesAreThoseOfTheTransportsPool(t *testing.T) {
	for length := 1; length <= 16<<10; length++ {
		want := length
		if !mem.IsBelowBufferPoolingThreshold(length) {
			buffer := mem.DefaultBufferPool().Get(length)
			want = cap(*buffer)
			mem.DefaultBufferPool().Put(buffer)
		}
		if got := bufferFor(length); got != want {
			t.Fatalf("a frame of %d bytes gets a buffer of %d, and is charged %d", length, want, got)
		}
	}
}

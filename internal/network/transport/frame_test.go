package transport

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/weirlog/weir/internal/network/wire"
)

// FuzzFrameReader checks that any stream is read within the limit, and that
// messages survive both the reuse of the buffer and a second trip.
func FuzzFrameReader(f *testing.F) {
	two := must(appendFrame(must(appendFrame(nil, numbered(1, 40))), numbered(2, 0)))
	f.Add(two)
	f.Add(two[:len(two)-1])
	f.Add([]byte{0, 0, 0, 0})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := frameReader{from: bytes.NewReader(stream)}
		var messages []message
		var again []byte
		for m := new(wrapperspb.BytesValue); reader.read(m) == nil; m = new(wrapperspb.BytesValue) {
			messages = append(messages, m)
			again = must(appendFrame(again, m))
		}
		if len(reader.body) > maxMessageBytes {
			t.Fatalf("the buffer grew to %d bytes", len(reader.body))
		}
		reader = frameReader{from: bytes.NewReader(again)}
		for _, want := range messages {
			got := new(wrapperspb.BytesValue)
			if err := reader.read(got); err != nil || !proto.Equal(got, want) {
				t.Fatalf("got %v, %v; want %v", got, err, want)
			}
		}
	})
}

func FuzzHello(f *testing.F) {
	var valid bytes.Buffer
	if err := writeHello(&valid, hello{Lane: wire.Bulk, Accepted: true, Attempt: 1, Stamp: stamp{2, 3}}); err != nil {
		f.Fatal(err)
	}
	f.Add(valid.Bytes())
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		h, err := readHello(bytes.NewReader(stream))
		if err == nil && (h.Lane >= wire.Lanes || !bytes.HasPrefix(stream, []byte("weir\x00\x01"))) {
			t.Fatalf("accepted %q as %+v", stream, h)
		}
	})
}

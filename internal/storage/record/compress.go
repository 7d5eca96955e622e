package record

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The compressed payloads of a batch are one Zstandard frame (RFC 8878), with no
// dictionary, so an entry can be read without any other. It has no checksum: the
// log store's covers it.
const (
	// Compression must save one part in leastSaving, to be worth its cost to readers.
	leastSaving = 32
	// Fewer bytes than this seldom win back the frame's header and tables.
	leastCompressibleBytes = 128
)

// Effort is how hard to try to compress. Readers need not know it.
type Effort uint8

const (
	// Quick compresses some 250 MB of text a second.
	Quick Effort = iota
	// Thorough takes four times as long, and leaves 5% less.
	Thorough
)

var encoders = [...]*encoderPool{Quick: {level: zstd.SpeedFastest}, Thorough: {level: zstd.SpeedBetterCompression}}

// encoderPool keeps as many encoders as have been in use at once. Each holds
// megabytes, and a sync.Pool would keep one for each core that a worker has lately
// run on, and make them anew after collections.
type encoderPool struct {
	level zstd.EncoderLevel
	mu    sync.Mutex
	idle  []*zstd.Encoder
}

func (p *encoderPool) get() *zstd.Encoder {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		encoder := p.idle[last]
		p.idle = p.idle[:last]
		return encoder
	}
	return must(zstd.NewWriter(nil,
		zstd.WithEncoderLevel(p.level), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(MaxBatchBytes),
		zstd.WithEncoderCRC(false), zstd.WithSingleSegment(true),
		zstd.WithAllLitEntropyCompression(true), // base64 and hex repeat nothing, and still shrink
	))
}

func (p *encoderPool) put(encoder *zstd.Encoder) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, encoder)
}

// compressor is scratch space. The zero value is ready.
type compressor struct{ frame, check []byte }

// compress returns a frame that is valid until the next call, if that pays.
func (c *compressor) compress(payloads []byte, effort Effort) (frame []byte, pays bool) {
	if len(payloads) < leastCompressibleBytes {
		return nil, false
	}
	encoder := encoders[effort].get()
	c.frame = encoder.EncodeAll(payloads, c.frame[:0])
	encoders[effort].put(encoder)
	if len(c.frame) > len(payloads)-len(payloads)/leastSaving {
		return nil, false
	}
	// Every copy in the cluster will be these bytes, and no validator decompresses
	// them before the writes are acknowledged. So the encoder is not taken on trust.
	var err error
	c.check, err = decompress(c.check, c.frame, len(payloads))
	return c.frame, err == nil && bytes.Equal(c.check, payloads)
}

var decoders = sync.Pool{New: func() any {
	return must(zstd.NewReader(nil,
		zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxBatchBytes), zstd.WithDecodeAllCapLimit(true)))
}}

// must is for constant options, which only a bug can make invalid.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// decompress returns exactly size bytes, in buffer if they fit there.
func decompress(buffer, frame []byte, size int) ([]byte, error) {
	const slack = 16 // lets the decoder copy whole words up to the end
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	payloads, err := decoder.DecodeAll(frame, slices.Grow(buffer[:0], size+slack))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if len(payloads) != size {
		return nil, ErrMalformed
	}
	return payloads, nil
}

// compressedPayloads is decompressed once, when a reader first needs it.
type compressedPayloads struct {
	frame []byte
	size  int

	once     sync.Once
	payloads []byte
	err      error
}

func (c *compressedPayloads) get() ([]byte, error) {
	c.once.Do(func() { c.payloads, c.err = decompress(nil, c.frame, c.size) })
	return c.payloads, c.err
}

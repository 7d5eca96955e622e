package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// The compressed payloads of a batch are one Zstandard frame (RFC 8878), with no
// dictionary, so an entry can be read without any other. It has no checksum: the
// log store's covers it. If the payloads were split first, the size of what
// the frame holds comes before it, as a uvarint.
const (
	// Compression must save one part in leastSaving, to be worth its cost to readers,
	// and splitting must save as much again.
	leastSaving = 32
	// Fewer bytes than this seldom win back the frame's header and tables.
	leastCompressibleBytes = 128
	// A harder search for repeats seldom saves one part in mostSearchSaving.
	mostSearchSaving = 7
	// The quick way seldom beats its figure for the first sampleBytes by one part in clearSaving.
	sampleBytes, clearSaving = 16 << 10, 4
)

// Effort is how hard to try to compress. Readers need not know it.
type Effort uint8

const (
	// Quick compresses some 170 MB of text a second.
	Quick Effort = iota
	// Brisk is Thorough for payloads that share an outline, which takes half as long again, and Quick for the rest.
	Brisk
	// Thorough takes three times as long over payloads that compress at all,
	// and leaves about 30% less of those that have fields.
	Thorough
)

// EffortFor is the most that would be hardly felt in a commit's delay, if so many other batches that are being packed got it too.
// When commits are slow, the disks or the links are what holds the log back.
func EffortFor(recordBytes, others int, commitDelay time.Duration) Effort {
	const leastBytes, partOfDelay = 4 << 10, 12
	// These are the times beyond Quick's.
	const thoroughPerByte, briskPerByte = 12 * time.Nanosecond, 3 * time.Nanosecond
	switch bytes := time.Duration(recordBytes * (1 + others)); {
	case recordBytes < leastBytes || bytes*briskPerByte > commitDelay/partOfDelay:
		return Quick
	case bytes*thoroughPerByte > commitDelay/partOfDelay:
		return Brisk
	}
	return Thorough
}

var fastEncoders, harderEncoders = &encoderPool{level: zstd.SpeedFastest}, &encoderPool{level: zstd.SpeedBetterCompression}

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
		zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false), zstd.WithSingleSegment(true),
		zstd.WithAllLitEntropyCompression(true), // base64 and hex repeat nothing, and still shrink
	))
}

func (p *encoderPool) put(encoder *zstd.Encoder) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, encoder)
}

func (p *encoderPool) encode(buffer, data []byte) []byte {
	encoder := p.get()
	defer p.put(encoder)
	return encoder.EncodeAll(data, buffer[:0])
}

// compressor is scratch space. The zero value is ready.
type compressor struct {
	splitter            splitter
	fast, harder, check []byte
	split               bytes.Buffer
}

// compress returns the form in which to store the payloads, which is valid until the next call, and its flags.
func (c *compressor) compress(level Level, payloads []byte, lengths []uint64, effort Effort) (stored []byte, flags byte) {
	if len(payloads) < leastCompressibleBytes {
		return payloads, 0
	}
	if stored, flags = c.smallest(level, payloads, lengths, effort); flags == 0 {
		return payloads, 0
	}
	// Every copy in the cluster will be these bytes, and no validator decompresses
	// them before the writes are acknowledged. So the encoder is not taken on trust.
	var err error
	if c.check, err = expand(c.check, stored, flags, len(payloads)); err != nil || !bytes.Equal(c.check, payloads) {
		return payloads, 0
	}
	return stored, flags
}

// smallest tries the forms that are worth the effort.
func (c *compressor) smallest(level Level, payloads []byte, lengths []uint64, effort Effort) (stored []byte, flags byte) {
	maySplit, isSplit := effort == Thorough && level >= Level3, false
	if effort > Quick && level >= Level3 && len(lengths) >= leastRegular && isLargelyOutline(payloads[:lengths[0]]) &&
		(maySplit || c.splitter.beginsRegular(payloads, lengths)) {
		if maySplit, isSplit = false, c.compressSplit(payloads, lengths); isSplit && c.splitter.wasRegular(len(payloads), len(lengths)) {
			return c.split.Bytes(), flagCompressed | flagSplit
		}
	}
	if (maySplit || isSplit) && len(payloads) > 2*sampleBytes {
		// A sample shows well enough what the quick way would leave, when splitting is far ahead of it.
		c.fast = fastEncoders.encode(c.fast, payloads[:sampleBytes])
		if quick := len(c.fast) * len(payloads) / sampleBytes; saves(quick, len(payloads), leastSaving) {
			if maySplit, isSplit = false, isSplit || c.compressSplit(payloads, lengths); isSplit && saves(c.split.Len(), quick, clearSaving) {
				return c.split.Bytes(), flagCompressed | flagSplit
			}
		}
	}
	// This passes over noise at little cost, and sets the size for the rest to beat.
	if c.fast = fastEncoders.encode(c.fast, payloads); !saves(len(c.fast), len(payloads), leastSaving) {
		return payloads, 0
	}
	stored = c.fast
	isSplit = (isSplit || maySplit && c.compressSplit(payloads, lengths)) && saves(c.split.Len(), len(c.fast), leastSaving)
	if effort == Thorough && (!isSplit || !saves(c.split.Len(), len(stored), mostSearchSaving)) {
		if c.harder = harderEncoders.encode(c.harder, payloads); len(c.harder) < len(stored) {
			stored = c.harder
		}
	}
	if isSplit && c.split.Len() < len(stored) {
		return c.split.Bytes(), flagCompressed | flagSplit
	}
	return stored, flagCompressed
}

func saves(after, before, onePartIn int) bool { return after < before-before/onePartIn }

// compressSplit fills c.split with the size of the split payloads, and their frame.
func (c *compressor) compressSplit(payloads []byte, lengths []uint64) (ok bool) {
	split, partEnds := c.splitter.run(payloads, lengths)
	if len(split) > maxSplitBytes(len(payloads)) {
		return false
	}
	c.split.Reset()
	c.split.Write(binary.AppendUvarint(c.split.AvailableBuffer(), uint64(len(split))))
	encoder := fastEncoders.get() // the repeats are out already, so a harder search gains nothing
	defer fastEncoders.put(encoder)
	encoder.ResetContentSize(&c.split, int64(len(split)))
	start := 0
	for _, end := range blockEnds(split, partEnds) {
		if _, err := encoder.Write(split[start:end]); err != nil || end < len(split) && encoder.Flush() != nil {
			return false
		}
		start = end
	}
	return encoder.Close() == nil
}

func maxSplitBytes(payloadBytes int) int { return min(2*payloadBytes, MaxBatchBytes) }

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

// expand undoes compress. It returns exactly size bytes, in buffer if they fit there.
func expand(buffer, stored []byte, flags byte, size int) (payloads []byte, err error) {
	if flags&flagSplit == 0 {
		return decompress(buffer, stored, size)
	}
	in := reader{rest: stored}
	splitBytes := in.number()
	if splitBytes > maxSplitBytes(size) {
		return nil, ErrMalformed
	}
	split := splits.Get().(*[]byte)
	defer splits.Put(split)
	if *split, err = decompress(*split, in.rest, splitBytes); err != nil {
		return nil, err
	}
	if payloads, err = Join(slices.Grow(buffer[:0], size), *split); err == nil && len(payloads) != size {
		return nil, ErrMalformed
	}
	return payloads, err
}

var splits = sync.Pool{New: func() any { return new([]byte) }}

// compressedPayloads is decompressed once, when a reader first needs it.
type compressedPayloads struct {
	data  []byte
	flags byte
	size  int

	once     sync.Once
	payloads []byte
	err      error
}

func (c *compressedPayloads) get() ([]byte, error) {
	c.once.Do(func() { c.payloads, c.err = expand(nil, c.data, c.flags, c.size) })
	return c.payloads, c.err
}

// Package refindex says which of the outbox's chunks may hold a reference, mostly with no read.
// An index is made from the chunks, so damage to it costs only time.
package refindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/outbox/internal/mirror"
)

// An index is a hash table whose buckets are, in little-endian words of 4 bytes:
//
//	count | 126 entries | CRC-32C
//
// An entry is 22 bits of the hash, and 10 that count from the span's first chunk.
const (
	bucketBytes   = 512
	bucketEntries = 126
	// meanEntries makes one bucket in 10^11 overflow. Such a bucket names every chunk.
	meanEntries = 64
	chunkBits   = 10
	chunkMask   = 1<<chunkBits - 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Span is a run of chunks.
type Span struct{ First, Count uint32 }

// End is the chunk after the last.
func (s Span) End() uint32 { return s.First + s.Count }

// Name is that of the span's file.
func (s Span) Name() string { return fmt.Sprintf("%08d-%08d.index", s.First, s.Count) }

// Plan covers all but the last few of so many chunks. Each chunk is indexed four times
// at most, in ever larger spans, which keeps both the lookups and the rebuilding cheap.
func Plan(chunks uint32) (spans []Span) {
	var next uint32
	for _, count := range []uint32{1 << chunkBits, 256, 64, 16} {
		for ; chunks-next >= count; next += count {
			spans = append(spans, Span{next, count})
		}
	}
	return spans
}

// Index is one span's. It is for one goroutine at a time.
type Index struct {
	Span
	folder  disk.FS
	buckets uint64
	salt    uint32
	file    disk.File
	damaged bool
	bucket  [bucketBytes]byte
	// sketches has one for each bucket, once the first has been seen.
	sketches []sketch
}

// New returns an index for chunks of so many rows, which must then be opened or built.
func New(folder disk.FS, span Span, chunkRows int, salt uint32) *Index {
	return &Index{
		Span: span, folder: folder, buckets: uint64(span.Count)*uint64(chunkRows)/meanEntries + 1,
		salt: crc32.Update(salt, castagnoli, []byte(span.Name())),
	}
}

// Open takes a missing file for a damaged one.
func (x *Index) Open() (err error) {
	if x.file, err = x.folder.Open(x.Name()); errors.Is(err, fs.ErrNotExist) {
		x.damaged, err = true, nil
	}
	return err
}

// Build writes and syncs the file, from the references that fill adds.
func (x *Index) Build(fill func(add func(hash uint64, chunk uint32)) error) error {
	table := make([]byte, x.buckets*bucketBytes)
	err := fill(func(hash uint64, chunk uint32) {
		bucket := table[x.bucketOf(hash)*bucketBytes:]
		count := binary.LittleEndian.Uint32(bucket)
		if binary.LittleEndian.PutUint32(bucket, count+1); count < bucketEntries {
			binary.LittleEndian.PutUint32(bucket[4+4*count:], uint32(hash)&^chunkMask|(chunk-x.First))
		}
	})
	if err != nil {
		return err
	}
	for i := range x.buckets {
		bucket := table[i*bucketBytes:]
		binary.LittleEndian.PutUint32(bucket[bucketBytes-4:], x.checksum(i, bucket))
		x.note(i, bucket)
	}
	if err := mirror.WriteOne(x.folder, x.Name(), table); err != nil {
		return err
	}
	return x.Open()
}

func (x *Index) bucketOf(hash uint64) uint64 { return (hash >> 32) * x.buckets >> 32 }

func (x *Index) checksum(number uint64, bucket []byte) uint32 {
	return crc32.Update(x.salt+uint32(number), castagnoli, bucket[:bucketBytes-4])
}

// Damaged reports that the index should be built again.
func (x *Index) Damaged() bool { return x.damaged }

// Chunks returns those that may hold a reference. Where the index cannot tell, that is all of them.
func (x *Index) Chunks(hash uint64) (chunks []uint32, err error) {
	number, bucket, intact := x.bucketOf(hash), x.bucket[:], false
	if x.sketches != nil && x.sketches[number].lacks(uint32(hash)) {
		return nil, nil
	}
	if x.file != nil {
		if _, err := mirror.ReadAt(x.folder, x.file, bucket, int64(number)*bucketBytes); err != nil {
			return nil, err
		}
		intact = binary.LittleEndian.Uint32(bucket[bucketBytes-4:]) == x.checksum(number, bucket)
	}
	count := binary.LittleEndian.Uint32(bucket)
	if x.damaged = x.damaged || !intact; !intact || count > bucketEntries {
		for chunk := range x.Count {
			chunks = append(chunks, x.First+chunk)
		}
		return chunks, nil
	}
	x.note(number, bucket)
	for i := range count {
		if entry := binary.LittleEndian.Uint32(bucket[4+4*i:]); (entry^uint32(hash))&^chunkMask == 0 {
			chunks = append(chunks, x.First+entry&chunkMask)
		}
	}
	return chunks, nil
}

// Close releases the file.
func (x *Index) Close() error {
	if x.file == nil {
		return nil
	}
	return x.file.Close()
}

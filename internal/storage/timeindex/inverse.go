package timeindex

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"slices"

	"github.com/weirlog/weir/internal/storage/disk"
)

const (
	// inverseSuffix follows the name of the part's own file, so that Prune takes both.
	inverseSuffix  = ".gateways"
	inverseVersion = 1
	// A bucket has about bucketPairs pairs of a gateway and a block, which one small read brings.
	bucketPairs     = 128
	mostBucketBytes = 8 << 20
)

var (
	errBadInverse = errors.New("a file of gateways is damaged")
	castagnoli    = crc32.MakeTable(crc32.Castagnoli)
)

// inverse heads the file that says which blocks of a whole part each gateway wrote in, as docs/format-times.md describes.
// That is read one bucket at a time, so each has a checksum of its own.
type inverse struct {
	Version, Block uint32
	// FirstBlock is the first that it covers. The log had been trimmed into any before.
	FirstBlock, Buckets uint32
	Part, Seal          uint64
}

const inverseBytes = 32

func inverseName(number uint64) string { return fileName(number) + inverseSuffix }

// sum ties a bucket to its place and its header, which therefore needs no checksum.
func (v *inverse) sum(bucket uint32, pairs []byte) uint32 {
	head, _ := binary.Append(make([]byte, 0, inverseBytes+4), binary.LittleEndian, v) // it has a fixed size
	return crc32.Update(crc32.Checksum(binary.LittleEndian.AppendUint32(head, bucket), castagnoli), castagnoli, pairs)
}

// encode takes the writers of the blocks from the first on, and sets Buckets.
func (v *inverse) encode(lists []writers) ([]byte, error) {
	v.Buckets = uint32(sizeOf(lists)/(bucketPairs*(writerBytes-1)) + 1)
	buckets, lastBlocks := make([][]byte, v.Buckets), make([]uint32, v.Buckets)
	for i, list := range lists {
		block := v.FirstBlock + uint32(i)
		err := list.tell(1, uint64(v.Block), func(gateway uint32, _ uint64) {
			b := gateway % v.Buckets
			buckets[b] = binary.AppendUvarint(binary.AppendUvarint(buckets[b], uint64(block-lastBlocks[b])), uint64(gateway/v.Buckets))
			lastBlocks[b] = block
		})
		if err != nil {
			return nil, err
		}
	}
	data, err := binary.Append(nil, binary.LittleEndian, v)
	offset := inverseBytes + 4*(len(buckets)+1)
	for _, pairs := range buckets {
		data, offset = binary.LittleEndian.AppendUint32(data, uint32(offset)), offset+len(pairs)+crc32.Size
	}
	data = binary.LittleEndian.AppendUint32(slices.Grow(data, offset), uint32(offset))
	for b, pairs := range buckets {
		data = binary.LittleEndian.AppendUint32(append(data, pairs...), v.sum(uint32(b), pairs))
	}
	return data, err
}

// blocksOf returns the blocks in which a gateway wrote, in order.
func (v *inverse) blocksOf(fs disk.FS, gateway uint32) (blocks []uint64, err error) {
	f, err := fs.Open(inverseName(v.Part))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var ends [8]byte
	bucket := gateway % v.Buckets
	if _, err := f.ReadAt(ends[:], disk.CheckedDataAt+inverseBytes+4*int64(bucket)); err != nil {
		return nil, err
	}
	start := int64(binary.LittleEndian.Uint32(ends[:]))
	size := int64(binary.LittleEndian.Uint32(ends[4:])) - start - crc32.Size
	if size < 0 || size > mostBucketBytes {
		return nil, errBadInverse
	}
	data := make([]byte, size+crc32.Size)
	if _, err := f.ReadAt(data, disk.CheckedDataAt+start); err != nil {
		return nil, err
	} else if v.sum(bucket, data[:size]) != binary.LittleEndian.Uint32(data[size:]) {
		return nil, errBadInverse
	}
	d := decoder{rest: data[:size]}
	for block := uint64(0); len(d.rest) > 0 && !d.flawed; {
		if block += d.number(uint64(v.Block) - 1 - block); d.number(math.MaxUint32) == uint64(gateway/v.Buckets) {
			blocks = append(blocks, block)
		}
	}
	return slices.Compact(blocks), d.end()
}

// inverseOf is nil unless a whole part, all of which has been applied, has a file of this history.
func (x *Index) inverseOf(number uint64) *inverse {
	x.mu.Lock()
	v, known := x.inverses[number]
	x.mu.Unlock()
	if known {
		return v
	}
	v = x.readInverse(number)
	x.mu.Lock()
	defer x.mu.Unlock()
	if _, known = x.inverses[number]; !known { // or else one was made meanwhile
		x.inverses[number] = v
	}
	return x.inverses[number]
}

func (x *Index) readInverse(number uint64) *inverse {
	var head [inverseBytes]byte
	v := new(inverse)
	err := disk.WithFile(x.fs, inverseName(number), func(f disk.File, _ int64) error {
		if _, err := f.ReadAt(head[:], disk.CheckedDataAt); err != nil {
			return err
		}
		_, err := binary.Decode(head[:], binary.LittleEndian, v)
		return err
	})
	if err != nil || v.Version != inverseVersion || uint64(v.Block) != x.block || v.Part != number || v.Buckets == 0 {
		return nil
	}
	if found, err := x.sealAt((number + 1) * x.block * x.block); err != nil || found.hash != v.Seal {
		return nil
	}
	return v
}

func (x *Index) setInverse(number uint64, v *inverse) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.inverses[number] = v
}

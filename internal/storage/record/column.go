package record

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A column holds one number for each record of a batch, as its distance from the
// least, in as many bits as the greatest distance needs:
//
//	width in bits (1) | least (uvarint) | distances, low bits first, padded to a byte
//
// A number that all the records share takes no bits at all.
type column struct {
	least uint64
	width uint
	// data starts with the distances. It runs on to the end of the entry, so that
	// nearly every value can be read with one load.
	data []byte
}

// maxColumnWidth lets a value that starts anywhere in a byte fit in one word.
const maxColumnWidth = 56

// appendColumn encodes at least one value, none wider than maxColumnWidth.
func appendColumn(dst []byte, values []uint64) []byte {
	least := slices.Min(values)
	width := uint(bits.Len64(slices.Max(values) - least))
	dst = binary.AppendUvarint(append(dst, byte(width)), least)
	var word uint64
	var filled uint
	for _, value := range values {
		word, filled = word|(value-least)<<filled, filled+width
		whole := filled / 8
		dst = binary.LittleEndian.AppendUint64(dst, word)[:len(dst)+int(whole)]
		word, filled = word>>(8*whole), filled%8
	}
	if filled > 0 {
		dst = append(dst, byte(word))
	}
	return dst
}

// cut decodes the column of count values at the start of data, and returns what follows.
func (c *column) cut(data []byte, count uint32) (rest []byte, err error) {
	if len(data) == 0 || data[0] > maxColumnWidth {
		return nil, ErrMalformed
	}
	least, n := binary.Uvarint(data[1:])
	if n <= 0 || least >= 1<<maxColumnWidth {
		return nil, ErrMalformed
	}
	*c = column{least: least, width: uint(data[0]), data: data[1+n:]}
	size := (uint64(count)*uint64(c.width) + 7) / 8
	if size > uint64(len(c.data)) {
		return nil, ErrMalformed
	}
	return c.data[size:], nil
}

// read fills values with those of the records from first on, and returns the greatest.
func (c *column) read(values []uint64, first int) (greatest uint64) {
	least, width, mask := c.least, c.width, uint64(1)<<c.width-1
	if width == 0 {
		for i := range values {
			values[i] = least
		}
		return least
	}
	bit := uint(first) * width
	if data := c.data; (bit+uint(len(values))*width)/8+8 <= uint(len(data)) { // as it is unless the entry ends here
		for i := range values {
			value := least + binary.LittleEndian.Uint64(data[bit/8:bit/8+8])>>(bit%8)&mask
			values[i], greatest, bit = value, max(greatest, value), bit+width
		}
		return greatest
	}
	for i := range values {
		var padded [8]byte
		copy(padded[:], c.data[bit/8:])
		values[i], bit = least+binary.LittleEndian.Uint64(padded[:])>>(bit%8)&mask, bit+width
		greatest = max(greatest, values[i])
	}
	return greatest
}

package ids

import "encoding/binary"

// decoder reads fields from bytes that may be malformed. A read past the end
// gives zero and sets failed, so that callers check once.
type decoder struct {
	data   []byte
	failed bool
}

func (d *decoder) skip(n int) bool {
	if n <= 0 || n > len(d.data) {
		d.data, d.failed = nil, true
		return false
	}
	d.data = d.data[n:]
	return true
}

func (d *decoder) uvarint() uint64 {
	value, n := binary.Uvarint(d.data)
	d.skip(n)
	return value
}

func (d *decoder) varint() int64 {
	value, n := binary.Varint(d.data)
	d.skip(n)
	return value
}

func (d *decoder) uint64() uint64 {
	if data := d.data; d.skip(8) {
		return binary.LittleEndian.Uint64(data)
	}
	return 0
}

func (d *decoder) sortKey() sortKey {
	if data := d.data; d.skip(sortKeyBytes) {
		return sortKeyFrom(data)
	}
	return sortKey{}
}

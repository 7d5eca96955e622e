// Package protofields reads a protobuf message where it lies, with no allocation.
package protofields

import "google.golang.org/protobuf/encoding/protowire"

// Scanner steps through an encoded message.
type Scanner struct {
	Rest   []byte
	Broken bool

	// The current field. At most one of Bytes and Varint is its value.
	number protowire.Number
	kind   protowire.Type
	Bytes  []byte
	Varint uint64
}

// Next reports false at the end, or if the message is Broken.
func (f *Scanner) Next() bool {
	if len(f.Rest) == 0 {
		return false
	}
	if tag := f.Rest[0]; len(f.Rest) > 2 && tag >= 8 && tag < 0x80 && f.Rest[1]&f.Rest[2] < 0x80 { // nearly every field is this short
		value, n := uint64(f.Rest[1]), 2
		if value >= 0x80 {
			value, n = value&0x7f|uint64(f.Rest[2])<<7, 3
		}
		f.number, f.kind = protowire.Number(tag>>3), protowire.Type(tag&7)
		if end := n + int(value); f.kind == protowire.BytesType && end <= len(f.Rest) {
			f.Bytes, f.Rest = f.Rest[n:end], f.Rest[end:]
			return true
		} else if f.kind == protowire.VarintType {
			f.Varint, f.Rest = value, f.Rest[n:]
			return true
		}
	}
	var n int
	if f.number, f.kind, n = protowire.ConsumeTag(f.Rest); n >= 0 {
		switch f.Rest = f.Rest[n:]; f.kind {
		case protowire.BytesType:
			f.Bytes, n = protowire.ConsumeBytes(f.Rest)
		case protowire.VarintType:
			f.Varint, n = protowire.ConsumeVarint(f.Rest)
		default:
			n = protowire.ConsumeFieldValue(f.number, f.kind, f.Rest)
		}
	}
	if f.Broken = n < 0; !f.Broken {
		f.Rest = f.Rest[n:]
	}
	return !f.Broken
}

// CutBytes takes a field below 16 off the front of a message, if it is there and under 16 KiB. Otherwise its value is nil, and it takes nothing.
func CutBytes(message []byte, field protowire.Number) (value, rest []byte) {
	if len(message) < 3 || message[0] != byte(field<<3)|byte(protowire.BytesType) {
		return nil, message
	}
	from, length := 2, int(message[1])
	if length >= 0x80 {
		from, length = 3, length&0x7f|int(message[2])<<7
	}
	if length >= 1<<14 || from+length > len(message) {
		return nil, message
	}
	return message[from : from+length], message[from+length:]
}

// IsBytes passes over a field of the wrong type like an unknown one, as protobuf does.
func (f *Scanner) IsBytes(n protowire.Number) bool {
	return f.number == n && f.kind == protowire.BytesType
}

// IsVarint is IsBytes for a number.
func (f *Scanner) IsVarint(n protowire.Number) bool {
	return f.number == n && f.kind == protowire.VarintType
}

package protofields

import "google.golang.org/protobuf/encoding/protowire"

// These leave out a zero value, and take only fields below 16, whose tags are one byte.

// AppendVarint appends a number.
func AppendVarint(dst []byte, field protowire.Number, v uint64) []byte {
	if v == 0 {
		return dst
	}
	return protowire.AppendVarint(append(dst, byte(field<<3)), v)
}

// AppendBytes appends a string, bytes or a message.
func AppendBytes[T ~string | []byte](dst []byte, field protowire.Number, v T) []byte {
	if len(v) == 0 {
		return dst
	}
	return append(AppendLength(dst, field, len(v)), v...)
}

// AppendLength begins a field of so many bytes, even of none.
func AppendLength(dst []byte, field protowire.Number, n int) []byte {
	return protowire.AppendVarint(append(dst, byte(field<<3)|byte(protowire.BytesType)), uint64(n))
}

// SizeVarint is how much AppendVarint appends.
func SizeVarint(v uint64) int {
	if v == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(v)
}

// SizeBytes is how much AppendBytes appends.
func SizeBytes(n int) int {
	if n == 0 {
		return 0
	}
	return 1 + protowire.SizeBytes(n)
}

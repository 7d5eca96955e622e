package api

import "encoding/hex"

// AppendID appends what id.String returns, with no allocation.
func AppendID(dst []byte, id *ID) []byte {
	for _, group := range [...][]byte{id[:4], id[4:6], id[6:8], id[8:10]} {
		dst = append(hex.AppendEncode(dst, group), '-')
	}
	return hex.AppendEncode(dst, id[10:])
}

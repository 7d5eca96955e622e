package endpoint

import (
	"encoding/base64"
	"strconv"

	"github.com/segmentio/encoding/json"

	"github.com/weirlog/weir/api"
)

// appendBatch writes what encoding/json would. That is several times slower, and the quick library
// ignores omitzero, so it would send members that validators of release 0.6.0 refuse.
func appendBatch(dst []byte, batch *api.Batch) ([]byte, error) {
	dst = append(dst, `{"writes":[`...)
	for i := range batch.Writes {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendWrite(dst, &batch.Writes[i])
	}
	if dst = append(dst, ']'); batch.Order == nil {
		return append(dst, '}'), nil
	}
	dst, err := json.Append(append(dst, `,"order":`...), batch.Order, 0)
	return append(dst, '}'), err
}

func appendWrite(dst []byte, w *api.Write) []byte {
	dst = json.AppendEscape(append(dst, `{"gateway":`...), w.Gateway, json.EscapeHTML)
	dst = append(append(append(dst, `,"id":"`...), w.ID.String()...), '"')
	dst = appendBytes(append(dst, `,"payload":`...), w.Payload)
	if len(w.Signature) > 0 {
		dst = appendBytes(append(dst, `,"signature":`...), w.Signature)
	}
	if w.KeyVersion != 0 {
		dst = strconv.AppendUint(append(dst, `,"key_version":`...), uint64(w.KeyVersion), 10)
	}
	if w.Void {
		dst = append(dst, `,"void":true`...)
	}
	if w.Bundle != (api.Bundle{}) {
		dst = strconv.AppendUint(append(dst, `,"bundle":{"count":`...), uint64(w.Bundle.Count), 10)
		dst = append(appendBytes(append(dst, `,"seed":`...), w.Bundle.Seed[:]), '}')
	}
	return append(dst, '}')
}

func appendBytes(dst, bytes []byte) []byte {
	if bytes == nil {
		return append(dst, "null"...)
	}
	return append(base64.StdEncoding.AppendEncode(append(dst, '"'), bytes), '"')
}

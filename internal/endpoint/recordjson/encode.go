// Package recordjson writes and reads records in JSON by hand, since they go by the million.
// Its tests hold it to what a general encoder and decoder make of the same values.
package recordjson

import (
	"slices"
	"strconv"

	"github.com/segmentio/asm/base64"
	"github.com/segmentio/encoding/json"

	"github.com/weirlog/weir/api"
)

// Encoder keeps the text of what neighbouring records mostly share. The zero Encoder is ready.
type Encoder struct {
	time     api.Time
	timeText []byte
	// history is the last cursor, moved to position 1.
	history     api.Cursor
	historyText []byte
}

// Append appends one record.
func (e *Encoder) Append(dst []byte, r *api.Record) []byte {
	if r.Time != e.time || e.timeText == nil {
		e.time, e.timeText = r.Time, r.Time.AppendJSON(e.timeText[:0])
	}
	dst = strconv.AppendUint(append(dst, `{"position":`...), r.Position, 10)
	dst = append(append(dst, `,"time":`...), e.timeText...)
	dst = json.AppendEscape(append(dst, `,"gateway":`...), r.Gateway, json.EscapeHTML)
	dst = append(api.AppendID(append(dst, `,"id":"`...), &r.ID), '"')
	if r.KeyVersion != 0 {
		dst = strconv.AppendUint(append(dst, `,"key_version":`...), uint64(r.KeyVersion), 10)
	}
	dst = appendBase64(append(dst, `,"payload":"`...), r.Payload)
	dst = append(appendBase64(append(dst, `","signature":"`...), r.Signature), '"')
	if r.Void {
		dst = append(dst, `,"void":true`...)
	}
	if b := &r.Bundle; b.Count > 0 {
		dst = strconv.AppendUint(append(dst, `,"bundle":{"index":`...), uint64(b.Index), 10)
		dst = strconv.AppendUint(append(dst, `,"count":`...), uint64(b.Count), 10)
		dst = append(appendBase64(append(dst, `,"seed":"`...), b.Seed[:]), `"}`...)
	}
	if r.Trimmed {
		dst = append(dst, `,"trimmed":true`...)
	}
	if r.BackedUp != nil {
		dst = strconv.AppendUint(append(dst, `,"backed_up":`...), *r.BackedUp, 10)
	}
	if !r.Cursor.IsZero() {
		dst = append(e.appendCursor(append(dst, `,"cursor":"`...), r.Cursor), '"')
	}
	if r.Last != 0 {
		dst = strconv.AppendUint(append(dst, `,"last":`...), r.Last, 10)
	}
	return append(dst, '}')
}

func (e *Encoder) appendCursor(dst []byte, c api.Cursor) []byte {
	dst = strconv.AppendUint(dst, c.Position, 10)
	if c.Position = 1; c != e.history {
		e.history = c
		e.historyText, _ = c.AppendText(e.historyText[:0])
	}
	return append(dst, e.historyText[len("1"):]...)
}

func appendBase64(dst, data []byte) []byte {
	start, n := len(dst), base64.StdEncoding.EncodedLen(len(data))
	dst = slices.Grow(dst, n)[:start+n]
	base64.StdEncoding.Encode(dst[start:], data)
	return dst
}

package httpapi

import (
	"math"
	"strconv"

	"github.com/segmentio/encoding/json"

	"github.com/weirlog/weir/api"
)

// Results are encoded by hand, since they are sent by the million.
// A test holds these functions to what encoding/json makes of the same values.

func appendResult(dst []byte, r *api.Result) []byte {
	dst = append(append(append(dst, `{"outcome":"`...), r.Outcome...), '"')
	dst = appendNumber(dst, `,"position":`, r.Position)
	if r.Duplicate {
		dst = append(dst, `,"duplicate":true`...)
	}
	dst = appendText(dst, `,"reason":`, string(r.Reason))
	if r.Void {
		dst = append(dst, `,"void":true`...)
	}
	if r.Bundles {
		dst = append(dst, `,"bundles":true`...)
	}
	if r.Slow {
		dst = append(dst, `,"slow":true`...)
	}
	dst = appendNumber(dst, `,"retry_after_ms":`, uint64(max(0, r.RetryAfterMS)))
	if r.Pace > 0 && !math.IsInf(r.Pace, 1) { // no limit is written as no pace
		dst = strconv.AppendFloat(append(dst, `,"pace":`...), r.Pace, 'f', -1, 64)
	}
	dst = appendText(dst, `,"scope":`, string(r.Scope))
	dst = appendText(dst, `,"field":`, r.Field)
	dst = appendText(dst, `,"message":`, r.Message)
	return append(dst, '}')
}

func appendResults(dst []byte, results []api.Result) []byte {
	dst = append(dst, `{"results":[`...)
	for i := range results {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendResult(dst, &results[i])
	}
	return append(dst, "]}\n"...)
}

func appendError(dst []byte, e *api.Error) []byte {
	dst = json.AppendEscape(append(dst, `{"reason":`...), string(e.Reason), json.EscapeHTML)
	dst = appendText(dst, `,"field":`, e.Field)
	dst = json.AppendEscape(append(dst, `,"message":`...), e.Message, json.EscapeHTML)
	dst = appendNumber(dst, `,"retry_after_ms":`, uint64(max(0, e.RetryAfterMS)))
	dst = appendText(dst, `,"scope":`, string(e.Scope))
	dst = appendNumber(dst, `,"first_position":`, e.FirstPosition)
	if dst = appendCursor(dst, e.Cursor); e.KeptThrough != nil {
		dst = strconv.AppendUint(append(dst, `,"kept_through":`...), *e.KeptThrough, 10)
	}
	dst = appendText(dst, `,"ticket":`, e.Ticket)
	return append(dst, '}')
}

func appendCursor(dst []byte, c api.Cursor) []byte {
	if c.IsZero() {
		return dst
	}
	dst, _ = c.AppendText(append(dst, `,"cursor":"`...))
	return append(dst, '"')
}

// appendNumber and appendText leave out a field that has its zero value.
func appendNumber(dst []byte, prefix string, n uint64) []byte {
	if n == 0 {
		return dst
	}
	return strconv.AppendUint(append(dst, prefix...), n, 10)
}

func appendText(dst []byte, prefix, text string) []byte {
	if text == "" {
		return dst
	}
	return json.AppendEscape(append(dst, prefix...), text, json.EscapeHTML)
}

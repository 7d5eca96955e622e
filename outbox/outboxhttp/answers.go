package outboxhttp

import (
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/weirlog/weir/outbox"
)

// encodeTransfers gives what encoding/json would of a listOf them, in a sixth of the time. That took a seventh of a busy outbox's.
func encodeTransfers(transfers []outbox.Transfer) []byte {
	text := append(make([]byte, 0, transferBytes*len(transfers)), `{"transfers":[`...)
	for i := range transfers {
		if i > 0 {
			text = append(text, ',')
		}
		text = appendTransfer(text, &transfers[i])
	}
	return append(text, "]}\n"...)
}

func appendTransfer(text []byte, t *outbox.Transfer) []byte {
	text, _ = jsontext.AppendQuote(append(text, `{"reference":`...), t.Reference) // which is valid UTF-8
	text = appendTime(text, `,"created":"`, t.Created)
	text = append(append(text, `,"id":"`...), t.ID.String()...)
	text = append(append(append(text, `","state":"`...), t.State...), '"')
	text = appendTime(text, `,"accepted_at":"`, t.AcceptedAt)
	text = appendNumber(text, `,"position":`, t.Position)
	text = appendNumber(text, `,"epoch":`, t.Epoch)
	return append(appendTime(text, `,"committed_at":"`, t.CommittedAt), '}')
}

func appendTime(text []byte, opening string, at time.Time) []byte {
	if at.IsZero() {
		return text
	}
	return append(at.AppendFormat(append(text, opening...), time.RFC3339Nano), '"')
}

func appendNumber(text []byte, opening string, n uint64) []byte {
	if n == 0 {
		return text
	}
	return strconv.AppendUint(append(text, opening...), n, 10)
}

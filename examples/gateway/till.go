package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	strictjson "github.com/go-json-experiment/json"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/outbox"
)

const maxTransferBytes = 4 << 10

// transfer is the payload of a record.
type transfer struct {
	outbox.Name
	From  string `json:"from"`
	To    string `json:"to"`
	Cents int64  `json:"cents"`
}

// tillHandler takes a transfer under the till's own reference and time, so that a till
// that got no answer can send it again, to this gateway or to a replica.
func tillHandler(box *outbox.Outbox) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /transfers/{reference}", func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxTransferBytes))
		if err != nil && !errors.As(err, new(*http.MaxBytesError)) { // an earlier request may have been stored, so this is no refusal
			http.Error(w, "the body did not arrive whole, so send it again", http.StatusServiceUnavailable)
			return
		}
		var t transfer
		// encoding/json would replace text that is not UTF-8, and so give two accounts one name.
		err = cmp.Or(err, strictjson.Unmarshal(body, &t, strictjson.MatchCaseInsensitiveNames(true)))
		if err != nil || t.From == "" || t.To == "" || t.Cents <= 0 {
			http.Error(w, `want {"from": NAME, "to": NAME, "cents": a whole number above zero, "created": TIME}`, http.StatusBadRequest)
			return
		}
		t.Reference, t.Created = r.PathValue("reference"), t.Created.UTC()
		payload, _ := json.Marshal(t) // the same bytes for the same transfer, however the till spaced it
		switch _, err := box.Put(t.Name, payload); {
		case client.HasReason(err, api.TooOld):
			http.Error(w, "this transfer will not be sent, and only the log's backup can show whether it was paid", http.StatusGone)
		case err == nil:
			w.WriteHeader(http.StatusAccepted)
		case client.HasReason(err, api.Malformed):
			http.Error(w, err.Error(), http.StatusBadRequest)
		case client.HasReason(err, api.Conflict), client.HasReason(err, outbox.WasCancelled), client.HasReason(err, api.Expired):
			http.Error(w, err.Error(), http.StatusConflict)
		default: // full, or stopped
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	return mux
}

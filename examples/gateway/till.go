package main

import (
	"encoding/json"
	"errors"
	"log"
	"net/http"

	"github.com/weirlog/weir/api"
)

const maxTransferBytes = 4 << 10

// transfer is the payload of a record.
type transfer struct {
	Reference string `json:"reference"`
	From      string `json:"from"`
	To        string `json:"to"`
	Cents     int64  `json:"cents"`
}

// tillHandler takes a transfer under the till's own reference, so that a till
// that got no answer can send it again.
func tillHandler(box *outbox) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /transfers/{reference}", func(w http.ResponseWriter, r *http.Request) {
		var t transfer
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxTransferBytes)).Decode(&t)
		if err != nil || t.From == "" || t.To == "" || t.Cents <= 0 {
			http.Error(w, `want {"from": NAME, "to": NAME, "cents": a whole number above zero}`, http.StatusBadRequest)
			return
		}
		if t.Reference = r.PathValue("reference"); !api.ValidName(t.Reference) {
			http.Error(w, "a reference is "+api.NameRule, http.StatusBadRequest)
			return
		}
		switch err := box.add(t); {
		case err == nil:
			w.WriteHeader(http.StatusAccepted)
		case errors.Is(err, errReused):
			http.Error(w, err.Error(), http.StatusConflict)
		case errors.Is(err, errFull):
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			// After a failed sync, what is on disk is known only by reading it again.
			log.Fatal(err)
		}
	})
	return mux
}

package outboxhttp

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"reflect"

	strictjson "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

// transferBytes is about the length of one in an answer.
const transferBytes = 256

var errBatchTooLarge = api.FieldErrorf(api.TooLarge, "transfers", "a request holds at most %d transfers, in %d bytes", api.MaxRequestWrites, api.MaxRequestBytes)

type listOf[T any] struct {
	Transfers []T `json:"transfers"`
}

func (h *handler) putAll(w http.ResponseWriter, r *http.Request, query url.Values) error {
	wait, err := waitOf(query, 0)
	if err != nil {
		return err
	}
	lease := h.budget.Bytes.Lease()
	defer lease.Release()
	body, err := readBody(r, api.MaxRequestBytes, &lease)
	if err != nil {
		return err
	}
	items, err := parseItems(body)
	if err != nil {
		return err
	} else if !lease.Grow(4 * transferBytes * len(items)) { // for their rows and their answer
		return errBytes
	}
	taken, err := h.box.PutAll(items)
	ctx, cancel := context.WithTimeout(r.Context(), wait)
	defer cancel()
	if err == nil && wait > 0 {
		taken, err = h.awaitAll(ctx, items, taken)
	}
	if err != nil {
		refuseWith(w, err, details{Taken: new(len(taken))})
		return nil
	}
	if w.Header().Set("Content-Type", "application/json"); lastIn(taken, func(s outbox.State) bool { return s != outbox.Committed }) >= 0 {
		w.WriteHeader(http.StatusAccepted)
	}
	_, _ = w.Write(encodeTransfers(taken))
	return nil
}

func parseItems(body []byte) ([]outbox.Item, error) {
	if len(body) > api.MaxRequestBytes {
		return nil, errBatchTooLarge
	}
	var request listOf[outbox.Item]
	// Other decoders replace bad text, and keep the last of a repeated field. Either makes one transfer of two.
	err := strictjson.Unmarshal(body, &request, strictjson.RejectUnknownMembers(true), strictjson.MatchCaseInsensitiveNames(true))
	wrong, badValue := errors.AsType[*strictjson.SemanticError](err)
	switch syntax, badSyntax := errors.AsType[*jsontext.SyntacticError](err); {
	case len(request.Transfers) > api.MaxRequestWrites:
		return nil, errBatchTooLarge
	case badSyntax && syntax.JSONPointer.LastToken() == "reference":
		return nil, api.FieldErrorf(api.Malformed, "reference", "%.200v", err)
	case badValue && wrong.GoType == reflect.TypeFor[[][]byte]():
		return nil, api.FieldErrorf(api.Malformed, "transfers", "%.100s must be a list of texts in base64", wrong.JSONPointer)
	case badValue && wrong.GoType == reflect.TypeFor[[]byte]():
		return nil, api.FieldErrorf(api.Malformed, "transfers", "%.100s must be a text in standard base64, with its padding", wrong.JSONPointer)
	case err != nil || len(request.Transfers) == 0:
		const shape = `want one object such as {"transfers": [{"reference": "sale-1", "created": "2027-01-31T09:30:00Z", "payload": BASE64}]}`
		return nil, api.FieldErrorf(api.Malformed, "transfers", "%s: %.200v", shape, cmp.Or[any](err, "it has no transfers"))
	}
	return request.Transfers, nil
}

// awaitAll waits for the last that is pending, since they mostly end in their order, and then asks about all again.
func (h *handler) awaitAll(ctx context.Context, items []outbox.Item, taken []outbox.Transfer) (_ []outbox.Transfer, err error) {
	for last := lastIn(taken, outbox.State.Pending); err == nil && last >= 0 && ctx.Err() == nil; last = lastIn(taken, outbox.State.Pending) {
		_, _ = h.box.Wait(ctx, items[last].Name) // the repeat meets the same error
		taken, err = h.box.PutAll(items)
	}
	return taken, err
}

func lastIn(transfers []outbox.Transfer, state func(outbox.State) bool) int {
	last := len(transfers) - 1
	for last >= 0 && !state(transfers[last].State) {
		last--
	}
	return last
}

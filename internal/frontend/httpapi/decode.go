package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
)

// A list's element takes far more memory than its text, which may be "{},". Commas bound their number.
const (
	// mostCommas is twice what the longest valid request has.
	mostCommas = 6 * api.MaxNewGateways
	// valueBytes covers the largest element, while its list grows.
	valueBytes = 128
)

var errTooManyValues = api.Errorf(api.TooLarge, "the request has too many values; a list may hold %d", api.MaxNewGateways)

// decodeBody refuses a field that is unknown or given twice, and names it. What it
// decodes is charged to the lease, which the caller keeps for as long as it uses that.
func decodeBody(ctx *fasthttp.RequestCtx, lease *limits.Lease, into any) error {
	body, err := readBody(ctx, lease)
	if err != nil {
		return err
	}
	defer body.free(lease)
	commas := bytes.Count(body.text(), []byte(","))
	if commas > mostCommas {
		return errTooManyValues
	}
	if !lease.Grow(2*len(body.text()) + valueBytes*commas) { // the decoder's copy, the strings and the lists
		return limits.ErrBytes
	}

	decoder := jsontext.NewDecoder(bytes.NewReader(body.text()))
	if err := json.UnmarshalDecode(decoder, into, json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true)); err != nil {
		return explainJSON(err)
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return malformed("", "the body goes on after its JSON value")
	}
	return nil
}

func explainJSON(err error) error {
	field := func(at jsontext.Pointer) string {
		return strings.Join(slices.Collect(at.Tokens()), ".")
	}
	syntax, badSyntax := errors.AsType[*jsontext.SyntacticError](err)
	wrong, badValue := errors.AsType[*json.SemanticError](err)
	switch {
	case badSyntax && errors.Is(err, jsontext.ErrDuplicateName):
		return malformed(field(syntax.JSONPointer), "is given twice")
	case badSyntax:
		return malformed("", fmt.Sprintf("the body is not valid JSON after byte %d: %v", syntax.ByteOffset, syntax.Err))
	case badValue && errors.Is(err, json.ErrUnknownName):
		return malformed("", fmt.Sprintf("the body's JSON does not fit this route: unknown field %.60q", wrong.JSONPointer.LastToken()))
	case badValue && wrong.Err != nil:
		return malformed(field(wrong.JSONPointer), fmt.Sprintf("cannot have this value: %.100v", wrong.Err))
	case badValue:
		return malformed(field(wrong.JSONPointer), "has a value of the wrong JSON type")
	}
	return malformed("", "the body is empty")
}

package httpapi

import (
	"bytes"
	"math"
	"strconv"
	"unsafe"

	"github.com/google/uuid"
	"github.com/segmentio/asm/base64"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/submit"
)

// parser turns a request's JSON into writes. Unlike decoding into a struct, it
// allocates nothing, tells a missing field from an empty one, and carries on
// past a bad write to the next. The writes point into its two buffers.
type parser struct {
	scanner
	decoded []byte
	into    *submit.Batch
}

// decodedBytes is the room that a parser needs for the bytes in a body's base64.
// The margin is for the decoder, which stores whole vector registers.
func decodedBytes(text int) int { return base64.StdEncoding.DecodedLen(text) + 32 }

// mostWrites is the room that a parser needs for a batch's writes. Each of them
// opens a brace, and so does the batch.
func mostWrites(text []byte) int { return min(bytes.Count(text, []byte("{"))-1, api.MaxRequestWrites) }

// run parses text with single or batch. An error fails the whole request.
func (p *parser) run(parse func(*parser), text, decoded []byte, into *submit.Batch) error {
	p.decoded, p.into = decoded, into
	p.start(text)
	parse(p)
	p.decoded, p.into = nil, nil
	if err := p.finish(); err != nil {
		return err
	}
	return nil
}

func (p *parser) batch() {
	found := false
	for name := range p.members() {
		switch {
		case string(name) == "order":
			p.order()
		case string(name) != "writes":
			p.fail(malformed(clip(name), `is not a field of a batch, which has "writes" and "order"`))
		case found:
			p.fail(malformed("writes", "is given twice"))
		case p.token.Delim != '[':
			p.fail(malformed("writes", "must be an array"))
		default:
			found = true
			p.writes()
		}
	}
	if !found {
		p.fail(malformed("writes", "is missing"))
	}
}

func (p *parser) writes() {
	for i := range p.elements() {
		switch {
		case p.token.Delim != '{':
			p.fail(malformed("writes["+strconv.Itoa(i)+"]", "must be an object"))
		case i == api.MaxRequestWrites:
			p.fail(submit.ErrTooMany)
		default:
			p.single()
		}
	}
}

// The fields of a write. Those before the signature are required, but for a void's payload.
// The ingress calls a missing signature bad.
const (
	fieldGateway = iota
	fieldID
	fieldPayload
	fieldSignature
	fieldKeyVersion
	fieldVoid
	fieldBundle
	fieldUnknown
)

var fieldNames = [fieldUnknown]string{"gateway", "id", "payload", "signature", "key_version", "void", "bundle"}

func fieldOf(name []byte) int {
	for field, known := range fieldNames {
		if string(name) == known {
			return field
		}
	}
	return fieldUnknown
}

// single parses one write. The first thing wrong with it becomes its result.
func (p *parser) single() {
	w := p.into.Add()
	var seen [fieldUnknown]bool
	var cause *api.Error
	for name := range p.members() {
		field := fieldOf(name)
		switch {
		case cause != nil:
		case field == fieldUnknown:
			cause = malformed(clip(name), "is not a field of a write, which has gateway, id, payload, signature, key_version, void and bundle")
		case seen[field]:
			cause = malformed(fieldNames[field], "is given twice")
		case field == fieldBundle:
			seen[field] = true
			w.Bundle, cause = p.bundle()
			continue
		default:
			seen[field] = true
			if problem := p.value(field, w); problem != "" {
				cause = malformed(fieldNames[field], problem)
			}
		}
		p.skip()
	}
	for field := range fieldSignature {
		if cause == nil && !seen[field] && (field != fieldPayload || !w.Void) {
			cause = malformed(fieldNames[field], "is missing")
		}
	}
	if cause != nil {
		p.into.Reject(cause)
	}
}

// value stores the current token in a field of w, or says what is wrong with it.
func (p *parser) value(field int, w *api.Write) (problem string) {
	switch {
	case p.token.Value.Null() && (field == fieldPayload || field == fieldKeyVersion || field == fieldVoid):
		return "" // how many encoders write no bytes and no number
	case field == fieldKeyVersion:
		version, problem := p.wholeNumber(math.MaxUint32)
		w.KeyVersion = uint32(version)
		return problem
	case field == fieldVoid:
		if w.Void = p.token.Value.True(); !w.Void && !p.token.Value.False() {
			return "must be true or false"
		}
		return ""
	case !p.atString():
		return "must be a string"
	}

	switch text := p.token.String(); field {
	case fieldGateway:
		w.Gateway = alias(text)
	case fieldID:
		w.ID, problem = parseID(text)
	case fieldPayload:
		w.Payload, problem = p.base64(text)
	case fieldSignature:
		w.Signature, problem = p.base64(text)
	}
	return problem
}

func (p *parser) base64(text []byte) (data []byte, problem string) {
	start := len(p.decoded)
	room := p.decoded[start:cap(p.decoded)]
	// Unescaping can lengthen text, but only text that is not base64.
	if len(room) >= decodedBytes(len(text)) {
		if n, err := base64.StdEncoding.Decode(room, text); err == nil {
			p.decoded = p.decoded[:start+n]
			return room[:n:n], ""
		}
	}
	return nil, "must be base64, in the standard alphabet and with padding"
}

// parseID takes only the usual form of a UUID, in either case.
func parseID(text []byte) (id api.ID, problem string) {
	const length = 36
	if len(text) == length {
		if id, err := uuid.ParseBytes(text); err == nil {
			return id, ""
		}
	}
	return api.ID{}, "must be a UUID, such as 0194f3a2-7c1e-7b3d-9a55-3f2b8c6d1e07"
}

// alias views b as a string, which must not be used once b's buffer is recycled.
func alias(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func malformed(field, message string) *api.Error {
	return &api.Error{Reason: api.Malformed, Field: field, Message: message}
}

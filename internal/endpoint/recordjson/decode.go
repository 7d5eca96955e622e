package recordjson

import (
	"bytes"
	"math"

	"github.com/google/uuid"
	"github.com/segmentio/asm/ascii"
	"github.com/segmentio/asm/base64"
	"github.com/segmentio/encoding/json"

	"github.com/weirlog/weir/api"
)

const (
	// blockBytes is how much room neighbouring records share, and so what a small one that is kept may hold on to.
	blockBytes = 16 << 10
	// vectorBytes is a margin for the base64 decoder, which stores whole vector registers.
	vectorBytes = 32
)

// Decoder gives what a general JSON decoder would. It takes a record apart by itself
// if that is laid out as an Encoder does it, and passes any other text on.
// What it returns shares no memory with the text. The zero Decoder is ready.
type Decoder struct {
	// rest is the text yet to be read. ok is false once that has left the layout.
	rest []byte
	ok   bool
	// room is the unused end of a block.
	room []byte

	// Neighbours mostly share these, so the last of each is kept.
	gateway    string
	time       api.Time
	timeText   []byte
	cursor     api.Cursor
	cursorText []byte // what follows the position
	seed       api.Seed
	seedText   []byte
}

// Record decodes one record.
func (d *Decoder) Record(text []byte) (api.Record, error) {
	d.rest, d.ok = text, true
	var laidOut api.Record
	if d.record(&laidOut); d.ok && len(d.rest) == 0 {
		return laidOut, nil
	}
	var other api.Record
	err := json.Unmarshal(text, &other)
	return other, err
}

// Page decodes the answer to a read.
func (d *Decoder) Page(text []byte) (page api.Page, err error) {
	d.rest, d.ok = text, true
	d.expect(`{"records":[`)
	records := make([]api.Record, 0, min(bytes.Count(d.rest, []byte(`{"p`)), api.MaxPageRecords))
	for more := d.ok; more; more = d.ok && d.skip(",") {
		records = append(records, api.Record{})
		d.record(&records[len(records)-1])
	}
	const next = `"next":`
	if d.expect("]," + next); d.ok && json.Unmarshal(append([]byte("{"+next), d.rest...), &page) == nil && page.Records == nil {
		page.Records = records
		return page, nil
	}
	page = api.Page{}
	err = json.Unmarshal(text, &page)
	return page, err
}

func (d *Decoder) record(r *api.Record) {
	if d.expect(`{"position":`); !d.ok {
		return
	}
	r.Position = d.number(math.MaxInt64)
	if !d.skip(`,"time":null`) {
		r.Time = d.timeOf(d.quoted(`,"time":"`))
	}
	r.Gateway = d.gatewayOf(d.quoted(`,"gateway":"`))
	r.ID = d.idOf(d.quoted(`,"id":"`))
	if d.skip(`,"key_version":`) {
		r.KeyVersion = uint32(d.number(math.MaxUint32))
	}
	r.Payload = d.bytesOf(d.quoted(`,"payload":"`))
	r.Signature = d.bytesOf(d.quoted(`,"signature":"`))
	r.Void = d.skip(`,"void":true`)
	if d.skip(`,"bundle":{"index":`) {
		r.Bundle = d.restOfPlace()
	}
	if d.skip(`,"cursor":"`) {
		r.Cursor = d.restOfCursor()
	}
	if d.skip(`,"last":`) {
		r.Last = d.number(math.MaxInt64)
	}
	d.expect("}")
}

func (d *Decoder) skip(text string) bool {
	found := len(d.rest) >= len(text) && string(d.rest[:len(text)]) == text
	if found {
		d.rest = d.rest[len(text):]
	}
	return found
}

func (d *Decoder) require(holds bool) { d.ok = d.ok && holds }
func (d *Decoder) expect(text string) { d.require(d.skip(text)) }

func (d *Decoder) number(most uint64) (n uint64) {
	const mostDigits = 19 // which cannot overflow
	digits := 0
	for ; digits < min(len(d.rest), mostDigits) && d.rest[digits]-'0' <= 9; digits++ {
		n = n*10 + uint64(d.rest[digits]-'0')
	}
	d.require(digits > 0 && d.rest[0] != '0' && n <= most)
	d.rest = d.rest[digits:]
	return n
}

// quoted returns what lies between opening and the next quote. The caller must turn down an escape.
func (d *Decoder) quoted(opening string) (text []byte) {
	d.expect(opening)
	end := bytes.IndexByte(d.rest, '"')
	if d.require(end >= 0); d.ok {
		text, d.rest = d.rest[:end], d.rest[end+1:]
	}
	return text
}

func (d *Decoder) timeOf(text []byte) api.Time {
	if len(text) == 0 || !bytes.Equal(text, d.timeText) {
		var t api.Time
		if d.require(t.UnmarshalText(text) == nil); d.ok {
			d.time, d.timeText = t, append(d.timeText[:0], text...)
		}
	}
	return d.time
}

func (d *Decoder) gatewayOf(text []byte) string {
	if string(text) != d.gateway {
		if d.require(ascii.ValidPrint(text) && bytes.IndexByte(text, '\\') < 0); d.ok {
			d.gateway = string(text)
		}
	}
	return d.gateway
}

func (d *Decoder) idOf(text []byte) api.ID {
	const usualLength = 36
	id, err := uuid.ParseBytes(text)
	d.require(err == nil && len(text) == usualLength)
	return id
}

func (d *Decoder) bytesOf(text []byte) []byte {
	if need := base64.StdEncoding.DecodedLen(len(text)) + vectorBytes; len(d.room) < need {
		d.room = make([]byte, max(need+api.SignatureBytes+vectorBytes, blockBytes))
	}
	n, err := base64.StdEncoding.Decode(d.room, text)
	d.require(err == nil && base64.StdEncoding.EncodedLen(n) == len(text)) // base64 allows line breaks, and JSON does not
	data := d.room[:n:n]
	d.room = d.room[n:]
	return data
}

func (d *Decoder) restOfPlace() (place api.BundlePlace) {
	if !d.skip("0") {
		place.Index = uint16(d.number(math.MaxUint16))
	}
	d.expect(`,"count":`)
	place.Count = uint16(d.number(math.MaxUint16))
	if text := d.quoted(`,"seed":"`); d.ok && (len(text) == 0 || !bytes.Equal(text, d.seedText)) {
		if d.require(ascii.ValidPrint(text) && d.seed.UnmarshalText(text) == nil); d.ok {
			d.seedText = append(d.seedText[:0], text...)
		}
	}
	d.expect("}")
	place.Seed = d.seed
	return place
}

func (d *Decoder) restOfCursor() api.Cursor {
	whole := d.rest
	position := d.number(math.MaxInt64)
	if text := d.quoted(""); d.ok && (len(text) == 0 || !bytes.Equal(text, d.cursorText)) {
		cursor, err := api.ParseCursor(string(whole[:len(whole)-len(d.rest)-1]))
		if d.require(err == nil); d.ok {
			d.cursor, d.cursorText = cursor, append(d.cursorText[:0], text...)
		}
	}
	d.cursor.Position = position
	return d.cursor
}

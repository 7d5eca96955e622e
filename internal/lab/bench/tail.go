package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/google/uuid"
	"github.com/segmentio/asm/base64"
	"github.com/segmentio/encoding/json"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/base/protofields"
	"github.com/weirlog/weir/internal/network/writepb"
	"github.com/weirlog/weir/internal/storage/packedtail"
)

// A general decoder takes 2 µs a record, which would make the bench's readers
// slower than the cluster that they check. So both forms are taken apart here.

var errNoRecord = errors.New("the tail holds something that is no record")

func tailPath(from, epoch uint64) string {
	return api.PathTail + "?from=" + strconv.FormatUint(from, 10) + "&epoch=" + strconv.FormatUint(epoch, 10)
}

// tail is a source for one validator. With idsOnly, records may lack their payloads and signatures.
func (v *validator) tail(ctx context.Context, from, epoch uint64, idsOnly bool, visit func([]api.Record) bool) error {
	if v.conn != nil {
		return v.tailGRPC(ctx, from, epoch, idsOnly, visit)
	}
	body, _, err := v.Open(ctx, tailPath(from, epoch), nil)
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, 64<<10), 2*api.MaxPayloadBytes)
	records := make([]api.Record, 1)
	for lines.Scan() {
		if len(lines.Bytes()) == 0 {
			continue
		}
		if err := decodeLine(lines.Bytes(), &records[0]); err != nil || !visit(records) {
			return err
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

// decodeLine reuses the record's room. No value of a record holds a quote or an
// escape, so each ends at the next quote, comma or brace.
func decodeLine(line []byte, r *api.Record) (err error) {
	if bytes.HasPrefix(line, []byte(`{"error"`)) {
		var failure struct{ Error api.Error }
		return cmp.Or[error](json.Unmarshal(line, &failure), &failure.Error)
	}
	if line[len(line)-1] != '}' { // cut short by a validator's death
		return errNoRecord
	}
	*r = api.Record{Payload: r.Payload[:0], Signature: r.Signature[:0]}
	for rest := line[1:]; len(rest) > 0 && err == nil; {
		var key, value []byte
		key, rest, _ = bytes.Cut(rest, []byte(":"))
		if end := bytes.IndexByte(rest, '}') + 1; string(key) == `"bundle"` && end < len(rest) {
			err, rest = json.Unmarshal(rest[:end], &r.Bundle), rest[end+1:]
			continue
		}
		if text, quoted := bytes.CutPrefix(rest, []byte(`"`)); quoted {
			value, rest, _ = bytes.Cut(text, []byte(`"`))
		} else if end := bytes.IndexAny(rest, ",}"); end >= 0 {
			value, rest = rest[:end], rest[end:]
		}
		if len(rest) == 0 {
			return errNoRecord
		}
		switch rest = rest[1:]; string(key) {
		case `"position"`:
			r.Position, err = strconv.ParseUint(string(value), 10, 64)
		case `"gateway"`:
			r.Gateway = string(value)
		case `"id"`:
			r.ID, err = uuid.ParseBytes(value)
		case `"payload"`:
			r.Payload, err = decodeBase64(r.Payload, value)
		case `"signature"`:
			r.Signature, err = decodeBase64(r.Signature, value)
		}
	}
	return err
}

func decodeBase64(room, text []byte) ([]byte, error) {
	room = slices.Grow(room, len(text))[:len(text)]
	n, err := base64.StdEncoding.Decode(room, text)
	return room[:n], err
}

// Field numbers in weirpb's Page, PackedBatch and Record.
const (
	pagePacked      = 106
	packedEntry     = 1
	packedGateways  = 2
	packedFrom      = 3
	packedIDs       = 4
	pageRecords     = 1
	recordPosition  = 1
	recordGateway   = 2
	recordID        = 3
	recordPayload   = 5
	recordSignature = 6
	recordBundle    = 11
)

func (v *validator) tailGRPC(ctx context.Context, from, epoch uint64, idsOnly bool, visit func([]api.Record) bool) error {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+v.Token))
	defer cancel()
	request := &weirpb.FilteredTailRequest{From: from, Epoch: epoch, PackedLevel: packedtail.Level, IdsOnly: idsOnly}
	stream, err := weirpb.NewWeirClient(v.conn).TailFiltered(ctx, request, grpc.ForceCodecV2(writepb.RawCodec{}))
	if err != nil {
		return err
	}
	var records []api.Record
	var page []byte
	for {
		if err := stream.RecvMsg(&page); err != nil {
			return weirpb.APIError(err)
		}
		f := protofields.Scanner{Rest: page}
		var packed []*weirpb.PackedBatch
		for records = records[:0]; f.Next(); {
			if f.IsBytes(pagePacked) {
				if p := decodePacked(f.Bytes); p.Ids == nil {
					packed = append(packed, p)
				} else {
					records = appendIDs(records, p)
				}
			} else if f.IsBytes(pageRecords) {
				records = append(records, api.Record{})
				if err := decodeMessage(f.Bytes, &records[len(records)-1]); err != nil {
					return err
				}
			}
		}
		if f.Broken {
			return errNoRecord
		}
		if records, err = packedtail.Unpack(records, packed); err != nil {
			return err
		}
		if len(records) > 0 && !visit(records) {
			return nil
		}
	}
}

// decodePacked does not copy the entry. Unpack refuses what is malformed.
func decodePacked(message []byte) *weirpb.PackedBatch {
	p := new(weirpb.PackedBatch)
	for f := (protofields.Scanner{Rest: message}); f.Next(); {
		switch {
		case f.IsBytes(packedEntry):
			p.Entry = f.Bytes
		case f.IsBytes(packedGateways):
			p.Gateways = string(f.Bytes)
		case f.IsBytes(packedIDs):
			p.Ids = f.Bytes
		case f.IsVarint(packedFrom):
			p.From = f.Varint
		}
	}
	return p
}

func appendIDs(records []api.Record, p *weirpb.PackedBatch) []api.Record {
	r, names := api.Record{Position: p.From}, p.Gateways
	for id := range slices.Chunk(p.Ids, len(r.ID)) {
		var name string
		name, names, _ = strings.Cut(names, packedtail.NameEnd)
		r.Gateway = cmp.Or(name, r.Gateway)
		copy(r.ID[:], id)
		records = append(records, r)
		r.Position++
	}
	return records
}

// decodeMessage leaves the record pointing into the message, for its gateway's name too.
func decodeMessage(message []byte, r *api.Record) error {
	f := protofields.Scanner{Rest: message}
	for f.Next() {
		switch {
		case f.IsVarint(recordPosition):
			r.Position = f.Varint
		case f.IsBytes(recordGateway):
			r.Gateway = unsafe.String(unsafe.SliceData(f.Bytes), len(f.Bytes))
		case f.IsBytes(recordID):
			copy(r.ID[:], f.Bytes)
		case f.IsBytes(recordPayload):
			r.Payload = f.Bytes
		case f.IsBytes(recordSignature):
			r.Signature = f.Bytes
		case f.IsBytes(recordBundle):
			var cause *api.Error
			if r.Bundle, cause = writepb.ParseBundle(f.Bytes); cause != nil {
				return cause
			}
		}
	}
	if f.Broken {
		return errNoRecord
	}
	return nil
}

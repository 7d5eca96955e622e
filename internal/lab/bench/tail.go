package bench

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"strconv"

	"github.com/google/uuid"
	"github.com/segmentio/encoding/json"
	"google.golang.org/grpc/metadata"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
)

func tailPath(from uint64) string { return api.PathTail + "?from=" + strconv.FormatUint(from, 10) }

// tail visits records from a position until visit returns false, which is no
// error. A record is valid only during its visit.
func (v *validator) tail(ctx context.Context, from uint64, visit func(*api.Record) bool) error {
	if v.conn != nil {
		return v.tailGRPC(ctx, from, visit)
	}
	body, err := v.open(ctx, tailPath(from))
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, 64<<10), 2*api.MaxPayloadBytes)
	var line tailLine
	var record api.Record
	for lines.Scan() {
		if len(lines.Bytes()) == 0 {
			continue
		}
		if err := line.decode(lines.Bytes(), &record); err != nil || !visit(&record) {
			return err
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

// tailLine is a line as text, so that decoding it allocates nothing.
type tailLine struct {
	Position  uint64     `json:"position"`
	Gateway   string     `json:"gateway"`
	ID        string     `json:"id"`
	Payload   base64Text `json:"payload"`
	Signature base64Text `json:"signature"`
	Error     *api.Error `json:"error"`
}

// base64Text is a []byte that reuses its room.
type base64Text struct{ bytes []byte }

func (b *base64Text) UnmarshalText(text []byte) (err error) {
	b.bytes, err = base64.StdEncoding.AppendDecode(b.bytes[:0], text)
	return err
}

func (l *tailLine) decode(text []byte, into *api.Record) error {
	*l = tailLine{Payload: base64Text{l.Payload.bytes[:0]}, Signature: base64Text{l.Signature.bytes[:0]}}
	if _, err := json.Parse(text, l, json.ZeroCopy); err != nil {
		return fmt.Errorf("a line of the tail is no record: %w", err)
	}
	if l.Error != nil {
		return l.Error
	}
	id, err := uuid.Parse(l.ID)
	*into = api.Record{Position: l.Position, Gateway: l.Gateway, ID: id, Payload: l.Payload.bytes, Signature: l.Signature.bytes}
	return err
}

func (v *validator) tailGRPC(ctx context.Context, from uint64, visit func(*api.Record) bool) error {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+v.token))
	defer cancel()
	stream, err := weirpb.NewWeirClient(v.conn).Tail(ctx, &weirpb.TailRequest{From: from})
	var record api.Record
	for err == nil {
		var page *weirpb.Page
		page, err = stream.Recv()
		for _, message := range page.GetRecords() {
			if record, err = message.API(); err != nil || !visit(&record) {
				return err
			}
		}
	}
	return weirpb.APIError(err)
}

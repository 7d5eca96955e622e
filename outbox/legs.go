package outbox

import (
	"context"
	"encoding/binary"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
)

// A transfer with further legs is one row, so no cancellation, restore or damage can part them. Its ID is that of
// its first leg, and the others are only ever sent with that.

// content is what a row stores as its payload: the transfer's, or all its legs, each after its length as a varint.
// The digest of the latter has its bits inverted. So a program that knows of no legs finds it damaged, and sends nothing.
type content struct {
	bytes  []byte
	digest digest
}

func contentOf(payload []byte, legs [][]byte) content {
	if len(legs) == 0 {
		return content{payload, digestOf(payload)}
	}
	var bytes []byte
	for _, leg := range append([][]byte{payload}, legs...) {
		bytes = append(binary.AppendUvarint(bytes, uint64(len(leg))), leg...)
	}
	return content{bytes, digestOf(bytes).inverted()}
}

func (d digest) inverted() digest {
	for i := range d {
		d[i] ^= 0xff
	}
	return d
}

// unpack undoes contentOf. The payload is nil if the bytes are damaged.
func (c content) unpack() (payload []byte, legs [][]byte) {
	switch digestOf(c.bytes) {
	case c.digest:
		return c.bytes, nil
	case c.digest.inverted():
		for rest := c.bytes; len(rest) > 0; {
			size, head := binary.Uvarint(rest)
			legs, rest = append(legs, rest[head:][:size]), rest[head+int(size):]
		}
		return legs[0], legs[1:]
	}
	return nil, nil
}

// checkBundles refuses legs if the log's last word is that they cannot commit, since they would hold back every later transfer.
func (s *sender) checkBundles() error {
	<-s.starting.Done()
	barred := func() bool { heard := s.heard(); return !heard.at.IsZero() && !heard.Bundles }
	if barred() { // an operator may just have changed that
		ctx, giveUp := context.WithTimeout(context.Background(), askLogFor)
		defer giveUp()
		_ = s.checkIn(ctx) // if it fails, the last word stands
	}
	if !barred() {
		return nil
	}
	return api.FieldErrorf(api.Unbundle, "legs", "need a bundle, so run `weir gateway bundles %s on`, and repeat the request", s.cfg.Key.Gateway)
}

// logged is the record under a transfer's ID, and the content of the whole transfer unless that is a void or trimmed.
type logged struct {
	api.Record
	content
}

// fetch looks a transfer up with all its legs. Otherwise an outbox that had only found it would send its first leg alone after a restore.
func (s *sender) fetch(ctx context.Context, id api.ID) (logged, error) {
	first, err := s.gateway.Lookup(ctx, id)
	if err != nil || first.Void || first.Trimmed {
		return logged{Record: first}, err
	}
	var legs [][]byte
	for i := 1; first.Bundle.Index == 0 && i < int(first.Bundle.Count); i++ {
		leg, err := s.gateway.Lookup(ctx, api.LegID(id, i, int(first.Bundle.Count)))
		if client.HasReason(err, api.TooOld) || err == nil && leg.Trimmed {
			// A trim takes the first leg first. If that is still held, the log has never had this one.
			if again, err := s.gateway.Lookup(ctx, id); err != nil || again.Trimmed {
				return logged{Record: again}, err
			}
			err = &api.Error{Reason: api.NotFound}
		}
		switch absent := client.HasReason(err, api.NotFound); {
		case absent && i == 1: // the bundle is of several transfers
			return logged{first, contentOf(first.Payload, nil)}, nil
		case absent:
			return logged{}, api.Errorf(Unconfirmed, "the log has the first leg of transfer %s, and not leg %d", id, i)
		case err != nil:
			return logged{}, err
		case leg.Epoch != first.Epoch:
			return logged{}, errNewEpoch
		}
		legs = append(legs, leg.Payload)
		endpoint.Renew(ctx) // or a caller would never hear of many legs
	}
	return logged{first, contentOf(first.Payload, legs)}, nil
}

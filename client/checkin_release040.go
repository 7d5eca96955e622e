package client

import (
	"context"
	"encoding/binary"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

// Outboxes are upgraded before validators. Those of release 0.4.0 have no route for
// check-ins, and take one as a lookup whose ID holds the report.

// packing is a Transport that can send such a lookup.
type packing interface {
	PackedCheckIn(ctx context.Context, request api.OwnLookup) (record api.Record, epoch uint64, err error)
}

func (g *Gateway) checkInPacked(ctx context.Context, t packing, report api.OutboxReport) (api.CheckInResult, uint64, error) {
	request := api.OwnLookup{Gateway: g.key.Gateway, ID: endpoint.PackReport(report), KeyVersion: g.key.Version}
	signature := g.signer.Sign(binary.BigEndian.AppendUint64(request.Signed(g.client.log), endpoint.PackedLaterFrom))
	request.Signature = signature[:]
	end, epoch, err := t.PackedCheckIn(ctx, request)
	if HasReason(err, api.NotFound) { // the report was taken, and the log is empty
		return api.CheckInResult{}, epoch, nil
	}
	return api.CheckInResult{Time: end.Time, Last: end.Position}, epoch, err
}

func (t *httpTransport) PackedCheckIn(ctx context.Context, request api.OwnLookup) (record api.Record, epoch uint64, err error) {
	epoch, err = t.Call(ctx, api.PathOwnLookup, map[string]any{
		"gateway": request.Gateway, "id": request.ID, "signature": request.Signature, "key_version": request.KeyVersion,
		"later_from": endpoint.PackedLaterFrom,
	}, &record)
	return record, epoch, t.unlessBlank(err, record.Position)
}

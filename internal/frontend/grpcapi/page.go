package grpcapi

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/weirlog/weir/api"
	pf "github.com/weirlog/weir/internal/base/protofields"
	"github.com/weirlog/weir/internal/network/writepb"
)

// The field numbers of weir.proto. Tests hold this file to the generated code.
const (
	recordPosition, recordGateway, recordID          = 1, 2, 3
	recordKeyVersion, recordPayload, recordSignature = 4, 5, 6
	recordTime                                       = 8

	pageRecords, pageNext, pageLast, pageEpoch = 1, 2, 3, 4
	pageCursor                                 = 15
	pageUndated, pageUndatedUnknown            = 65, 105
)

// appendRecord appends a record to a Page.
func appendRecord(dst []byte, r *api.Record) []byte {
	committed := uint64(r.Time.Milliseconds())
	var room [writepb.MaxBundleBytes]byte
	bundle := writepb.AppendBundle(room[:0], r.Bundle)
	size := pf.SizeVarint(r.Position) + pf.SizeVarint(committed) + pf.SizeBytes(len(r.Gateway)) + pf.SizeBytes(len(r.ID)) +
		pf.SizeVarint(uint64(r.KeyVersion)) + pf.SizeBytes(len(r.Payload)) + pf.SizeBytes(len(r.Signature)) + len(bundle) + len(writepb.Void(r.Void))
	dst = protowire.AppendVarint(protowire.AppendTag(dst, pageRecords, protowire.BytesType), uint64(size))
	dst = pf.AppendVarint(dst, recordPosition, r.Position)
	dst = pf.AppendBytes(dst, recordGateway, r.Gateway)
	dst = pf.AppendBytes(dst, recordID, r.ID[:])
	dst = pf.AppendVarint(dst, recordKeyVersion, uint64(r.KeyVersion))
	dst = pf.AppendBytes(dst, recordPayload, r.Payload)
	dst = pf.AppendVarint(pf.AppendBytes(dst, recordSignature, r.Signature), recordTime, committed)
	return append(append(dst, bundle...), writepb.Void(r.Void)...)
}

func appendPageEnd(dst []byte, next, last, epoch uint64) []byte {
	return pf.AppendVarint(pf.AppendVarint(pf.AppendVarint(dst, pageNext, next), pageLast, last), pageEpoch, epoch)
}

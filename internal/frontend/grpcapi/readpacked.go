package grpcapi

import (
	"google.golang.org/protobuf/encoding/protowire"

	pf "github.com/weirlog/weir/internal/base/protofields"
	"github.com/weirlog/weir/internal/frontend/feed"
)

// Field numbers in a Page and a PackedBatch.
const (
	pagePacked                                         = 106
	packedEntry, packedGateways, packedFrom, packedIDs = 1, 2, 3, 4
)

func appendPacked(dst []byte, p *feed.Packed) []byte {
	size := pf.SizeBytes(len(p.Entry)) + pf.SizeBytes(len(p.Gateways)) + pf.SizeVarint(p.From) + pf.SizeBytes(len(p.IDs))
	dst = protowire.AppendVarint(protowire.AppendTag(dst, pagePacked, protowire.BytesType), uint64(size))
	dst = pf.AppendBytes(pf.AppendBytes(dst, packedEntry, p.Entry), packedGateways, p.Gateways)
	return pf.AppendBytes(pf.AppendVarint(dst, packedFrom, p.From), packedIDs, p.IDs)
}

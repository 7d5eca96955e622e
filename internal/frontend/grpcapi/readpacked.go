package grpcapi

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/weirlog/weir/internal/frontend/feed"
)

// Field numbers in a Page and a PackedBatch.
const (
	pagePacked                              = 106
	packedEntry, packedGateways, packedFrom = 1, 2, 3
)

func appendPacked(dst []byte, p *feed.Packed) []byte {
	size := sizeBytes(len(p.Entry)) + sizeBytes(len(p.Gateways)) + sizeVarint(p.From)
	dst = protowire.AppendVarint(protowire.AppendTag(dst, pagePacked, protowire.BytesType), uint64(size))
	return appendVarint(appendBytes(appendBytes(dst, packedEntry, p.Entry), packedGateways, p.Gateways), packedFrom, p.From)
}

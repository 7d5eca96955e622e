package scenario

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/payload"
)

// payloads is where a group's payloads come from, and their sizes.
type payloads struct {
	source payload.Source
	mean   float64
	most   int
}

// Payloads makes the group's payloads.
func (g *Group) Payloads() payload.Source { return g.payloads.source }

// MaxPayloadBytes is a size that none of the group's payloads exceeds.
func (g *Group) MaxPayloadBytes() int { return g.payloads.most }

// MeanPayloadBytes is the mean size of the group's payloads.
func (g *Group) MeanPayloadBytes() float64 { return g.payloads.mean }

// RecordBytes is the mean size of the group's records, as the disk limit counts it.
func (g *Group) RecordBytes() float64 { return g.payloads.mean + recordOverhead }

// openPayloads checks the three keys that choose a group's payloads, and acts on them.
func (g *Group) openPayloads(p place, folder string) {
	var source payload.Source
	switch {
	case g.PayloadFile != "":
		key, path := p.key("payload_file"), g.PayloadFile
		key.require(g.Payload == "" && g.PayloadBytes == nil, "cannot go with payload or payload_bytes")
		if !filepath.IsAbs(path) {
			path = filepath.Join(folder, path)
		}
		lines, err := payload.ReadLines(path)
		if key.require(err == nil, "%q cannot be used: %v", g.PayloadFile, err); err == nil {
			source = lines
		}
	case g.Payload != "":
		p.key("payload").require(g.PayloadBytes == nil, "cannot go with payload_bytes")
		oneOf(p.key("payload"), g.Payload, slices.Sorted(maps.Keys(payload.Encodings))...)
		source = payload.Encodings[g.Payload]
	default:
		size := cmp.Or(g.PayloadBytes, &Range{128, 192})
		p.key("payload_bytes").require(0 <= size.Min && size.Min <= size.Max && size.Max <= api.MaxPayloadBytes,
			"must go from low to high, within 0 to %d", api.MaxPayloadBytes)
		source = payload.Random(*size)
	}
	if source != nil {
		g.payloads.source = source
		g.payloads.mean, g.payloads.most = source.Sizes()
	}
}

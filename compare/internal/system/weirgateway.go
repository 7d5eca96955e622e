package system

import (
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/compare/internal/load"
	"github.com/weirlog/weir/internal/lab/quicksign"
)

// weirGateway signs the driver's records.
type weirGateway struct {
	name   string
	signer api.Signer
	// quick is set for Ed25519, whose usual signing would make the driver the limit.
	// The signatures are genuine and cost as much to check, but they give the key away.
	quick *quicksign.Key
}

func newWeirGateway(name string, scheme api.Scheme, secret [api.KeyBytes]byte) *weirGateway {
	g := &weirGateway{name: name, signer: api.NewSigner(scheme, secret)}
	if scheme == api.Ed25519 {
		g.quick = new(quicksign.NewKey(secret, g.signer.PublicKey()))
	}
	return g
}

func (g *weirGateway) sign(log api.LogID, writes []load.Write) []api.Write {
	signed, jobs := make([]api.Write, len(writes)), make([]quicksign.Job, len(writes))
	for i, w := range writes {
		body, job := w.ID.Body(), &jobs[i]
		job.Key, job.Nonce = g.quick, w.ID.Number()
		room := make([]byte, quicksign.Room, quicksign.Room+load.IDBytes+load.BodyBytes)
		job.Buffer = api.AppendSigned(room, log, g.name, api.ID(w.ID), body[:weirPayloadBytes])
		// The payload comes last in what is signed.
		payload := job.Buffer[len(job.Buffer)-weirPayloadBytes:]
		signed[i] = api.Write{Gateway: g.name, ID: api.ID(w.ID), Payload: payload, Signature: job.Signature[:]}
		if g.quick == nil {
			job.Signature = g.signer.Sign(job.Buffer[quicksign.Room:])
		}
	}
	if g.quick != nil {
		for together := range slices.Chunk(jobs, quicksign.Lanes) {
			quicksign.Sign(together)
		}
	}
	return signed
}

package load

import (
	"encoding/binary"
	"unsafe"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/payload"
)

// prepareBundle signs as many of the writes as may share a bundle. A write that a client would sign
// singly gets a bundle of its own, so that no attempt's signature is part of its write's digest.
func (c *signer) prepareBundle(s *shard, writes []write) {
	first := &writes[0]
	c.names[0] = first.sender.appendName(c.names[0][:0])
	name, bytes := unsafe.String(&c.names[0][0], len(c.names[0])), 0
	c.ready, c.payloads = c.room[:0], c.payloads[:0]
	for i := range min(len(writes), api.UsualBundleWrites) {
		w, start := &writes[i], len(c.payloads)
		if i > 0 && (w.sender != first.sender || w.goesAlone() || first.goesAlone()) {
			break
		}
		c.payloads = w.appendPayload(c.payloads) // if that moves them, the earlier ones stay where they were
		if bytes += api.BundledBytes(len(c.payloads) - start); i > 0 && bytes > api.MaxBundleBytes {
			break
		}
		c.ready = append(c.ready, api.Write{Gateway: name, ID: w.id(), Payload: c.payloads[start:]})
	}
	var seed api.Seed
	noise := first.sender.bits(first.Seq, drawID) + uint64(first.due)
	binary.LittleEndian.PutUint64(seed[:], payload.Mix(noise))
	binary.LittleEndian.PutUint64(seed[8:], payload.Mix(^noise))
	api.MarkBundle(c.ready, seed)

	job := &c.jobs[0]
	job.Buffer, job.Nonce = api.AppendSignedBundle(withRoom(job.Buffer), s.options.LogID, c.ready), noise
	s.options.Population.signing.sign(c.jobs[:1], func(int) *identity { return &first.sender.identity })
	c.ready[0].Signature = job.Signature[:]
}

func (w *write) goesAlone() bool { return w.unbundled || w.Purpose != check.Honest }

// Bundlers lists the gateways that must be allowed bundles.
func (p *Population) Bundlers() (names []string) {
	for g := range p.gateways() {
		if g.group.Bundles {
			names = append(names, g.name())
		}
	}
	return names
}

// PublicKey returns that of a gateway of the scenario.
func (p *Population) PublicKey(gateway string) [api.KeyBytes]byte {
	return api.NewSigner(p.signing.Scheme, p.seed(gateway)).PublicKey()
}

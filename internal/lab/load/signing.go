package load

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/quicksign"
)

// Signing says how the gateways sign.
type Signing struct {
	Scheme api.Scheme
	// Secret gives the keys, so that a later run registers the same ones.
	Secret string
	// ExposeKeys takes Ed25519's nonces from a fixed pool, which makes signing 20 to 60 times
	// cheaper (journal/staging-the-peak.md). The signatures are genuine, but any one of them gives
	// its key away. So it is off unless the log is a lab's.
	ExposeKeys bool
}

func (s Signing) pooled() bool { return s.ExposeKeys && s.Scheme == api.Ed25519 }

// key is a gateway's.
type key struct {
	quick  quicksign.Key // only for pooled nonces
	signer api.Signer
}

func (s Signing) newKey(seed [api.KeyBytes]byte) key {
	k := key{signer: api.NewSigner(s.Scheme, seed)}
	if s.pooled() {
		k.quick = quicksign.NewKey(seed, k.signer.PublicKey())
	}
	return k
}

// sign signs some jobs, each with its sender's key.
func (s Signing) sign(jobs []quicksign.Job, sender func(job int) *identity) {
	pooled := s.pooled()
	for i := range jobs {
		if j, k := &jobs[i], &sender(i).key; pooled {
			j.Key = &k.quick
		} else {
			j.Signature = k.signer.Sign(j.Buffer[quicksign.Room:])
		}
	}
	if pooled {
		quicksign.Sign(jobs)
	}
}

// sign is for the few requests that are no writes.
func (p *Population) sign(g *identity, nonce uint64, signed []byte) []byte {
	jobs := []quicksign.Job{{Nonce: nonce, Buffer: append(make([]byte, quicksign.Room), signed...)}}
	p.signing.sign(jobs, func(int) *identity { return g })
	return jobs[0].Signature[:]
}

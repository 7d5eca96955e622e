package load

import (
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"

	"github.com/weirlog/weir/api"
)

// Signing says how the gateways sign.
type Signing struct {
	Scheme api.Scheme
	// Secret gives the keys, so that a later run registers the same ones.
	Secret string
	// ExposeKeys takes Ed25519's nonces from a fixed pool, which makes signing over twenty times
	// cheaper (journal/staging-the-peak.md). The signatures are genuine, but any one of them gives
	// its key away. So it is off unless the log is a lab's.
	ExposeKeys bool
}

func (s Signing) pooled() bool { return s.ExposeKeys && s.Scheme == api.Ed25519 }

// nonceCount makes it rare for a nonce to come twice in one entry, where it might compress.
const nonceCount = 1 << 16

// nonces holds scalars, each with its multiple of the base point, which is nearly all the cost of a signature.
type nonces [nonceCount]struct {
	scalar edwards25519.Scalar
	point  [32]byte
}

var sharedNonces = sync.OnceValue(func() *nonces {
	step := hashToScalar(new(edwards25519.Scalar), []byte("weir-bench nonces"))
	stride := new(edwards25519.Point).ScalarBaseMult(step)
	pool, scalar, point := new(nonces), edwards25519.NewScalar(), edwards25519.NewIdentityPoint()
	for i := range pool {
		pool[i].scalar.Set(scalar.Add(scalar, step))
		pool[i].point = [32]byte(point.Add(point, stride).Bytes())
	}
	return pool
})

func hashToScalar(into *edwards25519.Scalar, message []byte) *edwards25519.Scalar {
	digest := sha512.Sum512(message)
	_, _ = into.SetUniformBytes(digest[:]) // it fails only for another length
	return into
}

// key is a gateway's.
type key struct {
	signer api.Signer
	public [api.KeyBytes]byte
	scalar edwards25519.Scalar // only for pooled nonces
}

func newKey(signing Signing, seed [api.KeyBytes]byte) key {
	k := key{signer: api.NewSigner(signing.Scheme, seed)}
	if k.public = k.signer.PublicKey(); signing.pooled() {
		digest := sha512.Sum512(seed[:])
		_, _ = k.scalar.SetBytesWithClamping(digest[:32]) // it fails only for another length
	}
	return k
}

// signingRoom is what sign needs before the signed bytes, so that it can hash them where they lie.
const signingRoom = 64

// sign signs what follows the buffer's signingRoom. The same nonce gives the same signature. With no pool it signs as a client does.
func (k *key) sign(pool *nonces, nonce uint64, buffer []byte) (signature [api.SignatureBytes]byte) {
	if pool == nil {
		return k.signer.Sign(buffer[signingRoom:])
	}
	n := &pool[nonce%nonceCount]
	copy(buffer, n.point[:])
	copy(buffer[32:], k.public[:])
	var s edwards25519.Scalar
	s.MultiplyAdd(hashToScalar(&s, buffer), &k.scalar, &n.scalar)
	copy(signature[:], n.point[:])
	copy(signature[32:], s.Bytes())
	return signature
}

// sign is for the few requests that are no writes.
func (p *Population) sign(g *identity, nonce uint64, signed []byte) []byte {
	signature := g.key.sign(p.nonces, nonce, append(make([]byte, signingRoom), signed...))
	return signature[:]
}

// Package quicksign makes genuine Ed25519 signatures at a small part of the usual cost, for load
// tests. It takes their nonces from a fixed pool, so ANY ONE OF THEM GIVES ITS KEY AWAY.
// Checking one costs the same as checking any other.
package quicksign

import (
	"crypto/ed25519"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"

	"github.com/weirlog/weir/internal/signature/digests"
)

const (
	// Lanes is how many messages are best signed together.
	Lanes = digests.Lanes
	// Room is what a Job needs before its message, so that it can be hashed where it lies.
	Room = 64
	// nonceCount makes it rare for a nonce to come twice in one entry of the log, where it might compress.
	nonceCount = 1 << 16
)

// nonce is a scalar with its multiple of the base point, which is nearly all the cost of a signature.
type nonce struct {
	scalar scalar
	point  [32]byte
}

var nonces = sync.OnceValue(func() *[nonceCount]nonce {
	digest := sha512.Sum512([]byte("weir-bench nonces"))
	step, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:]) // it fails only for another length
	stride := new(edwards25519.Point).ScalarBaseMult(step)
	pool, sum, point := new([nonceCount]nonce), edwards25519.NewScalar(), edwards25519.NewIdentityPoint()
	for i := range pool {
		pool[i] = nonce{scalarOf(sum.Add(sum, step)), [32]byte(point.Add(point, stride).Bytes())}
	}
	return pool
})

// Key is a private key.
type Key struct {
	public [ed25519.PublicKeySize]byte
	secret factor
}

// NewKey takes a seed and its public key.
func NewKey(seed [ed25519.SeedSize]byte, public [ed25519.PublicKeySize]byte) Key {
	nonces() // now, and not with the first signature
	digest := sha512.Sum512(seed[:])
	secret, _ := new(edwards25519.Scalar).SetBytesWithClamping(digest[:32]) // it fails only for another length
	return Key{public, newFactor(secret)}
}

// Job is a message to sign.
type Job struct {
	Key *Key
	// Nonce is any number. Neighbouring ones never pick the same nonce.
	Nonce uint64
	// Buffer has Room spare bytes, and then the message.
	Buffer    []byte
	Signature [ed25519.SignatureSize]byte
}

// Sign fills in the signatures of up to Lanes jobs.
func Sign(jobs []Job) {
	var (
		messages [Lanes][]byte
		sums     [Lanes]digests.Digest
	)
	pool := nonces()
	for i := range jobs {
		j := &jobs[i]
		*(*[32]byte)(j.Buffer), *(*[32]byte)(j.Buffer[32:]), messages[i] = pool[j.Nonce%nonceCount].point, j.Key.public, j.Buffer
	}
	digests.Sum(&sums, messages[:len(jobs)])
	for i := range jobs {
		j := &jobs[i]
		n := &pool[j.Nonce%nonceCount]
		copy(j.Signature[:], n.point[:])
		j.Key.secret.multiplyAdd(&sums[i], &n.scalar).put(j.Signature[32:])
	}
}

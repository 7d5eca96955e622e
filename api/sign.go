package api

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
)

// Scheme is how a log's writes are signed. It is fixed at founding.
type Scheme string

// The schemes. Synthetic is a keyed hash for load tests: validators hold the
// secret, so only a cluster founded as a lab accepts it.
const (
	Ed25519   Scheme = "ed25519"
	Synthetic Scheme = "synthetic"
)

// Sizes that both schemes share.
const (
	KeyBytes       = 32
	SignatureBytes = 64
)

// A void has a prefix of its own, so that nobody but the gateway can turn an empty write into one, or back.
const (
	signingDomain = "weir-write-v1\x00"
	voidDomain    = "weir-void-v1\x00"
)

// AppendSigned appends the bytes that a signature covers. Every part but the
// last has a fixed or stated length, so no two writes share them.
func AppendSigned(dst []byte, log LogID, gateway string, id ID, payload []byte) []byte {
	return append(appendWriteName(append(dst, signingDomain...), log, gateway, id), payload...)
}

// AppendSignedVoid appends the bytes that a void's signature covers.
func AppendSignedVoid(dst []byte, log LogID, gateway string, id ID) []byte {
	return appendWriteName(append(dst, voidDomain...), log, gateway, id)
}

// AppendSigned appends the bytes that w's signature covers, be it a void or not.
func (w *Write) AppendSigned(dst []byte, log LogID) []byte {
	if w.Void {
		return AppendSignedVoid(dst, log, w.Gateway, w.ID)
	}
	return AppendSigned(dst, log, w.Gateway, w.ID, w.Payload)
}

// AppendSigned appends the bytes that r's signature covers, be it a void or not. A bundled record needs VerifyBundle.
func (r *Record) AppendSigned(dst []byte, log LogID) []byte {
	w := Write{Gateway: r.Gateway, ID: r.ID, Payload: r.Payload, Void: r.Void}
	return w.AppendSigned(dst, log)
}

func appendWriteName(dst []byte, log LogID, gateway string, id ID) []byte {
	return append(appendWho(dst, log, gateway), id[:]...)
}

func appendWho(dst []byte, log LogID, gateway string) []byte {
	return append(append(append(dst, log[:]...), byte(len(gateway))), gateway...)
}

// Signer signs with one gateway key.
type Signer struct {
	secret  [KeyBytes]byte
	private ed25519.PrivateKey // nil for Synthetic
}

// NewSigner derives a key from its 32-byte secret (the Ed25519 seed).
func NewSigner(scheme Scheme, secret [KeyBytes]byte) Signer {
	if scheme == Synthetic {
		return Signer{secret: secret}
	}
	return Signer{private: ed25519.NewKeyFromSeed(secret[:])}
}

// PublicKey is the key to register with the cluster.
func (s Signer) PublicKey() [KeyBytes]byte {
	if s.private == nil {
		return s.secret
	}
	return [KeyBytes]byte(s.private[ed25519.SeedSize:])
}

// Sign signs the output of AppendSigned.
func (s Signer) Sign(signed []byte) [SignatureBytes]byte {
	if s.private == nil {
		return syntheticSignature(&s.secret, signed)
	}
	return [SignatureBytes]byte(ed25519.Sign(s.private, signed))
}

// Verify checks a signature over the output of AppendSigned.
func Verify(scheme Scheme, key *[KeyBytes]byte, signed, signature []byte) bool {
	if scheme == Synthetic {
		want := syntheticSignature(key, signed)
		return hmac.Equal(want[:], signature)
	}
	return ed25519.Verify(key[:], signed, signature)
}

// syntheticSignature is two keyed hashes, so that all 64 bytes are as
// incompressible as a real signature's.
func syntheticSignature(key *[KeyBytes]byte, signed []byte) (signature [SignatureBytes]byte) {
	var block [KeyBytes + sha256.Size]byte
	copy(block[:], key[:])
	digest := sha256.Sum256(signed)
	for half := range 2 {
		copy(block[KeyBytes:], digest[:])
		digest = sha256.Sum256(block[:])
		copy(signature[half*sha256.Size:], digest[:])
	}
	return signature
}

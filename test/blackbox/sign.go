package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"
)

type uuid [16]byte

func parseUUID(text string) (uuid, error) {
	raw, err := hex.DecodeString(strings.ReplaceAll(text, "-", ""))
	if err != nil || len(raw) != len(uuid{}) {
		return uuid{}, fmt.Errorf("%q is not a UUID", text)
	}
	return uuid(raw), nil
}

func (u uuid) String() string {
	return fmt.Sprintf("%x-%x-%x-%x-%x", u[:4], u[4:6], u[6:8], u[8:10], u[10:])
}

func randomID() uuid {
	u := uuid(randomBytes(len(uuid{})))
	u[6], u[8] = u[6]&0x0f|0x40, u[8]&0x3f|0x80
	return u
}

func timeOrderedID() uuid { return datedID(time.Now()) }

func datedID(at time.Time) uuid {
	u := randomID()
	copy(u[:6], binary.BigEndian.AppendUint64(nil, uint64(at.UnixMilli()))[2:])
	u[6] = u[6]&0x0f | 0x70
	return u
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.Read(b) // documented never to fail
	return b
}

// write is the API's Write, and the same fields of its Record.
type write struct {
	key
	Payload    []byte `json:"payload"`
	Signature  []byte `json:"signature"`
	KeyVersion uint32 `json:"key_version,omitempty"`
	Void       bool   `json:"void,omitempty"`

	flaw     string
	after    digest
	position uint64 // once it has been acknowledged
}

func (w write) digest() digest {
	h := sha256.New()
	fmt.Fprintf(h, "%s %s %d %d ", w.Gateway, strings.ToLower(w.ID), max(w.KeyVersion, 1), len(w.Payload))
	h.Write(w.Payload)
	h.Write(w.Signature)
	return digest(binary.BigEndian.Uint64(h.Sum(nil)))
}

// signer signs as docs/api.md describes.
type signer struct {
	log    uuid
	name   string
	secret ed25519.PrivateKey
}

func newSigner(log uuid, name string) signer {
	return signer{log, name, ed25519.NewKeyFromSeed(randomBytes(ed25519.SeedSize))}
}

func (s signer) sign(id uuid, payload []byte) write {
	return write{key: key{s.name, id.String()}, Payload: payload, Signature: s.signature("weir-write-v1", id, payload)}
}

func (s signer) signature(purpose string, id uuid, payload []byte) []byte {
	return ed25519.Sign(s.secret, slices.Concat([]byte(purpose+"\x00"), s.log[:], []byte{byte(len(s.name))}, []byte(s.name), id[:], payload))
}

package api

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

const bundleDomain = "weir-bundle-v1\x00"

// MaxSignedBundleBytes is the most that AppendSignedBundle adds for a valid name.
const MaxSignedBundleBytes = len(bundleDomain) + len(LogID{}) + 1 + MaxNameBytes + 4 + sha256.Size

// BundleTree is the hash tree of RFC 6962 over a bundle's records, which it takes one at a time.
//
//	leaf: salt (16) | 1 for a void, or else 0 | ID (16) | payload
//
// A leaf's salt is its index, as a big-endian block, encrypted by AES-128 under the seed.
// So the hashes that prove one record let nobody test a guess at another.
type BundleTree struct {
	salts cipher.Block
	count uint32
	// subtrees has the roots of the full ones so far, largest first.
	subtrees [][sha256.Size]byte
	leaf     []byte
}

var bundleTrees = sync.Pool{New: func() any { return new(BundleTree) }}

// NewBundleTree returns a tree that is good until its AppendSigned.
func NewBundleTree(seed Seed) *BundleTree {
	t := bundleTrees.Get().(*BundleTree)
	t.salts, _ = aes.NewCipher(seed[:]) // which fails only for a key of another size
	t.count, t.subtrees = 0, t.subtrees[:0]
	return t
}

// Add takes the next record.
func (t *BundleTree) Add(id ID, void bool, payload []byte) {
	const saltAt, voidAt, idAt, payloadAt = 1, 1 + aes.BlockSize, 2 + aes.BlockSize, 2 + aes.BlockSize + len(id)
	var head [payloadAt]byte
	binary.BigEndian.PutUint32(head[voidAt-4:], t.count)
	if void {
		head[voidAt] = 1
	}
	copy(head[idAt:], id[:])
	t.leaf = append(append(t.leaf[:0], head[:]...), payload...)
	t.salts.Encrypt(t.leaf[saltAt:], t.leaf[saltAt:])
	t.subtrees = append(t.subtrees, sha256.Sum256(t.leaf))
	t.count++
	for n := t.count; n%2 == 0; n /= 2 {
		t.joinLastTwo()
	}
}

func (t *BundleTree) joinLastTwo() {
	last := len(t.subtrees) - 1
	node := [1 + 2*sha256.Size]byte{1}
	copy(node[1:], t.subtrees[last-1][:])
	copy(node[1+sha256.Size:], t.subtrees[last][:])
	t.subtrees[last-1], t.subtrees = sha256.Sum256(node[:]), t.subtrees[:last]
}

// AppendSigned appends the bytes that the bundle's signature covers. It needs at least one record.
func (t *BundleTree) AppendSigned(dst []byte, log LogID, gateway string) []byte {
	defer bundleTrees.Put(t)
	for len(t.subtrees) > 1 {
		t.joinLastTwo()
	}
	dst = binary.BigEndian.AppendUint32(appendWho(append(dst, bundleDomain...), log, gateway), t.count)
	return append(dst, t.subtrees[0][:]...)
}

package record

import (
	"encoding/binary"
	"errors"

	"github.com/weirlog/weir/api"
)

// A packed batch with flagBundles, which needs Level6, lists its bundles after its header,
// in order, and has one signature for each of them in place of one for each of their records:
//
//	count of bundles (2) | for each: records before it in the batch (2) | count (2) | seed (16)
//
// In a row, a bundled record has the last two and its own index (2) between its signature and its
// payload. Such rows only travel to the leader, and those bytes do not count toward the record's size.
const (
	bundleBytes = 4 + len(api.Seed{})
	// bundledLength is added to the stated length of a bundled row.
	bundledLength = 2 * api.MaxPayloadBytes
)

var errPartOfBundle = errors.New("a batch must hold each of its bundles whole")

// bundle is one of a batch's.
type bundle struct {
	first uint16 // among the heads
	api.Bundle
}

func (b *bundle) end() int { return int(b.first) + int(b.Count) }

// appendBundle takes the number that comes before the count, in a batch or in a row.
func appendBundle(dst []byte, number uint16, b *api.Bundle) []byte {
	return append(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(dst, number), b.Count), b.Seed[:]...)
}

func parseBundle(data []byte) (number uint16, b api.Bundle) {
	return binary.LittleEndian.Uint16(data), api.Bundle{Count: binary.LittleEndian.Uint16(data[2:]), Seed: api.Seed(data[4:])}
}

// Bundled reports whether the record is in a bundle.
func (h *Head) Bundled() bool { return h.bundle != 0 }

// Place is that of Heads[i] in its bundle, if it has one.
func (b *Batch) Place(i int) api.BundlePlace {
	if !b.Heads[i].Bundled() {
		return api.BundlePlace{}
	}
	its := &b.bundles[b.Heads[i].bundle-1]
	return api.BundlePlace{Index: uint16(i) - its.first, Bundle: its.Bundle}
}

// SignedWith returns the heads that share the signature of Heads[i]: its bundle's, or itself alone.
func (b *Batch) SignedWith(i int) (from, to int) {
	if !b.Heads[i].Bundled() {
		return i, i + 1
	}
	its := &b.bundles[b.Heads[i].bundle-1]
	return int(its.first), its.end()
}

// AppendSigned appends all that the signature of the record at a position covers, which for a bundled one is its whole bundle.
func (r Records) AppendSigned(dst []byte, position uint64, log api.LogID, gateway string) []byte {
	one := r.At(position)
	if one.Bundle.Count == 0 {
		return append(one.AppendSignedHead(dst, log, gateway), one.Payload...)
	}
	tree := api.NewBundleTree(one.Bundle.Seed)
	for i := range uint64(one.Bundle.Count) {
		next := r.At(position - uint64(one.Bundle.Index) + i)
		tree.Add(next.ID, next.Void, next.Payload)
	}
	return tree.AppendSigned(dst, log, gateway)
}

// bundler lists the bundles of records that come one at a time.
type bundler struct {
	bundles []bundle
	// left is how many records the last still lacks, which must have its gateway and key version.
	left                int
	gateway, keyVersion uint32
	broken              bool
}

// add takes the record at an index of the batch, and returns its bundle's number from 1, or zero.
func (l *bundler) add(at int, r *Record) (number uint16) {
	switch {
	case l.left > 0:
		last := &l.bundles[len(l.bundles)-1]
		l.broken = l.broken || r.Bundle != api.BundlePlace{Index: uint16(at) - last.first, Bundle: last.Bundle} ||
			r.Gateway != l.gateway || r.KeyVersion != l.keyVersion
	case r.Bundle.Count == 0:
		return 0
	default:
		l.broken = l.broken || r.Bundle.Index != 0 || at > MaxBatchBytes/fixedBytes
		l.bundles, l.left = append(l.bundles, bundle{uint16(at), r.Bundle.Bundle}), int(r.Bundle.Count)
		l.gateway, l.keyVersion = r.Gateway, r.KeyVersion
	}
	l.left--
	return uint16(len(l.bundles))
}

func (l *bundler) whole() bool { return !l.broken && l.left == 0 }

func appendBundles(dst []byte, bundles []bundle) []byte {
	dst = binary.LittleEndian.AppendUint16(dst, uint16(len(bundles)))
	for i := range bundles {
		dst = appendBundle(dst, bundles[i].first, &bundles[i].Bundle)
	}
	return dst
}

// layout is where the parts of a packed batch lie.
type layout struct {
	bundles                 []bundle
	signaturesAt, columnsAt int
}

// layoutBytes is how much of a packed batch layoutOf needs, given the header and two bytes more.
func layoutBytes(data []byte) int {
	if data[flagsAt]&flagBundles == 0 {
		return packedHeaderBytes
	}
	return packedHeaderBytes + 2 + int(binary.LittleEndian.Uint16(data[packedHeaderBytes:]))*bundleBytes
}

// layoutOf reads the list of bundles, if a packed batch has one.
func layoutOf(data []byte) (l layout, err error) {
	count := int64(binary.LittleEndian.Uint32(data[countAt:]))
	if len(data) < packedHeaderBytes+2 || len(data) < layoutBytes(data) || count > int64(MaxBatchBytes/fixedBytes) {
		return layout{}, ErrMalformed
	}
	l.signaturesAt = layoutBytes(data)
	signatures, end := int(count), 0
	if data[flagsAt]&flagBundles != 0 {
		list := data[packedHeaderBytes+2 : l.signaturesAt]
		l.bundles = make([]bundle, len(list)/bundleBytes)
		for i := range l.bundles {
			b := &l.bundles[i]
			if b.first, b.Bundle = parseBundle(list[i*bundleBytes:]); int(b.first) < end || b.Count == 0 || b.end() > int(count) {
				return layout{}, ErrMalformed
			}
			signatures, end = signatures-int(b.Count)+1, b.end()
		}
	}
	l.columnsAt = l.signaturesAt + signatures*api.SignatureBytes
	return l, nil
}

// signatureOf returns the offset of a record's signature, and its index in its bundle.
func (l *layout) signatureOf(nth int) (offset int, index uint16) {
	before := nth
	for i := 0; i < len(l.bundles) && int(l.bundles[i].first) <= nth; i++ {
		b := &l.bundles[i]
		if nth < b.end() {
			index = uint16(nth) - b.first
		}
		before -= min(nth, b.end()-1) - int(b.first)
	}
	return l.signaturesAt + before*api.SignatureBytes, index
}

// placeSignatures gives heads their signatures and bundles, once they have their gateways and key versions.
func (l *layout) placeSignatures(heads []Head) error {
	at, next := uint32(l.signaturesAt), 0
	singles := func(end int) {
		for ; next < end; next++ {
			heads[next].signatureAt, at = at, at+api.SignatureBytes
		}
	}
	for i := range l.bundles {
		b := &l.bundles[i]
		for singles(int(b.first)); next < b.end(); next++ {
			h, first := &heads[next], &heads[b.first]
			if h.signatureAt, h.bundle = at, uint16(i+1); h.Gateway != first.Gateway || h.KeyVersion != first.KeyVersion {
				return ErrMalformed
			}
		}
		at += api.SignatureBytes
	}
	singles(len(heads))
	return nil
}

package sim

import (
	"encoding/binary"

	"github.com/weirlog/weir/api"
)

// voids follows voids by their signatures, since they have no payload to hold a tag.
type voids struct {
	bySignature map[[api.SignatureBytes]byte]*content
	// starts is set for the first two bytes of each, which spares nearly all tests of the map.
	starts *[1 << 16]bool
	// bundled has the signatures that a void shares, which each row of its bundle repeats.
	bundled map[[api.SignatureBytes]byte]bool
}

func (v *voids) add(signature [api.SignatureBytes]byte, c *content) {
	if v.starts == nil {
		v.bySignature, v.starts = map[[api.SignatureBytes]byte]*content{}, new([1 << 16]bool)
		v.bundled = map[[api.SignatureBytes]byte]bool{}
	}
	v.bySignature[signature], v.starts[binary.LittleEndian.Uint16(signature[:])] = c, true
}

func (v *voids) addBundled(signature [api.SignatureBytes]byte, c *content) {
	v.add(signature, c)
	v.bundled[signature] = true
}

func (v *voids) in(data []byte) (found []*content) {
	var last [api.SignatureBytes]byte
	for ; v.starts != nil && len(data) >= api.SignatureBytes; data = data[1:] {
		if !v.starts[binary.LittleEndian.Uint16(data)] {
			continue
		}
		signature := [api.SignatureBytes]byte(data)
		if c := v.bySignature[signature]; c != nil && (signature != last || !v.bundled[signature]) {
			found, last = append(found, c), signature
		}
	}
	return found
}

// voidOf returns a write's one void.
func (l *ledger) voidOf(of *write) *content {
	if of.void == nil {
		of.void = &content{write: of, serial: len(l.contents)}
		l.contents = append(l.contents, of.void)
	}
	return of.void
}

// checkVoid holds all records, conflicts and lookups to one word on whether a write was cancelled.
func (l *ledger) checkVoid(of *write, voided bool, witness string) {
	if of.voided != nil && *of.voided != voided {
		l.w.failf("%s says that ID %s has void: %v, and the opposite was shown before", witness, of.id, voided)
	}
	if of.voided = &voided; voided {
		l.w.reach("void won")
	} else if of.void != nil {
		l.w.reach("void lost")
	}
}

package check

import (
	"slices"
	"strings"

	"github.com/weirlog/weir/api"
)

// verifyOneIn spares a reader most of the hashing. It still checks that every bundle is whole.
const verifyOneIn = 61

// VerifyBundles has readers check a sample of bundles' signatures. Call it before any starts.
func (l *Log) VerifyBundles(verify func(records []api.Record) error) { l.verify = verify }

// openBundle is the bundle that a reader is in the midst of.
type openBundle struct {
	// next is the place of the next record, and zero between bundles.
	next api.BundlePlace
	// joined means that the reader has seen the record before, so that next can be trusted.
	joined bool
	begun  int
	sample []api.Record
}

// followBundles takes records whose positions follow each other.
func (r *Reader) followBundles(records []api.Record) {
	b := &r.bundle
	for i := range records {
		record, place := &records[i], records[i].Bundle
		if b.joined && place != b.next && (place.Index != 0 || b.next.Count != 0) {
			r.log.ledger.violations.Add(BrokenBundle, "position %d is record %d of a bundle of %d, where record %d of %d was due",
				record.Position, place.Index, place.Count, b.next.Index, b.next.Count)
			b.sample = nil
		}
		if b.joined, b.next = true, (api.BundlePlace{}); place.Count == 0 {
			continue
		}
		if place.Index == 0 {
			b.begun++
		}
		if b.sample != nil || place.Index == 0 && b.begun%verifyOneIn == 1 && r.log.verify != nil {
			kept := *record
			kept.Gateway, kept.Payload, kept.Signature = strings.Clone(kept.Gateway), slices.Clone(kept.Payload), slices.Clone(kept.Signature)
			b.sample = append(b.sample, kept)
		}
		if place.Index++; place.Index < place.Count {
			b.next = place
		} else if b.sample != nil {
			if err := r.log.verify(b.sample); err != nil {
				r.log.ledger.violations.Add(BrokenBundle, "the bundle that ends at %d: %v", record.Position, err)
			}
			b.sample = nil
		}
	}
}

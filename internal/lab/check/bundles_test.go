package check

import (
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestABundleMustBeReadWholeAndAsSigned(t *testing.T) {
	signer := api.NewSigner(api.Synthetic, [api.KeyBytes]byte{1})
	for name, spoil := range map[string]func(r []api.Record){
		"nothing":               nil,
		"a changed payload":     func(r []api.Record) { r[1].Payload = []byte("other") },
		"a missing end":         func(r []api.Record) { r[5].Bundle = api.BundlePlace{} },
		"a missing start":       func(r []api.Record) { r[3].Bundle = api.BundlePlace{} },
		"two that are swapped":  func(r []api.Record) { r[4].Bundle, r[5].Bundle = r[5].Bundle, r[4].Bundle },
		"one of another bundle": func(r []api.Record) { r[4].Bundle.Seed[0]++ },
	} {
		w, records := newWorld(), make([]api.Record, 7) // two bundles of three, and a single write
		w.log.VerifyBundles(func(bundle []api.Record) error {
			return api.VerifyBundle(api.Synthetic, new(signer.PublicKey()), api.LogID{}, bundle)
		})
		for i := range records {
			records[i] = *record(uint32(i), uint64(i+1))
		}
		for bundle := range slices.Chunk(records[:6], 3) {
			var writes []api.Write
			for _, r := range bundle {
				writes = append(writes, api.Write{Gateway: r.Gateway, ID: r.ID, Payload: r.Payload})
			}
			signer.SignBundle(api.LogID{}, api.Seed{}, writes)
			for i := range bundle {
				bundle[i].Signature, bundle[i].Bundle = writes[0].Signature, api.BundlePlace{Index: uint16(i), Bundle: writes[0].Bundle}
			}
		}
		if spoil != nil {
			spoil(records)
		}
		for page := range slices.Chunk(records, 2) {
			w.reader.VisitAll(page)
		}
		if broken := slices.Contains(w.kinds(), BrokenBundle); broken != (spoil != nil) {
			t.Errorf("with %s, the violations are %q", name, w.violations.List())
		}
	}
}

package archive_test

import (
	"testing"

	"github.com/weirlog/weir/api"
)

func TestALookupKnowsAllThatTheIDsBeforeTheFirstRecordDo(t *testing.T) {
	answers := map[string]int{}
	for seed := range uint64(2) { // of which one forgets IDs
		w := newWorld(t, seed)
		w.write(8)
		w.trim()
		w.setArchive(key)
		w.grow(1)
		h := w.historyIn(w.bucket)
		for _, r := range w.history[:w.trimmed()] {
			for range 2 {
				want, err := w.index.Locate(r.Key)
				w.must(err)
				switch found, err := h.Search(t.Context(), "shop", r.ID, w.last()+1, 100); {
				case want.Position != 0 && err == nil && found.Position == want.Position && found.Trimmed:
					answers["found"]++
				case want.Position == 0 && r.ID.Version() == 7 && w.cluster().Horizon != nil && api.ReasonOf(err) == api.TooOld:
					answers["forgotten"]++
				case want.Position+want.Forgotten+found.Position == 0 && err == nil:
					answers["absent"]++
				default:
					t.Fatalf("the index knows %+v, and the search gave %+v, %v", want, found, err)
				}
				r.ID[15] ^= 1
			}
		}
	}
	if len(answers) != 3 {
		t.Fatalf("the only answers were %v", answers)
	}
}

package state

import (
	"testing"

	"github.com/weirlog/weir/api"
)

func TestASpellingOutlastsOtherChangesAndIsStored(t *testing.T) {
	s, capitals := founded(t), api.CapitalUUIDs.Stated()
	mustRun(t, s, add("a", "b"))
	mustRun(t, s, api.Command{SetSpelling: &api.SetSpelling{Name: "b", Spelling: capitals}})
	mustRun(t, s, api.Command{SetWeight: &api.SetWeight{Name: "b", Weight: 2}})
	mustRun(t, s, add("c"))
	page, err := DecodePage(0, s.Snapshot().Pages[0].Encode())
	if err != nil {
		t.Fatal(err)
	}
	for at, want := range []api.StatedSpelling{0, capitals, 0} {
		if got := page.gateway(at); got.Public().Spelling != want {
			t.Errorf("gateway %s has the spelling %d, want %d", got.Name, got.Spelling, want)
		}
	}
	if Validate(&api.Command{SetSpelling: &api.SetSpelling{Name: "b"}}) == nil {
		t.Error("a command with no spelling is valid")
	}
}

package api_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestEverySpellingTakesOneFormOfAReference(t *testing.T) {
	text, err := os.ReadFile("testdata/derivation-vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	// The first of each is the usual one.
	var file struct{ Spellings [][]string }
	if err := json.Unmarshal(text, &file); err != nil || len(file.Spellings) == 0 {
		t.Fatalf("no vectors: %v", err)
	}
	for s := range api.AnySpelling {
		if again, err := api.ParseSpelling(s.String()); again != s || err != nil {
			t.Errorf("%s is read as %s, %v", s, again, err)
		}
		for _, forms := range file.Spellings {
			right := s.Respell(forms[0])
			if s == 0 && right != forms[0] || s.Check(right) != nil {
				t.Errorf("%s makes %q of %q, and then says %v", s, right, forms[0], s.Check(right))
			}
			for _, form := range forms {
				if s.Respell(form) != right || (s.Check(form) == nil) != (form == right) || api.AnySpelling.Check(form) != nil {
					t.Errorf("%s makes %q of %q, and says %v; want %q", s, s.Respell(form), form, s.Check(form), right)
				}
			}
		}
	}
	const id = "919108f7-52d1-4320-9bac-f847db4148a8"
	if got := (api.CapitalUUIDs | api.BareUUIDs | api.BracedUUIDs).Respell(id); got != "{919108F752D143209BACF847DB4148A8}" {
		t.Errorf("got %s", got)
	}
	if _, err := api.ParseSpelling("capitals"); err == nil {
		t.Error("an unknown spelling was taken")
	}
}

package api_test

import (
	"math"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestACursorSurvivesItsTextAndNoPartOfThatIsOne(t *testing.T) {
	for _, cursor := range []api.Cursor{
		{Term: 1<<62 - 1},
		{Term: 1<<33 - 1, Tag: 1<<28 - 1},
		{Term: 1<<12 - 1, Tag: 1<<28 - 1, Stretch: api.MaxStretchID, Grown: true},
		{Term: 1<<12 - 1, Stretch: api.MaxStretchID},
		{Stretch: 1},
	} {
		cursor.Log, cursor.Epoch, cursor.Position = api.LogID{1, 15: 2}, math.MaxInt64, math.MaxInt64
		text := cursor.String()
		if got, err := api.ParseCursor(text); got != cursor || err != nil || len(text) > 96 {
			t.Fatalf("%s gave %#v, %v", text, got, err)
		}
		for length := 1; length < len(text); length++ {
			if got, err := api.ParseCursor(text[:length]); err == nil {
				t.Errorf("%s gave %+v", text[:length], got)
			}
		}
	}
}

func TestATermThatDoesNotFitBesideATagIsLeftUnknown(t *testing.T) {
	want := api.Cursor{Epoch: 1, Tag: 7}
	if got, err := api.ParseCursor(api.Cursor{Epoch: 1, Tag: 7, Term: 1<<33 + 1<<20}.String()); got != want || err != nil {
		t.Errorf("got %#v, %v", got, err)
	}
}

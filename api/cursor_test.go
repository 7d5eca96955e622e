package api_test

import (
	"math"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestACursorSurvivesItsTextAndNoPartOfThatIsOne(t *testing.T) {
	cursor := api.Cursor{Log: api.LogID{1, 15: 2}, Epoch: math.MaxInt64, Term: 1<<34 - 1, Position: math.MaxInt64, Tag: 1<<28 - 1}
	text := cursor.String()
	if got, err := api.ParseCursor(text); got != cursor || err != nil || len(text) > 96 {
		t.Fatalf("%s gave %+v, %v", text, got, err)
	}
	for length := 1; length < len(text); length++ {
		if got, err := api.ParseCursor(text[:length]); err == nil {
			t.Errorf("%s gave %+v", text[:length], got)
		}
	}
}

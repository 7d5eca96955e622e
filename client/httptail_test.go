package client

import (
	"fmt"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint/recordjson"
)

func TestLinesShareAPageOnlyWithinOneHistory(t *testing.T) {
	var lines []byte
	for _, c := range []api.Cursor{
		{Position: 1, Term: 1, Epoch: 1},
		{Position: 2, Term: 1, Epoch: 1},
		{Position: 3, Term: 2, Epoch: 1},
		{Position: 4, Term: 2, Epoch: 2},
		{Position: 6, Term: 2, Epoch: 2},
		{Position: 7, Term: 2, Epoch: 2},
	} {
		lines = append(new(recordjson.Encoder).Append(lines, &api.Record{Position: c.Position, Cursor: c}), '\n')
	}
	for end, goesOn := range map[string]bool{"": true, `{"position":8,"ti`: false, `{"error":{"reason":"trimmed"}}`: false} {
		got := ""
		pages := linePages{deliver: func(page api.Page) error {
			got += fmt.Sprintf("%d-%d ", page.Records[0].Position, page.Cursor.Position)
			return nil
		}}
		if more, err := pages.add([]byte(string(lines) + end)); more != goesOn || err != nil || got != "1-2 3-3 4-4 6-7 " {
			t.Errorf("before %q came the pages %s, then %v, %v", end, got, more, err)
		}
	}
}

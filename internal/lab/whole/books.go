package whole

import (
	"fmt"
	"slices"
	"sync"

	"github.com/weirlog/weir/api"
)

// books is a reader's database, which holds its work together with its cursor.
type books struct {
	name string

	mu      sync.Mutex
	cursor  api.Cursor
	records []api.Record
}

// change is one transaction. It fails if the process has died, or the cursor is not the one that it last saw.
func (b *books) change(p *process, seen, next api.Cursor, records []api.Record) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !p.alive() || b.cursor != seen {
		return false
	}
	b.records = append(slices.DeleteFunc(b.records, func(r api.Record) bool { return r.Position > next.Position }), records...)
	b.cursor = next
	return true
}

func (b *books) stored() api.Cursor {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.cursor
}

// differ says how the books are not the given records, each once and in order.
func (b *books) differ(want []api.Record) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, r := range b.records {
		if i >= len(want) || r.Position != want[i].Position || r.ID != want[i].ID {
			return fmt.Sprintf("%s has %s/%s from position %d as its record %d, which the log does not bear out; its cursor is %+v", b.name, r.Gateway, r.ID, r.Position, i+1, b.cursor)
		}
	}
	if len(b.records) < len(want) {
		return fmt.Sprintf("%s lacks the record at %d; its cursor is %+v", b.name, want[len(b.records)].Position, b.cursor)
	}
	return ""
}

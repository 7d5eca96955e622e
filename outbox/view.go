package outbox

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/weirlog/weir/api"
)

// view reads the store. After its first error, its reads find nothing, so that those
// who use it need not check each step.
type view struct {
	reader pebble.Reader
	err    error
}

func (v *view) fail(err error) { v.err = cmp.Or(v.err, err) }

// get returns nil if the key is missing.
func (v *view) get(key []byte) []byte {
	if v.err != nil {
		return nil
	}
	value, closer, err := v.reader.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			v.fail(err)
		}
		return nil
	}
	defer closer.Close()
	return bytes.Clone(value)
}

// walk lends a cursor over one table, which does not see changes made meanwhile.
func (v *view) walk(in table, from []byte, use func(*pebble.Iterator)) {
	cursor, err := v.reader.NewIter(&pebble.IterOptions{LowerBound: in.key(from), UpperBound: (in + 1).key(nil)})
	if err != nil {
		v.fail(err)
		return
	}
	use(cursor)
	v.fail(cursor.Close())
}

// scan yields a table's keys, without their first byte, and their values. They
// are valid for one turn of the loop, which does not see its own changes.
func (v *view) scan(in table, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		v.walk(in, from, func(cursor *pebble.Iterator) {
			for cursor.First(); v.err == nil && cursor.Valid() && yield(cursor.Key()[1:], cursor.Value()); {
				cursor.Next()
			}
		})
	}
}

func (v *view) decode(id api.ID, data []byte) row {
	r, err := decodeRow(id, data)
	v.fail(err)
	return r
}

func (v *view) row(id api.ID) row { return v.decode(id, v.get(rows.key(id[:]))) }

func (v *view) find(reference string) (r row, found bool) {
	id := v.get(references.key([]byte(reference)))
	if id == nil {
		return row{}, false
	}
	return v.row(api.ID(id)), true
}

// waitingFrom yields the waiting rows with their payloads. Those mostly lie side by
// side, so cursors find them far sooner than a get for each.
func (v *view) waitingFrom(from []byte) iter.Seq2[row, []byte] {
	return func(yield func(row, []byte) bool) {
		v.walk(rows, from, func(rowCursor *pebble.Iterator) {
			v.walk(payloads, from, func(payloadCursor *pebble.Iterator) {
				for id := range v.scan(waiting, from) {
					r := v.decode(api.ID(id), v.seek(rowCursor, rows.key(id)))
					payload := bytes.Clone(v.seek(payloadCursor, payloads.key(id)))
					if digestOf(payload) != r.digest {
						v.fail(fmt.Errorf("the payload of transfer %s is missing or damaged", r.ID))
					}
					if v.err != nil || !yield(r, payload) {
						return
					}
				}
			})
		})
	}
}

// seek returns nil if the key is missing. The value is valid until the cursor moves.
func (v *view) seek(cursor *pebble.Iterator, key []byte) []byte {
	if !cursor.SeekGE(key) || !bytes.Equal(cursor.Key(), key) {
		v.fail(cursor.Error())
		return nil
	}
	return cursor.Value()
}

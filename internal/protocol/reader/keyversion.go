package reader

import (
	"fmt"

	"github.com/weirlog/weir/api"
)

// KeyVersionAt returns the version of the key that signed an applied record, or zero if that has been trimmed.
func (r *Reader) KeyVersionAt(position uint64) (version uint32, err error) {
	_, err = r.Scan(position, 1, api.Filter{}, func(stored *api.Record) { version = stored.KeyVersion })
	switch {
	case api.ReasonOf(err) == api.Trimmed:
		return 0, nil
	case err == nil && version == 0:
		return 0, fmt.Errorf("position %d cannot be read yet", position)
	}
	return version, err
}

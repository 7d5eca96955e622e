//go:build extras

package formats

import (
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/internal/storage/marker"
)

const hostFolder = "host"

func TestASampleOfWhatAHostHasServedStillOpens(t *testing.T) {
	for _, set := range setsWith(t, hostFolder) {
		var m marker.Marker
		_, err := marker.OpenServed(filepath.Join(copyOf(t, set, hostFolder), "data"), &m)
		if must(t, err); m.Served() != (marker.History{Log: 11, Epoch: 1<<52 + 1, Restores: 2}) {
			t.Errorf("%s: it opens as %+v", set, m.Served())
		}
	}
}

//go:build extras

package operations

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/outbox"
)

func TestTheStatusNamesAnOutboxWhoseKeyIsRetired(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.weir("gateway", "rotate", "shop", base64.StdEncoding.EncodeToString(seededKey("shop", 2).PublicKey()))
	cfg, put := outbox.Config{Dir: s.newOutbox(), Cluster: s.config(0), Key: s.key}, int64(0)
	for _, waiting := range []int64{49, 50} { // after a restart, its first question is turned down too
		box, err := outbox.Open(cfg)
		s.must(err)
		for ; put < waiting; put++ {
			_, err := box.Put(transferNamed(fmt.Sprint(put)), []byte("pay"))
			s.must(err)
		}
		s.await(1, "the gateway's backlog", func(status api.Status) bool {
			return status.Outboxes.Waiting == waiting && status.Outboxes.Largest[0].Name == "shop"
		})
		s.must(box.Close())
	}
	if last := s.status(0).LastPosition; last != 0 {
		t.Errorf("%d writes have committed", last)
	}
}

// newOutbox returns the folder of an empty outbox.
func (s *site) newOutbox() string {
	dir := s.t.TempDir()
	s.must(outbox.Create(dir))
	return dir
}

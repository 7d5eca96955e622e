//go:build extras

package kafka

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestKafkasClientsAreSentOnlyToValidatorsWithTheArchivesKey(t *testing.T) {
	t.Parallel()
	s, identity := newSite(t, cluster.Options{}), filepath.Join(t.TempDir(), "archive.key")
	clustertest.Weir(t, s.Cluster, "archive", "keygen", identity)
	key, err := os.ReadFile(identity)
	must(t, err)
	s.SetArchiveIdentity(identity)
	must(t, s.Kill(0))
	must(t, s.Restart(0))
	must(t, s.WaitReady(t.Context()))
	hasKey := func(b kmsg.MetadataResponseBroker) bool { return fmt.Sprint(b.Host, ":", b.Port) == s.brokers[0] }
	awaitBrokers := func(count int) {
		c := s.connect()
		waitFor(t, func() string {
			r, err := kmsg.NewPtrMetadataRequest().RequestWith(t.Context(), c)
			if err != nil || len(r.Brokers) != count || !slices.ContainsFunc(r.Brokers, hasKey) {
				return fmt.Sprintf("want %d brokers, and got %+v, %v", count, r, err)
			}
			return ""
		})
	}
	awaitBrokers(s.Size())
	s.command(api.Command{SetArchive: &api.SetArchive{Location: "file://" + t.TempDir(), Recipients: []string{string(regexp.MustCompile(`age1\w+`).Find(key))}}})
	awaitBrokers(1)
}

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
	awaitLeaders := func(want ...string) {
		c := s.connect()
		waitFor(t, func() string {
			r, err := kmsg.NewPtrMetadataRequest().RequestWith(t.Context(), c)
			if err != nil || len(r.Brokers) != s.Size() { // each of which may be coordinating a group
				return fmt.Sprintf("got %+v, %v", r, err)
			}
			for _, b := range r.Brokers {
				leads := slices.ContainsFunc(r.Topics[0].Partitions, func(p kmsg.MetadataResponseTopicPartition) bool { return p.Leader == b.NodeID })
				if address := fmt.Sprint(b.Host, ":", b.Port); leads != slices.Contains(want, address) {
					return fmt.Sprintf("whether %s leads is %v, and only %v should", address, leads, want)
				}
			}
			return ""
		})
	}
	awaitLeaders(s.brokers...)
	s.command(api.Command{SetArchive: &api.SetArchive{Location: "file://" + t.TempDir(), Recipients: []string{string(regexp.MustCompile(`age1\w+`).Find(key))}}})
	awaitLeaders(s.brokers[0])

	s.write()
	clustertest.Weir(t, s.Cluster, "archive", "status", "--wait", "1m")
	s.trim()
	must(t, s.Kill(0))
	for _, keyless := range []int{1, 2} { // which then have never heard from the holder
		must(t, s.Kill(keyless))
		must(t, s.Restart(keyless))
	}
	c, r := s.connect(), &kmsg.OffsetFetchRequest{Group: "late", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "weir-1", Partitions: []int32{0}}}}
	waitFor(t, func() string {
		answer, err := r.RequestWith(t.Context(), c)
		if err != nil || answer.ErrorCode != 0 {
			return fmt.Sprintf("got %+v, %v", answer, err)
		} else if offset := answer.Topics[0].Partitions[0].Offset; offset != 1 {
			t.Errorf("while the key's holder is down, a new group starts at %d", offset)
		}
		return ""
	})
}

func TestAFirstCommitFromBeforeATrimStopsItsGroup(t *testing.T) {
	t.Parallel()
	s := newSite(t, cluster.Options{Validators: 1})
	s.write()
	s.trim()
	r := &kmsg.OffsetCommitRequest{Group: "late", Generation: -1}
	r.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: "weir-2", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 31}, {Partition: 1, Offset: 11}}}}
	_, err := r.RequestWith(t.Context(), s.connect())
	must(t, err)
	listed, err := s.weir.Consumers(t.Context(), "late")
	must(t, err)
	for i, shard := range listed[0].Each {
		if shard.State != api.ShardTrimmed || shard.Cursor.Position != 10 || shard.Worker != "" {
			t.Errorf("shard %d is %+v", i, shard)
		}
	}
}

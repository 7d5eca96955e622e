//go:build extras

package kafka

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// poll returns so many records, or those before the first error.
func poll(t *testing.T, c *kgo.Client, count int) (records []*kgo.Record, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for len(records) < count && err == nil {
		fetches := c.PollRecords(ctx, count-len(records))
		records, err = append(records, fetches.Records()...), fetches.Err()
	}
	return records, err
}

// from reads the log as one partition, with no group.
func (s *site) from(offset kgo.Offset) *kgo.Client {
	return s.connect(kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{"weir-1": {0: offset}}))
}

func TestARecordIsWholeAndAVoidIsPassedOver(t *testing.T) {
	t.Parallel()
	s := newSite(t, cluster.Options{Validators: 1})
	for _, payload := range [][]byte{{}, bytes.Repeat([]byte{0xff}, api.MaxPayloadBytes), []byte("last")} {
		must(t, s.gateways[0].Write(t.Context(), &client.Entry{ID: client.NewID(), Void: true}))
		time.Sleep(2 * time.Millisecond) // so that each has a time of its own
		must(t, s.gateways[1].Write(t.Context(), &client.Entry{Payload: payload}))
	}
	page, err := s.weir.Read(t.Context(), client.Query{Filter: api.Filter{Gateway: "shop-1"}})
	must(t, err)
	records, err := poll(t, s.from(kgo.NewOffset().AtStart()), 3)
	must(t, err)
	for i, got := range records {
		want, headers := page.Records[i], map[string]string{}
		for _, h := range got.Headers {
			headers[h.Key] = string(h.Value)
		}
		if got.Value == nil || !bytes.Equal(got.Value, want.Payload) || string(got.Key) != want.Gateway || got.Offset != int64(want.Position) ||
			!got.Timestamp.Equal(want.Time.Time) || !maps.Equal(headers, map[string]string{
			"id": want.ID.String(), "position": fmt.Sprint(want.Position), "epoch": "1", "key_version": fmt.Sprint(want.KeyVersion),
			"signature": base64.StdEncoding.EncodeToString(want.Signature),
		}) {
			t.Errorf("position %d came at offset %d and %v, with key %q, %d bytes and %v", want.Position, got.Offset, got.Timestamp, got.Key, len(got.Value), headers)
		}
	}
	if records, err = poll(t, s.from(kgo.NewOffset().AfterMilli(page.Records[2].Time.UnixMilli())), 1); err != nil || string(records[0].Value) != "last" {
		t.Errorf("a read from the last record's time found another: %v", err)
	}
}

func TestAReaderWithItsOwnOffsetsGoesOnOnlyIfItMissesNothing(t *testing.T) {
	t.Parallel()
	s, backup := newSite(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	gets := func(offset kgo.Offset, position int) int64 {
		t.Helper()
		records, err := poll(t, s.from(offset), 1)
		if must(t, err); fmt.Sprintf("%s %s", records[0].Key, records[0].Value) != s.log[position-1] {
			t.Fatalf("from %v came %s, and not position %d", offset, records[0].Value, position)
		}
		return records[0].Offset
	}
	fails := func(offset int64) {
		t.Helper()
		if records, err := poll(t, s.from(kgo.NewOffset().At(offset)), 1); !errors.Is(err, kerr.TopicAuthorizationFailed) {
			t.Fatalf("from offset %d came %d records, and %v", offset, len(records), err)
		}
	}
	s.write()
	s.trim()
	trimmed := len(s.log)
	s.write()
	fails(int64(trimmed))
	gets(kgo.NewOffset().AtStart(), trimmed+1)

	clustertest.Weir(t, s.Cluster, "backup", backup)
	kept := len(s.log)
	s.write()
	undone := int64(kept + 1)
	for range 2 {
		s.restore(backup, kept)
		s.write()
		fails(undone + 1)
		if offset := gets(kgo.NewOffset().At(int64(kept)), kept); offset != int64(kept) {
			t.Errorf("position %d has moved to offset %d", kept, offset)
		}
		undone = gets(kgo.NewOffset().At(int64(kept+1)), kept+1)
	}
}

func TestAGroupUsesItsConsumersShardsAndFencesWhoeverIsNoMember(t *testing.T) {
	t.Parallel()
	s := newSite(t, cluster.Options{Validators: 1})
	s.command(api.Command{AddConsumer: &api.AddConsumer{Name: "wide", Shards: api.MaxShards, Tokens: []string{"readers"}}})
	s.write()
	if _, err := poll(t, s.connect(kgo.ConsumerGroup("wide"), kgo.ConsumeTopics("weir-2")), 1); !errors.Is(err, kerr.GroupAuthorizationFailed) {
		t.Errorf("a member with another topic got %v", err)
	}
	member := s.connect(kgo.ConsumerGroup("wide"), kgo.ConsumeTopics("weir-1024"))
	_, err := poll(t, member, len(s.log))
	must(t, err)
	must(t, member.CommitUncommittedOffsets(t.Context()))
	if _, err := s.weir.Claim(t.Context(), api.Claim{Consumer: "wide", Worker: "native"}); !client.HasReason(err, api.ShardHeld) {
		t.Errorf("a worker's claim got %v", err)
	}
	id, generation := member.GroupMetadata()
	for want, r := range map[*kerr.Error]*kmsg.OffsetCommitRequest{kerr.UnknownMemberID: {Generation: -1}, kerr.IllegalGeneration: {MemberID: id, Generation: generation - 1}} {
		r.Group, r.Topics = "wide", []kmsg.OffsetCommitRequestTopic{{Topic: "weir-1024", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 1}}}}
		response, err := r.RequestWith(t.Context(), member)
		if must(t, err); response.Topics[0].Partitions[0].ErrorCode != want.Code {
			t.Errorf("got %+v, want %v", response, want)
		}
	}
}

func TestAGroupGoesOnFromTheArchiveAndItsQuietShardsCatchUp(t *testing.T) {
	t.Parallel()
	s := newSite(t, cluster.Options{Validators: 1})
	s.command(api.Command{AddConsumer: &api.AddConsumer{Name: "franz-go", Tokens: []string{"readers"}}})
	s.command(api.Command{SetArchive: &api.SetArchive{Location: "file://" + t.TempDir(), NoEncryption: true}})
	s.write()
	waitFor(t, func() string {
		if status, err := s.Status(t.Context(), 0); err != nil || status.Archive.Position < uint64(len(s.log)) {
			return fmt.Sprint("the archive is behind: ", err)
		}
		return ""
	})
	s.trim()
	s.write()
	g := s.newGroup("franz-go")
	g.addMember()
	g.awaitCommits()
}

func TestProducingIsRefused(t *testing.T) {
	t.Parallel()
	s := newSite(t, cluster.Options{Validators: 1})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	producer := s.connect(kgo.ProducerBatchCompression(kgo.NoCompression()))
	if err := producer.ProduceSync(ctx, &kgo.Record{Topic: "weir", Value: make([]byte, 900_000)}).FirstErr(); !errors.Is(err, kerr.TopicAuthorizationFailed) {
		t.Errorf("got %v", err)
	}
}

//go:build extras

package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// read goes as far as each shard can.
func (r *reader) read() {
	status, err := r.Status(r.t.Context(), 0)
	if err != nil {
		r.fail("there is no status: %v", err)
	} else if r.kind == assigned || r.kind == subscribed {
		r.note("its client ends with %v", r.readAsKafka(status.FirstPosition))
		return
	}
	for i, shard := range r.listed() {
		b := r.shards[i]
		err := r.work(b, status.FirstPosition)
		if r.note("shard %d, which was %s, ends at %v: %v", i, shard.State, b.cursor, err); err != nil && r.kind == ownCursor {
			r.mendOwnCursor(b, err)
		} else if n := numbersIn(fmt.Sprint(err), "set its epoch to N"); n != nil && !b.strayed {
			b.epoch = n[0]
		}
	}
}

// work is one round of a worker, as the manual has it for any language.
func (r *reader) work(b *books, first uint64) (err error) {
	claim := api.Claim{Consumer: r.name, Shard: b.index, Worker: "worker", Epoch: b.epoch}
	if r.kind == ownCursor {
		claim.Cursor = cmp.Or(b.cursor, api.Cursor{Log: r.LogID(), Epoch: api.FirstEpoch})
	}
	lease, err := r.weir.Claim(r.t.Context(), claim)
	if err != nil {
		return err
	}
	for b.cursor = lease.Cursor; b.cursor.Position < uint64(len(r.transfers)); {
		page, err := r.weir.Read(r.t.Context(), client.Query{Cursor: b.cursor, Filter: lease.Filter(), Limit: 1 + r.random.IntN(8)})
		if err != nil {
			return err
		}
		for _, record := range page.Records {
			r.take(b, record.Payload, record.Cursor, first)
		}
		if b.cursor = page.Cursor; r.random.IntN(8) == 0 {
			break
		}
	}
	save := lease.Save(b.cursor)
	save.Release = true
	return r.weir.Save(r.t.Context(), save)
}

// mendOwnCursor does what a claim's error says.
func (r *reader) mendOwnCursor(b *books, err error) {
	stopped, _ := errors.AsType[*api.Error](err)
	switch lost, undone := errors.AsType[*client.EpochError](err); {
	case undone:
		b.cursor = lost.Resume
	case client.HasReason(err, api.Trimmed):
		r.giveUp(b, b.cursor.Position+1, stopped.Cursor.Position)
		b.cursor = stopped.Cursor
		r.reached("gives up a trim")
	case client.HasReason(err, api.ConsumerStopped):
		b.cursor = api.Cursor{Log: r.LogID(), Epoch: r.epoch}
		for position, w := range b.held {
			if r.logHolds(position, w) {
				b.cursor.Position = max(b.cursor.Position, position)
			}
		}
	}
	r.undoAfter(b, b.cursor.Position)
}

// readAsKafka sends a client's requests itself, and on a new connection, so that no step depends on a library's timers.
// One that assigns its own partitions mostly goes on from its last run's offsets, as if it had only reconnected.
func (r *reader) readAsKafka(first uint64) (err error) {
	stale := r.kind == assigned && r.random.IntN(4) > 0 && !slices.ContainsFunc(r.shards, func(b *books) bool { return b.offset == 0 })
	if !stale {
		r.knownMove = r.lastMove
	}
	c, err := r.franzAs(fmt.Sprintf("epoch:%d,move:%d", r.epoch, r.knownMove), kgo.RequestRetries(0))
	if err != nil {
		return err
	}
	defer c.Close()
	s := session{r, c.SeedBrokers()[0], fmt.Sprint("weir-", len(r.shards))}
	commit := &kmsg.OffsetCommitRequest{Group: r.name, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: s.topic}}}
	defer func() {
		if err != nil {
			r.shards[0].offset = 0 // so that it starts again
		}
	}()
	if r.kind == subscribed {
		if commit.MemberID, commit.Generation, err = s.join(); err != nil {
			return err
		}
		defer s.leave(commit.MemberID)
	}
	if !stale {
		if err := s.fetchOffsets(); err != nil {
			return err
		}
	}
	for _, b := range r.shards {
		if err := s.fetch(b, first); err != nil {
			return err
		}
		commit.Topics[0].Partitions = append(commit.Topics[0].Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: int32(b.index), Offset: b.offset})
	}
	answer, err := commit.RequestWith(r.t.Context(), s.broker)
	if err != nil {
		return err
	}
	err = kerr.ErrorForCode(answer.Topics[0].Partitions[0].ErrorCode)
	running := func(s api.ShardStatus) bool { return s.State == api.ShardWorking }
	if stale && errors.Is(err, kerr.GroupAuthorizationFailed) && slices.ContainsFunc(r.listed(), running) {
		r.reached("stale commit is refused")
	}
	return err
}

// session is one run of a Kafka client.
type session struct {
	*reader
	broker *kgo.Broker
	topic  string
}

func (s session) join() (member string, generation int32, err error) {
	subscription := (&kmsg.ConsumerMemberMetadata{Topics: []string{s.topic}}).AppendTo(nil)
	joined, err := (&kmsg.JoinGroupRequest{
		Group: s.name, SessionTimeoutMillis: 6000, RebalanceTimeoutMillis: 6000, ProtocolType: "consumer",
		Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: subscription}},
	}).RequestWith(s.t.Context(), s.broker)
	if err != nil {
		return "", 0, err
	} else if joined.ErrorCode != 0 {
		return "", 0, kerr.ErrorForCode(joined.ErrorCode)
	}
	synced, err := (&kmsg.SyncGroupRequest{Group: s.name, MemberID: joined.MemberID, Generation: joined.Generation}).RequestWith(s.t.Context(), s.broker)
	if err == nil {
		err = kerr.ErrorForCode(synced.ErrorCode)
	}
	return joined.MemberID, joined.Generation, err
}

func (s session) leave(member string) {
	request := &kmsg.LeaveGroupRequest{Group: s.name, MemberID: member, Members: []kmsg.LeaveGroupRequestMember{{MemberID: member}}}
	_, _ = request.RequestWith(s.t.Context(), s.broker) // or else its session runs out
}

func (s session) fetchOffsets() error {
	request := &kmsg.OffsetFetchRequest{Group: s.name, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: s.topic}}}
	for _, b := range s.shards {
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, int32(b.index))
	}
	answer, err := request.RequestWith(s.t.Context(), s.broker)
	if err != nil {
		return err
	} else if answer.ErrorCode != 0 {
		return kerr.ErrorForCode(answer.ErrorCode)
	}
	for i, p := range answer.Topics[0].Partitions {
		s.shards[i].offset = p.Offset
	}
	return nil
}

func (s session) fetch(b *books, first uint64) error {
	request := kmsg.NewPtrFetchRequest()
	request.Topics = []kmsg.FetchRequestTopic{{Topic: s.topic, Partitions: []kmsg.FetchRequestTopicPartition{{Partition: int32(b.index), FetchOffset: b.offset, PartitionMaxBytes: 1 << 20}}}}
	answer, err := request.RequestWith(s.t.Context(), s.broker)
	if err != nil {
		return err
	}
	got, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: b.offset}, &answer.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
	s.note("shard %d gets %d records from offset %d", b.index, len(got.Records), b.offset)
	for _, record := range got.Records {
		headers := map[string]uint64{}
		for _, h := range record.Headers {
			headers[h.Key], _ = strconv.ParseUint(string(h.Value), 10, 64)
		}
		s.take(b, record.Value, api.Cursor{Position: headers["position"], Epoch: headers["epoch"]}, first)
	}
	b.offset = next
	return got.Err
}

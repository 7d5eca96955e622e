package system

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/synadia-io/orbit.go/jetstreamext"

	"github.com/weirlog/weir/compare/internal/load"
	"github.com/weirlog/weir/compare/internal/plan"
	"github.com/weirlog/weir/internal/operator/layout"
)

const (
	// The names are short because NATS stores them with every message.
	natsStream  = "L"
	natsSubject = "w"
	// natsMaxReplicas is the server's own limit.
	natsMaxReplicas = 5
)

var natsIDs = base64.RawURLEncoding

const natsConfig = `server_name: %s
listen: %q
jetstream {
  store_dir: %q
  sync_interval: always
  %s
}
cluster {
  name: compare
  listen: %q
  routes: [%s]
  no_advertise: true
}
`

type natsSystem struct{ setup }

func (s natsSystem) Command(m layout.Member, dir string) (Command, error) {
	var routes []string
	for _, peer := range s.members {
		routes = append(routes, strconv.Quote("nats://"+peer.PeerAddress()))
	}
	listen, path := s.cluster.Config(m).Listen, filepath.Join(dir, "nats.conf")
	text := fmt.Sprintf(natsConfig, m.Name, listen.HTTP, filepath.Join(dir, "data"),
		strings.Join(s.Settings, "\n  "), listen.Peer, strings.Join(routes, ", "))
	return Command{Program: "nats-server", Args: []string{"--config", path}, OnlyAppends: true}, os.WriteFile(path, []byte(text), 0o600)
}

func dialNATS(ctx context.Context, m layout.Member) (jetstream.JetStream, error) {
	var conn *nats.Conn
	err := await(ctx, "reach NATS at "+m.HTTPAddress(), func(context.Context) (err error) {
		conn, err = nats.Connect("nats://" + m.HTTPAddress())
		return err
	})
	if err != nil {
		return nil, err
	}
	return jetstream.New(conn)
}

func (s natsSystem) Connect(ctx context.Context) (load.Target, error) {
	if len(s.members) > natsMaxReplicas {
		return nil, fmt.Errorf("a NATS stream has at most %d replicas, and this cluster has %d servers", natsMaxReplicas, len(s.members))
	}
	admin, err := dialNATS(ctx, s.members[0])
	if err != nil {
		return nil, err
	}
	t := &natsTarget{mode: s.Mode, admin: admin}
	if err := t.connect(ctx, s.setup); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

type natsTarget struct {
	mode    plan.Mode
	admin   jetstream.JetStream
	writers []jetstream.JetStream
	stream  jetstream.Stream
	// since is the sequence number before the run's first.
	since uint64
}

func (t *natsTarget) connect(ctx context.Context, s setup) error {
	err := await(ctx, "create the stream", func(ctx context.Context) (err error) {
		t.stream, err = t.admin.CreateOrUpdateStream(ctx, jetstream.StreamConfig{
			Name: natsStream, Subjects: []string{natsSubject}, Storage: jetstream.FileStorage, Replicas: len(s.members),
			AllowAtomicPublish: s.Mode == plan.Atomic, AllowBatchPublish: s.Mode == plan.Fast,
		})
		if err == nil && t.stream.CachedInfo().Cluster.Leader == "" {
			return errors.New("it has no leader")
		}
		return err
	})
	if err != nil {
		return err
	}
	info := t.stream.CachedInfo()
	t.since = info.State.LastSeq
	for _, m := range s.entries(info.Cluster.Leader) {
		writer, err := dialNATS(ctx, m)
		if err != nil {
			return err
		}
		t.writers = append(t.writers, writer)
	}
	return nil
}

func natsMessage(writes []load.Write) *nats.Msg {
	id := natsIDs.EncodeToString(writes[0].ID[:])
	return &nats.Msg{Subject: natsSubject, Header: nats.Header{jetstream.MsgIDHeader: {id}}, Data: pack(writes)}
}

func (t *natsTarget) Write(ctx context.Context, writes []load.Write) error {
	send, ownMessages := publish, false
	switch t.mode {
	case plan.Atomic:
		send, ownMessages = publishAtomic, true
	case plan.Fast:
		send, ownMessages = publishFast, true
	}
	last, err := send(ctx, anyOf(t.writers), writes)
	if err != nil {
		// Part of a fast batch may be stored before the rest is refused.
		if apiErr, ok := errors.AsType[*jetstream.APIError](err); ok && apiErr.Code == http.StatusTooManyRequests && t.mode != plan.Fast {
			settle(writes, load.Refused, 0)
		}
		return err
	}
	settle(writes, load.Committed, last)
	if ownMessages {
		for i := range writes {
			writes[i].Place = t.place(last - uint64(len(writes)-1-i))
		}
	}
	return nil
}

// place hides sequence numbers in fast mode, whose batches interleave and
// whose answers name only the last message.
func (t *natsTarget) place(sequence uint64) uint64 {
	if t.mode == plan.Fast {
		return 0
	}
	return sequence
}

func publish(ctx context.Context, js jetstream.JetStream, writes []load.Write) (uint64, error) {
	return request(ctx, js.Conn(), natsMessage(writes))
}

// request is what PublishAsync puts on the wire, without that call's own window and retries.
func request(ctx context.Context, conn *nats.Conn, m *nats.Msg) (sequence uint64, err error) {
	reply, err := conn.RequestMsgWithContext(ctx, m)
	if err != nil {
		return 0, err
	}
	var ack struct {
		Error    *jetstream.APIError `json:"error"`
		Sequence uint64              `json:"seq"`
	}
	if err := json.Unmarshal(reply.Data, &ack); err != nil {
		return 0, fmt.Errorf("answer %q with headers %v: %w", reply.Data, reply.Header, err)
	}
	if ack.Error != nil {
		return 0, ack.Error
	}
	return ack.Sequence, nil
}

// publishAtomic waits for the commit alone. The library's publisher would also
// wait for an answer to the first message.
func publishAtomic(ctx context.Context, js jetstream.JetStream, writes []load.Write) (uint64, error) {
	batch := strconv.FormatUint(writes[0].ID.Number(), 36)
	message := func(i int) *nats.Msg {
		m := natsMessage(writes[i : i+1])
		m.Header.Set("Nats-Batch-Id", batch)
		m.Header.Set("Nats-Batch-Sequence", strconv.Itoa(i+1))
		return m
	}
	last := len(writes) - 1
	for i := range last {
		if err := js.Conn().PublishMsg(message(i)); err != nil {
			return 0, err
		}
	}
	commit := message(last)
	commit.Header.Set("Nats-Batch-Commit", "1")
	return request(ctx, js.Conn(), commit)
}

func publishFast(ctx context.Context, js jetstream.JetStream, writes []load.Write) (uint64, error) {
	publisher, err := jetstreamext.NewFastPublisher(js, jetstreamext.FastPublishFlowControl{Flow: 1000, MaxOutstandingAcks: 2})
	if err != nil {
		return 0, err
	}
	last := len(writes) - 1
	for i := range last {
		if _, err := publisher.AddMsg(natsMessage(writes[i : i+1])); err != nil {
			return 0, err
		}
	}
	ack, err := publisher.CommitMsg(ctx, natsMessage(writes[last:]))
	if err != nil {
		return 0, err
	}
	return ack.Sequence, nil
}

func (t *natsTarget) ReadBack(ctx context.Context, _ load.ID, visit load.Visitor) error {
	info, err := t.stream.Info(ctx)
	if err != nil {
		return err
	}
	consumer, err := t.stream.OrderedConsumer(ctx, jetstream.OrderedConsumerConfig{
		DeliverPolicy: jetstream.DeliverByStartSequencePolicy, OptStartSeq: t.since + 1,
	})
	if err != nil {
		return err
	}
	messages, err := consumer.Messages(jetstream.PullMaxBytes(16 << 20))
	if err != nil {
		return err
	}
	defer messages.Stop()
	defer context.AfterFunc(ctx, messages.Stop)()
	for sequence := t.since; sequence < info.State.LastSeq; {
		m, err := messages.Next()
		if err != nil {
			return fmt.Errorf("after message %d of %d: %w", sequence, info.State.LastSeq, err)
		}
		meta, err := m.Metadata()
		if err != nil {
			return err
		}
		sequence = meta.Sequence.Stream
		id, err := natsIDs.DecodeString(m.Headers().Get(jetstream.MsgIDHeader))
		if err != nil {
			return err
		}
		if err := unpack(id, m.Data(), t.place(sequence), visit); err != nil {
			return err
		}
	}
	return nil
}

func (*natsTarget) BodyBytes() int { return load.BodyBytes }

func (t *natsTarget) Close() {
	for _, js := range append(t.writers, t.admin) {
		js.Conn().Close()
	}
}

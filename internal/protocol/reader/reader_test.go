package reader

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// script plays the validator's loop. Its one gateway gives each write its position as its ID.
type script struct {
	*Reader
	t    *testing.T
	disk *memdisk.Disk
}

func newScript(t *testing.T) *script {
	s := &script{t: t, disk: memdisk.New()}
	log, _, err := logstore.Open(s.disk, logstore.Options{})
	s.must(err)
	snapshot, err := state.Found(state.Founding{Members: []*wire.Member{{Name: "a", Voter: 1}}})
	s.must(err)
	s.Reader = New(log, &state.State{}, batches.DefaultCacheBytes)
	s.state.Restore(snapshot)
	index, err := ids.Open(s.disk, s.Source(), ids.Options{})
	s.must(err)
	s.SetIndex(index)
	s.IndexTimes(s.disk, testBlock)
	key := api.NewSigner(api.Ed25519, [api.KeyBytes]byte{1}).PublicKey()
	add, err := state.Encode(&api.Command{AddGateways: []api.NewGateway{{Name: "shop", PublicKey: key[:]}}})
	s.must(err)
	s.command(add)
	return s
}

func (s *script) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// apply takes an entry as far as it goes before it is published.
func (s *script) apply(data []byte) {
	e := &raftpb.Entry{Index: new(s.log.Last().Index + 1), Term: new(uint64(1)), Data: data}
	s.must(errors.Join(s.log.Append([]*raftpb.Entry{e}, logstore.State{Term: 1}), s.log.Sync()))
	applied, err := s.state.Apply(e)
	s.must(errors.Join(err, applied.Err))
	batch, err := s.OpenNext(e)
	s.must(err)
	s.index.Load().Add(batch.First, batch.Heads)
}

func (s *script) command(c *wire.Command) {
	data, err := proto.Marshal(c)
	s.must(err)
	s.apply(record.CommandData(data))
	s.Publish(s.log.Last())
}

func (s *script) batch(level record.Level, payloads ...string) []byte {
	first := s.log.Last().Position + 1
	var rows [][]byte
	for i, payload := range payloads {
		key := record.Key{Gateway: 1, ID: api.ID{byte(first) + byte(i)}}
		r := record.Record{Key: key, KeyVersion: 1, Signature: make([]byte, api.SignatureBytes), Payload: []byte(payload)}
		rows = append(rows, r.Append(nil))
	}
	draft, err := record.Pack(level, rows, record.Quick)
	s.must(err)
	return draft.Place(first, record.Date{})
}

func (s *script) commit(level record.Level, payloads ...string) {
	s.apply(s.batch(level, payloads...))
	s.Publish(s.log.Last())
}

// reads expects a page, as "position payload" for each record and then "next/last".
func (s *script) reads(from uint64, limit int, want ...string) {
	s.t.Helper()
	var got []string
	page, err := s.Scan(from, limit, api.Filter{}, func(r *api.Record) {
		got = append(got, fmt.Sprint(r.Position, " ", strings.TrimSpace(string(r.Payload))))
	})
	if s.must(err); !slices.Equal(append(got, fmt.Sprint(page.Next, "/", page.Last)), want) {
		s.t.Errorf("reading from %d gave %q and %d/%d, want %q", from, got, page.Next, page.Last, want)
	}
}

func (s *script) refuses(from uint64, want api.Reason) *api.Error {
	s.t.Helper()
	_, err := s.Scan(from, 10, api.Filter{}, func(r *api.Record) { s.t.Errorf("position %d was read", r.Position) })
	failure, ok := errors.AsType[*api.Error](err)
	if !ok || failure.Reason != want {
		s.t.Fatalf("reading from %d gave %v, want %s", from, err, want)
	}
	return failure
}

func padded(text string, size int) string { return fmt.Sprintf("%-*s", size, text) }

func TestAPageRunsAcrossBatchesOfBothFormats(t *testing.T) {
	s := newScript(t)
	s.reads(0, 10, "1/0")
	s.commit(record.Level1, "a", "b")
	s.apply(nil)
	s.commit(record.Level2, padded("c", 500), padded("d", 500))
	s.reads(0, 10, "1 a", "2 b", "3 c", "4 d", "5/4")
	s.reads(2, 2, "2 b", "3 c", "4/4")
	s.reads(9, 10, "9/4")
}

func TestAPageIsBoundedByRecordBytesHoweverWellTheyCompress(t *testing.T) {
	s := newScript(t)
	const fit = api.MaxPageBytes / api.MaxPayloadBytes
	for range fit + 2 {
		s.commit(record.Level2, padded("", api.MaxPayloadBytes))
	}
	page, err := s.Scan(1, api.MaxPageRecords, api.Filter{}, func(*api.Record) {})
	if s.must(err); page.Next != fit+1 {
		t.Errorf("the page held %d of the largest records, want %d", page.Next-1, fit)
	}
}

func TestRecordsAppearAndWakeATailOnlyWhenPublished(t *testing.T) {
	s := newScript(t)
	_, more := s.Applied()
	woken := func() bool {
		select {
		case <-more:
			return true
		default:
			return false
		}
	}
	s.apply(nil)
	s.Publish(s.log.Last())
	s.apply(s.batch(record.Level2, "a"))
	if s.reads(1, 10, "1/0"); woken() {
		t.Error("a tail was woken with no record to read")
	}
	s.Publish(s.log.Last())
	if s.reads(1, 10, "1 a", "2/1"); !woken() {
		t.Error("a tail was not woken")
	}
}

func TestATrimHidesRecordsAtOnceAndKeepsTheirPositions(t *testing.T) {
	s := newScript(t)
	s.commit(record.Level2, "a", "b")
	through := s.log.Last()
	s.commit(record.Level2, "c")
	s.command(&wire.Command{Trim: wire.MarkOf(through)})
	s.reads(0, 10, "3 c", "4/3")
	if failure := s.refuses(2, api.Trimmed); failure.FirstPosition != 3 {
		t.Errorf("the log is said to start at %d", failure.FirstPosition)
	}
	for id, want := range map[byte]string{2: "true 2 true ", 3: "true 3 false c", 4: "false 0 false "} {
		r, found, err := s.Lookup("shop", api.ID{id})
		if s.must(err); fmt.Sprintf("%v %d %v %s", found, r.Position, r.Trimmed, r.Payload) != want {
			t.Errorf("ID %d gave %v and %+v, want %s", id, found, r, want)
		}
	}
}

// So it is on a validator that has lost a file, which the others have since trimmed.
func TestALookupIsRefusedWhileTheIndexLacksTrimmedIDs(t *testing.T) {
	s := newScript(t)
	s.commit(record.Level2, "a")
	through := s.log.Last()
	s.must(s.log.Rotate())
	s.command(&wire.Command{Trim: wire.MarkOf(through)})
	s.must(s.log.TrimThrough(through.Index))
	s.batches = batches.New(s.log, batches.DefaultCacheBytes)
	s.batches.SetReadable(s.log.Last().Index)
	if _, _, err := s.Lookup("shop", api.ID{1}); api.ReasonOf(err) != api.Repairing {
		t.Errorf("the lookup gave %v", err)
	}
}

func TestAPageEndsBeforeABatchThatCannotBeUnpacked(t *testing.T) {
	s := newScript(t)
	s.commit(record.Level2, "a")
	spoiled := s.batch(record.Level2, padded("b", 500))
	s.apply(spoiled[:len(spoiled)-1])
	s.commit(record.Level2, "c")
	s.reads(1, 10, "1 a", "2/3")
	_ = s.refuses(2, api.Repairing)
	s.reads(3, 10, "3 c", "4/3")
}

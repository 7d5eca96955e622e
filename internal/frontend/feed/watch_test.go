package feed

import (
	"errors"
	"testing"
	"testing/synctest"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/reader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// watching gives a fake the watches of a reader that has no records.
type watching struct {
	*servicetest.Fake
	watches *reader.Reader
}

func (w watching) Watch(gateway string) (*reader.Watch, error) { return w.watches.Watch(gateway) }

func stateWithShop(t *testing.T) *state.State {
	founded, err := state.Found(state.Founding{Members: []*wire.Member{{Name: "a", Voter: 1}}})
	page, pageErr := state.DecodePage(0, &wire.GatewayPage{Gateways: []*wire.GatewayPage_Gateway{{Name: "shop-17"}}})
	if err != nil || pageErr != nil {
		t.Fatal(err, pageErr)
	}
	var s state.State
	s.Restore(state.Snapshot{Checkpoint: founded.Checkpoint, Pages: []*state.Page{page}})
	return &s
}

// outrun is a log that gains another gateway's record just after each look at its end.
type outrun struct {
	watching
	t   *testing.T
	log *logstore.Log
}

func (o outrun) End() api.Cursor {
	defer o.grow()
	return o.Fake.End()
}

func (o outrun) grow() {
	writes := servicetest.Writes(1, 1)
	writes[0].Gateway, writes[0].ID[0] = "other", byte(o.log.Last().Position)
	o.Commit(writes)
	row := record.Record{Key: record.Key{Gateway: 2, ID: writes[0].ID}, KeyVersion: 1, Signature: writes[0].Signature}
	draft, err := record.Pack(record.Level6, [][]byte{row.Append(nil)}, record.Quick)
	if err != nil {
		o.t.Fatal(err)
	}
	e := &raftpb.Entry{Index: new(o.log.Last().Index + 1), Term: new(uint64(1)), Data: draft.Place(o.log.Last().Position+1, record.Date{})}
	if err := errors.Join(o.log.Append([]*raftpb.Entry{e}, logstore.State{Term: 1}), o.log.Sync()); err != nil {
		o.t.Fatal(err)
	}
	o.watches.Publish(o.log.Last())
	o.watches.Deal()
}

// A cursor beyond the end that the reader has seen names no filter, so a read of everything would go on from it.
func TestAGatewaysTailGivesNoCursorThatForgetsItsFilter(t *testing.T) {
	log, _, err := logstore.Open(memdisk.New(), logstore.Options{})
	if err != nil {
		t.Fatal(err)
	}
	svc := outrun{watching{servicetest.New(), reader.New(log, stateWithShop(t), 1<<20)}, t, log}
	tail, err := Open(t.Context(), svc, limits.NewFor(1, config.Limits{Readers: 1}), Request{
		Token: servicetest.ReadToken, Filter: api.Filter{Gateway: "shop-17"}, Encode: func(piece []byte, _ *api.Record) []byte { return piece },
	})
	if err != nil {
		t.Fatal(err)
	}
	defer tail.Close()
	for least := range uint64(3) {
		if _, err := tail.Piece(t.Context()); err != nil {
			t.Fatal(err)
		}
		if cursor := tail.Cursor(); cursor.Position <= least || cursor.Term == 0 || cursor.CheckFilter(api.Filter{}) == nil {
			t.Fatalf("piece %d ends with the cursor %#v", least+1, cursor)
		}
	}
}

// Thousands of tails that resume together would wait in a lane until their clients gave up, and then begin again.
func TestAGatewaysTailWaitsInNoLaneEvenForItsFirstPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		svc, budget := watching{servicetest.New(), reader.New(nil, stateWithShop(t), 0)}, limits.NewFor(1, config.Limits{Readers: 1})
		svc.Commit(servicetest.Writes(3, 1))
		taken := make(chan struct{})
		defer close(taken)
		for _, lane := range []*limits.Lane{budget.Live, budget.Search} {
			go lane.Run(t.Context(), 0, func() uint64 { <-taken; return 0 }) //nolint:errcheck // it has its turn at once
		}
		synctest.Wait()
		tail, err := Open(t.Context(), svc, budget, Request{
			Token: servicetest.ReadToken, Filter: api.Filter{Gateway: "shop-17"}, Encode: func(piece []byte, _ *api.Record) []byte { return append(piece, 0) },
		})
		if err != nil {
			t.Fatal(err)
		}
		defer tail.Close()
		if piece, err := tail.Piece(t.Context()); err != nil || len(*piece) != 3 {
			t.Errorf("it got %v, with %v", piece, err)
		}
	})
}

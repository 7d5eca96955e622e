package reader

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/record"
)

var shops = []string{"shop", "rare", "idle"}

func (s *script) addShops() {
	for i, name := range shops[1:] {
		key := api.NewSigner(api.Ed25519, [api.KeyBytes]byte{2, byte(i)}).PublicKey()
		add, err := state.Encode(&api.Command{AddGateways: []api.NewGateway{{Name: name, PublicKey: key[:]}}})
		s.must(err)
		s.command(add)
	}
}

// commitAt commits a record for each of the gateways' numbers.
func (s *script) commitAt(level record.Level, date record.Date, payloadBytes int, gateways ...uint32) {
	first := s.log.Last().Position + 1
	var rows [][]byte
	for i, gateway := range gateways {
		r := record.Record{Signature: make([]byte, api.SignatureBytes), Payload: []byte(padded(fmt.Sprint(first+uint64(i)), payloadBytes))}
		r.Gateway = gateway
		copy(r.ID[:], r.Payload)
		rows = append(rows, r.Append(nil))
	}
	draft, err := record.Pack(level, rows, record.Quick)
	s.must(err)
	s.apply(draft.Place(first, date))
	s.Publish(s.log.Last())
}

// search pages to the end, seeking for each page as a front end does.
func (s *script) search(from uint64, limit int, filter api.Filter) (positions []uint64, undated uint64, err error) {
	for page := (api.Page{Next: from}); ; {
		from, err := s.Seek(page.Next, filter)
		if err != nil {
			return positions, undated, err
		}
		page, err = s.Scan(from, limit, filter, func(r *api.Record) {
			if string(r.Payload) != padded(fmt.Sprint(r.Position), len(r.Payload)) {
				s.t.Fatalf("position %d holds %.20q", r.Position, r.Payload)
			}
			positions = append(positions, r.Position)
		})
		if undated += page.Undated; err != nil || page.Next > page.Last {
			return positions, undated, err
		}
	}
}

func TestAScanThatFindsNothingStopsEarlyAndSaysWhere(t *testing.T) {
	s := newScript(t)
	s.addShops()
	for range 8 {
		s.commitAt(record.Level1, record.Date{}, api.MaxPayloadBytes, 1, 1) // larger than a sift's buffer
	}
	s.commitAt(record.Level2, record.Date{UnixMilli: 5, Known: true}, 40, 1, 2)
	s.batches = batches.New(s.log, 0)
	s.batches.SetReadable(s.log.Last().Index)
	rare := api.Filter{Gateway: "rare"}
	page, err := s.Scan(1, 10, rare, func(r *api.Record) { t.Errorf("one scan went as far as position %d", r.Position) })
	if s.must(err); page.Next == 1 || page.Next > page.Last {
		t.Errorf("it gave %+v", page)
	}
	if got, _, err := s.search(0, 10, rare); err != nil || !slices.Equal(got, []uint64{18}) {
		t.Errorf("the whole search gave %v and %v", got, err)
	}
	if _, err := s.Seek(0, api.Filter{Gateway: "shpo"}); !errors.Is(err, ErrUnknownGateway) {
		t.Errorf("a mistyped name gave %v", err)
	}
}

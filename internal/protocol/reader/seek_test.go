package reader

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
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
func (s *script) search(limit int, filter api.Filter) (positions []uint64, page api.Page, err error) {
	for {
		from, err := s.Seek(page.Next, filter)
		if err != nil {
			return positions, page, err
		}
		page, err = s.Scan(from, limit, filter, func(r *api.Record) {
			if string(r.Payload) != padded(fmt.Sprint(r.Position), len(r.Payload)) {
				s.t.Fatalf("position %d holds %.20q", r.Position, r.Payload)
			}
			positions = append(positions, r.Position)
		})
		if err != nil || page.Done || page.Next > page.Last {
			return positions, page, err
		}
	}
}

// dated is a record of the model, whose time is zero if it has none.
type dated struct {
	time    int64
	gateway uint32
}

// picks is the rule as api.Filter states it.
func picks(log []dated, i int, since, until int64, gateway uint32) bool {
	tooEarly := slices.ContainsFunc(log[i:], func(r dated) bool { return r.time != 0 && r.time < since })
	tooLate := until != 0 && slices.ContainsFunc(log[:i+1], func(r dated) bool { return r.time >= until })
	return !tooEarly && !tooLate && (gateway == 0 || log[i].gateway == gateway)
}

func TestFiltersPickWhatTheRuleSaysOrReportATrim(t *testing.T) {
	refused, passedATrim := 0, 0
	for seed := range uint64(60) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newScript(t)
		s.addShops()
		var log []dated
		var trim record.Mark
		date, oldBatches, trimAfter := record.Date{}, random.IntN(4), random.IntN(60)
		for i := range 30 {
			level := record.Level1
			if i >= oldBatches {
				// Two batches may share a date, but not with an undated one between them.
				step := int64(1 + random.IntN(3))
				if date.Known {
					step--
				}
				level, date = record.Level2, date.Next(record.Level2, time.UnixMilli(max(date.UnixMilli, 10)+step), random.IntN(4) > 0)
			}
			gateways := make([]uint32, 1+random.IntN(4)*random.IntN(30))
			for j := range gateways {
				gateways[j] = 1 + uint32(random.IntN(40)/39)
				when, _ := date.Time()
				log = append(log, dated{api.Time{Time: when}.Milliseconds(), gateways[j]})
			}
			if s.commitAt(level, date, 40, gateways...); i == trimAfter {
				trim = s.log.Last()
				s.command(&wire.Command{Trim: wire.MarkOf(trim)})
			}
		}
		if seed%2 == 0 { // so that reads go to the disk
			s.batches = batches.New(s.log, 0)
			s.batches.SetReadable(s.log.Last().Index)
		}
		for range 30 {
			since, until, gateway := random.Int64N(2)*random.Int64N(50), int64(0), random.Uint32N(4)
			if random.IntN(2) == 0 {
				until = since + 1 + random.Int64N(30)
			}
			filter := api.Filter{Since: api.TimeOf(since).Time, Until: api.TimeOf(until).Time, Gateway: append([]string{""}, shops...)[gateway]}
			var want []uint64
			for i := range log {
				if picks(log, i, since, until, gateway) {
					want = append(want, uint64(i+1))
				}
			}
			got, page, err := s.search(1+random.IntN(200), filter)
			failure, _ := errors.AsType[*api.Error](err)
			provenEarlier := slices.ContainsFunc(log[trim.Position:], func(r dated) bool { return r.time != 0 && r.time < since })
			if trim.Position > 0 && !provenEarlier {
				if refused++; failure == nil || failure.Reason != api.Trimmed || failure.FirstPosition != trim.Position+1 {
					t.Fatalf("seed %d: %+v reaches below position %d, and gave %v", seed, filter, trim.Position+1, err)
				}
				continue
			}
			if trim.Position > 0 {
				passedATrim++
			}
			if done := until != 0 && date.UnixMilli >= until; err != nil || !slices.Equal(got, want) || page.Done != done {
				t.Fatalf("seed %d: %+v gave %v, %+v and %v; want %v, and done %v", seed, filter, got, page, err, want, done)
			}
		}
	}
	if refused == 0 || passedATrim == 0 {
		t.Errorf("%d searches met a trim and %d began after one", refused, passedATrim)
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
	if got, _, err := s.search(10, rare); err != nil || !slices.Equal(got, []uint64{18}) {
		t.Errorf("the whole search gave %v and %v", got, err)
	}
	if page, err := s.Scan(19, 10, api.Filter{Until: time.UnixMilli(5)}, nil); err != nil || !page.Done {
		t.Errorf("past the end of a range and of the log, it gave %+v and %v", page, err)
	}
	if _, err := s.Seek(0, api.Filter{Gateway: "shpo"}); !errors.Is(err, ErrUnknownGateway) {
		t.Errorf("a mistyped name gave %v", err)
	}
}

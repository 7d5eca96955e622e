package reader

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/batches"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

const (
	testBlock = 6
	second    = 1000
	hour      = 3600 * second
	origin    = 1_900_000_000_000
)

// stored is a record of the model. Its times are milliseconds since 1970, or zero for none.
type stored struct {
	time, created int64
	gateway       uint32
}

func (s *script) commitStored(date record.Date, records []stored) {
	first := s.log.Last().Position + 1
	var rows [][]byte
	for i, model := range records {
		r := record.Record{Signature: make([]byte, api.SignatureBytes), Payload: fmt.Append(nil, first+uint64(i))}
		r.Gateway = model.gateway
		version := map[bool]uint64{true: 0x7000, false: 0x4000}[model.created != 0]
		binary.BigEndian.PutUint64(r.ID[:], uint64(model.created)<<16|version)
		binary.BigEndian.PutUint64(r.ID[8:], 1<<63|first+uint64(i))
		rows = append(rows, r.Append(nil))
	}
	draft, err := record.Pack(record.Level4, rows, record.Quick)
	s.must(err)
	s.apply(draft.Place(first, date))
	s.Publish(s.log.Last())
}

func (s *script) fillTimes(from uint64) {
	for last := s.log.Last().Position; from+s.times.Block() <= last+1; {
		var err error
		from, err = s.times.Fill(max(from, s.log.Base().Position+1), last, 1<<20)
		s.must(err)
	}
}

func (s *script) invert(from uint64) {
	for v := (timeindex.Inversion{From: from}); v.Due(s.times, s.log.Last().Position); {
		s.must(v.Step(s.times, s.log.Base().Position+1, 500))
	}
}

// restart forgets all that is in memory, but for the state.
func (s *script) restart(folder disk.FS, block int) {
	s.batches = batches.New(s.log, 0)
	s.batches.SetReadable(s.log.Last().Index)
	s.IndexTimes(folder, block)
	s.state.Restore(s.state.Snapshot())
}

// history commits records under clocks that jump, with stragglers and undated ones. It trims
// now and then, as this release does or as one that notes no times.
func (s *script) history(random *rand.Rand, trims, notesTrims bool) (log []stored) {
	s.addShops()
	var date record.Date
	present, offset, undatedIDs := int64(origin), int64(0), random.IntN(3)
	for range 50 {
		if present += random.Int64N(5 * second); random.IntN(25) == 0 {
			offset = random.Int64N(2) * (random.Int64N(2*hour) - hour)
		}
		date = date.Next(record.Level4, time.UnixMilli(present+offset), random.IntN(20) > 0)
		committed, _ := date.Time()
		records := make([]stored, 1+random.IntN(20))
		for i := range records {
			records[i] = stored{api.Time{Time: committed}.Milliseconds(), present - random.Int64N(second), 1 + uint32(random.IntN(10)/9)}
			if n := random.IntN(30); n < undatedIDs {
				records[i].created = 0
			} else if n < 6 {
				records[i].created -= random.Int64N(hour)
			}
		}
		s.commitStored(date, records)
		if log = append(log, records...); trims && random.IntN(25) == 0 {
			through := s.log.Last()
			s.must(s.log.Rotate())
			if s.command(&wire.Command{Trim: wire.MarkOf(through)}); notesTrims {
				s.state.SetTrimmedTimes(s.noted(through.Position, trimBytes))
			}
			s.must(s.log.TrimThrough(through.Index))
			s.must(s.times.Prune(through.Position + 1))
		} else if random.IntN(10) == 0 {
			s.fillTimes(1 + random.Uint64N(uint64(len(log))))
		} else if len(log)%7 == 0 {
			s.invert(uint64(len(log)) / 2)
		}
	}
	return log
}

// query is a filter of the model, whose bounds are zero if they are absent.
type query struct {
	time, created [2]int64
	gateway       uint32
	include       bool
}

func drawQuery(random *rand.Rand, log []stored) (q query) {
	around := func(at int64) (bounds [2]int64) {
		bounds[0] = max(at, origin-2*hour) - random.Int64N(2)*random.Int64N(10*second)
		bounds[1] = bounds[0] + 1 + random.Int64N(2)*random.Int64N(20*second)
		if open := random.IntN(5); open < 2 {
			bounds[open] = 0
		}
		return bounds
	}
	near, kind := log[random.IntN(len(log))], random.IntN(5)
	if kind <= 2 {
		q.time = around(near.time)
	}
	if kind >= 2 {
		q.created = around(near.created)
	}
	q.gateway, q.include = random.Uint32N(2)*random.Uint32N(4), random.IntN(4) == 0
	return q
}

func (q query) filter() api.Filter {
	at := func(ms int64) time.Time { return api.TimeOf(ms).Time }
	return api.Filter{
		Since: at(q.time[0]), Until: at(q.time[1]), CreatedSince: at(q.created[0]), CreatedUntil: at(q.created[1]),
		IncludeUndated: q.include, Gateway: append([]string{""}, shops...)[q.gateway],
	}
}

// mayHold reports whether the times on either side of a record with none leave room for the range.
func (q query) mayHold(log []stored, position uint64) bool {
	previous, next := int64(0), int64(math.MaxInt64)
	for i, r := range log {
		if r.time != 0 && uint64(i) < position {
			previous = r.time
		} else if r.time != 0 {
			next = r.time
			break
		}
	}
	return next < previous || next >= q.time[0] && (q.time[1] == 0 || previous < q.time[1])
}

// startsAfterTrim reports whether the range begins after the first time that is kept, and that after all trimmed ones.
func (q query) startsAfterTrim(log []stored, first uint64) bool {
	at := slices.IndexFunc(log[first-1:], func(r stored) bool { return r.time != 0 })
	if at < 0 || q.include {
		return false
	}
	next := log[int(first)-1+at].time
	return q.time[0] > next && !slices.ContainsFunc(log[:first-1], func(r stored) bool { return r.time > next })
}

// fullRead applies the test to every record from a position on.
func (q query) fullRead(log []stored, from uint64) (positions []uint64, undated uint64) {
	outside := func(at int64, bounds [2]int64) bool {
		return at != 0 && (at < bounds[0] || bounds[1] != 0 && at >= bounds[1])
	}
	lacks := func(at int64, bounds [2]int64) bool { return at == 0 && bounds != [2]int64{} }
	for position := max(from, 1); position <= uint64(len(log)); position++ {
		switch r := log[position-1]; {
		case q.gateway != 0 && q.gateway != r.gateway, outside(r.time, q.time), outside(r.created, q.created):
		case !q.include && lacks(r.time, q.time) && !q.mayHold(log, position):
		case !q.include && (lacks(r.time, q.time) || lacks(r.created, q.created)):
			undated++
		default:
			positions = append(positions, position)
		}
	}
	return positions, undated
}

func (s *script) timesFiles() []string {
	names, err := s.disk.List()
	s.must(err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, timeindex.FilePrefix) })
}

func TestARangeEqualsAFullReadOfAllHistoryOrReportsATrim(t *testing.T) {
	var refused, passedATrim, countedTrimmed, unknown int
	for seed := range uint64(120) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newScript(t)
		log := s.history(random, seed%2 == 0, seed%8 != 0)
		switch seed % 5 {
		case 0, 1:
			s.fillTimes(1)
		case 2: // the files are of another history, as after a restore
			other := newScript(t)
			other.history(random, false, false)
			other.fillTimes(1)
			other.invert(1)
			for _, name := range other.timesFiles() {
				data, err := disk.ReadChecked(other.disk, name)
				s.must(err)
				s.must(disk.WriteChecked(s.disk, name, data[:len(data)-random.IntN(2)]))
			}
		}
		s.restart(s.disk, testBlock)
		for range 40 {
			q, from := drawQuery(random, log), random.Uint64N(2)*random.Uint64N(uint64(len(log)))
			want, wantUndated := q.fullRead(log, from)
			_, held := q.fullRead(log, max(from, s.First()))
			if page, _ := s.Scan(max(from, 1), 1, q.filter(), func(*api.Record) {}); page.UndatedUnknown {
				if unknown, wantUndated = unknown+1, held; q.startsAfterTrim(log, s.First()) {
					t.Fatalf("seed %d: %+v has no count, though no trimmed record can belong to it", seed, q)
				}
				gone, undated := log[:s.First()-1], func(r stored) bool { return r.time == 0 }
				mixed := slices.ContainsFunc(gone, undated) && slices.ContainsFunc(gone, func(r stored) bool { return !undated(r) })
				if !mixed && seed%8 != 0 && q.gateway == 0 && from <= 1 && q.created == [2]int64{} {
					t.Fatalf("seed %d: %+v has no count, though every trim was noted", seed, q)
				}
			} else if q.startsAfterTrim(log, s.First()) { // even if the dates went back, and forward again
				wantUndated = held
			}
			got, undated, err := s.search(from, 1+random.IntN(100), q.filter())
			if meetsTrim := max(from, 1) < s.First(); meetsTrim && api.ReasonOf(err) == api.Trimmed {
				refused++
				continue
			} else if meetsTrim {
				passedATrim++
			}
			if undated > held {
				countedTrimmed++
			}
			if err != nil || !slices.Equal(got, want) || undated != wantUndated {
				t.Fatalf("seed %d: %+v from %d gave %v, %d undated and %v; want %v and %d", seed, q, from, got, undated, err, want, wantUndated)
			}
		}
	}
	if refused < 100 || passedATrim < 100 || countedTrimmed == 0 || unknown == 0 {
		t.Errorf("%d searches met a trim, %d passed one, %d counted trimmed records, and %d could not", refused, passedATrim, countedTrimmed, unknown)
	}
}

func TestARangeAfterAllTrimmedTimesNeverReportsATrim(t *testing.T) {
	outcomes := map[api.Reason]int{}
	for seed := range uint64(40) {
		random, s := rand.New(rand.NewPCG(seed, 3)), newScript(t)
		log, latest := s.history(random, true, true), int64(origin-3*hour)
		for _, r := range log[:s.First()-1] {
			latest = max(latest, r.time)
		}
		for range 20 {
			params := query{time: [2]int64{latest + 1}, gateway: random.Uint32N(3)}.filter().Params()
			params["undated"] = []string{"", api.UndatedCount}[random.IntN(2)]
			filter, _ := api.ParseFilter(func(name string) string { return params[name] })
			_, err := s.Scan(1+random.Uint64N(2)*random.Uint64N(s.First()), 1, filter, func(*api.Record) {})
			if outcomes[api.ReasonOf(err)]++; err != nil && (api.ReasonOf(err) != api.Malformed || params["undated"] != "") {
				t.Fatalf("seed %d: %v gave %v", seed, params, err)
			}
		}
	}
	if outcomes[api.Malformed] == 0 || outcomes[""] == 0 {
		t.Errorf("the outcomes were %v", outcomes)
	}
}

func TestNoRecordGetsAheadOfTheCountOfUndatedOnes(t *testing.T) {
	s := newScript(t)
	s.addShops()
	s.commitStored(record.Date{UnixMilli: origin, Known: true}, []stored{{origin, origin, 1}, {origin, 0, 1}, {origin, origin, 1}})
	visited := 0
	page, err := s.Scan(1, 10, query{created: [2]int64{origin}}.filter(), func(*api.Record) { visited++ })
	if err != nil || visited != 1 || page.Undated != 1 || page.Next != 3 {
		t.Errorf("it visited %d records, and gave %+v and %v", visited, page, err)
	}
}

func TestATrimmedSpellOfFastClocksLeavesThePresentReadable(t *testing.T) {
	s := newScript(t)
	for _, at := range []int64{origin, origin + 9000*hour, origin + hour} {
		s.commitStored(record.Date{UnixMilli: at, Known: true}, []stored{{at, at, 1}})
	}
	s.command(&wire.Command{Trim: wire.MarkOf(s.log.Last())})
	for since, want := range map[int64]api.Reason{origin + hour: api.Trimmed, origin + hour + 1: "", origin + 8999*hour + 1: api.Trimmed} {
		bounds := [2]int64{since, since + hour}
		for _, q := range []query{{time: bounds}, {created: bounds}} {
			if _, _, err := s.search(0, 1, q.filter()); api.ReasonOf(err) != want {
				t.Errorf("%+v gave %v, want %q", q, err, want)
			}
		}
	}
}

// overtakenLog calls before ahead of each walk.
type overtakenLog struct {
	timeindex.Log
	before func()
}

func (l overtakenLog) Walk(from, through uint64, visit batches.Visitor) error {
	l.before()
	return l.Log.Walk(from, through, visit)
}

func TestADeletionDuringASeekLeavesLaterRangesReadable(t *testing.T) {
	s := newScript(t)
	s.commitStored(record.Date{UnixMilli: origin, Known: true}, []stored{{origin, origin, 1}})
	through := s.log.Last()
	s.must(s.log.Rotate())
	s.command(&wire.Command{Trim: wire.MarkOf(through)})
	noted := s.noted(through.Position, trimBytes)
	s.restart(s.disk, testBlock)
	s.times = timeindex.New(s.disk, overtakenLog{s.batches, func() {
		s.state.SetTrimmedTimes(noted)
		s.must(s.log.TrimThrough(through.Index))
	}}, testBlock)
	if _, _, err := s.search(0, 1, query{created: [2]int64{origin + hour}}.filter()); err != nil {
		t.Error(err)
	}
}

// countedDisk counts the bytes that are read from it.
type countedDisk struct {
	disk.FS
	bytes *int
}

type countedFile struct {
	disk.File
	bytes *int
}

func (d countedDisk) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	return countedFile{f, d.bytes}, err
}

func (f countedFile) ReadAt(p []byte, offset int64) (int, error) {
	*f.bytes += len(p)
	return f.File.ReadAt(p, offset)
}

func TestANarrowRangeReadsLittleOfALogWithStragglers(t *testing.T) {
	const block, size = 512, 100
	const count = block*block/size + 1 // which fills one file
	s, random := newScript(t), rand.New(rand.NewPCG(1, 1))
	var log []stored
	for i := range int64(count) {
		at := origin + i*second
		records := slices.Repeat([]stored{{at, at, 1}}, size)
		records[0].created -= random.Int64N(1 + i*second) // five in each block
		s.commitStored(record.Date{UnixMilli: at, Known: true}, records)
		log = append(log, records...)
	}
	counted, bounds := countedDisk{s.disk, new(int)}, [2]int64{origin + 1000*second, origin + 1005*second}
	var err error
	s.log, _, err = logstore.OpenReadOnly(counted, logstore.Options{})
	s.must(err)
	cost := func(what string, q query, most float64) {
		s.restart(counted, block)
		*counted.bytes = 0
		want, _ := q.fullRead(log, 0)
		got, _, err := s.search(0, math.MaxInt32, q.filter())
		if part := float64(*counted.bytes) / float64(s.log.Bytes()); err != nil || !slices.Equal(got, want) || part > most {
			t.Errorf("%s: it read %.3f of the log, and found %d of %d records, with %v", what, part, len(got), len(want), err)
		}
		t.Logf("%s: %d of %d bytes", what, *counted.bytes, s.log.Bytes())
	}
	cost("by time, with no index", query{time: bounds}, 1.1) // only its batch shows that a record is dated
	s.fillTimes(1)
	cost("by time", query{time: bounds}, 0.03)
	cost("by ID", query{created: bounds}, 0.15)
}

//go:build extras

package kafka

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// kind is how a reader keeps its place.
type kind string

const (
	savedCursor kind = "saved cursor"
	ownCursor   kind = "own cursor"
	assigned    kind = "assigned"
	subscribed  kind = "subscribed"
)

var kinds = []kind{savedCursor, ownCursor, assigned, subscribed}

// reader is a consumer, its workers or Kafka client, and an operator who does just what the manual and the answers say.
type reader struct {
	*history
	name   string
	kind   kind
	random *rand.Rand
	shards []*books
	// lastMove is what the last answer gave for a Kafka client's login, and knownMove what the running one has there.
	lastMove, knownMove uint64
	// steps is for the report of a failure.
	steps []string
}

// books is what one shard has made of its records.
type books struct {
	index uint32
	// held is by position.
	held map[uint64]work
	// named has the payloads that an error or an answer has given up.
	named map[string]bool
	// strayed is set from when a restore is given up until the shard has been resumed.
	strayed bool
	// cursor is a worker's own, and offset that of a Kafka client which is still running.
	cursor api.Cursor
	offset int64
	// epoch is the one that a worker with no cursor is set for.
	epoch uint64
}

type work struct {
	payload string
	cursor  api.Cursor
}

func (h *history) newReader(name string, kind kind, random *rand.Rand) *reader {
	r := &reader{history: h, name: name, kind: kind, random: random}
	for i := range 1 + random.Uint32N(4) {
		r.shards = append(r.shards, &books{index: i, held: map[uint64]work{}, named: map[string]bool{}})
	}
	h.command(api.Command{AddConsumer: &api.AddConsumer{Name: name, Shards: uint32(len(r.shards)), Tokens: []string{"readers"}}})
	return r
}

func (r *reader) note(format string, args ...any) {
	r.steps = append(r.steps, fmt.Sprintf("epoch %d, end %d: ", r.epoch, len(r.transfers))+fmt.Sprintf(format, args...))
}

func (r *reader) fail(format string, args ...any) {
	r.t.Errorf("%s (%s, %d shards): %s, after:\n%s", r.name, r.kind, len(r.shards), fmt.Sprintf(format, args...), strings.Join(r.steps[max(0, len(r.steps)-25):], "\n"))
}

func (r *reader) reached(what string) { r.seen.add(string(r.kind) + ": " + what) }

func (r *reader) listed() []api.ShardStatus {
	found, err := r.weir.Consumers(r.t.Context(), r.name)
	if err != nil {
		r.fail("it is not listed: %v", err)
		return make([]api.ShardStatus, len(r.shards))
	}
	return found[0].Each
}

func (r *reader) step() {
	if r.random.IntN(3) > 0 {
		r.mend()
	}
	if r.random.IntN(6) == 0 {
		r.move()
	}
	if r.random.IntN(5) < 2 {
		r.read()
	}
}

func (r *reader) finish() {
	behind := func(s api.ShardStatus) bool { return s.Lag > 0 || s.State == api.ShardStopped }
	for deadline := time.Now().Add(patience); slices.ContainsFunc(r.listed(), behind) && !r.t.Failed(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.fail("it cannot catch up: %+v", r.listed())
		}
		r.mend()
		r.read()
	}
}

// check demands of each shard that runs all the records up to its cursor, and no undone one.
func (r *reader) check() {
	for i, shard := range r.listed() {
		b, through := r.shards[i], shard.Cursor.Position
		if shard.State == api.ShardStopped {
			continue
		}
		for position, w := range b.held {
			if !r.logHolds(position, w) {
				r.fail("shard %d runs, and holds the undone %s at position %d", i, w.payload, position)
			}
		}
		for at, t := range r.transfers[:through] {
			if t.gateway%len(r.shards) == i && b.held[uint64(at+1)].payload != t.payload && !b.named[t.payload] {
				r.fail("shard %d is at position %d, and has skipped %s at %d", i, through, t.payload, at+1)
			}
		}
	}
}

func (r *reader) logHolds(position uint64, w work) bool {
	return position <= uint64(len(r.transfers)) && r.transfers[position-1].payload == w.payload
}

func (r *reader) take(b *books, payload []byte, cursor api.Cursor, first uint64) {
	w := work{string(payload), cursor}
	if old, again := b.held[cursor.Position]; !r.logHolds(cursor.Position, w) || again && (old.payload != w.payload || r.kind == ownCursor) {
		r.fail("shard %d got %s at position %d, where it holds %q", b.index, payload, cursor.Position, old.payload)
	} else if b.held[cursor.Position] = w; cursor.Position < first {
		r.reached("reads the archive")
	}
}

func (r *reader) undoAfter(b *books, position uint64) {
	r.undo(b, func(w work) bool { return w.cursor.Position > position })
}

func (r *reader) undo(b *books, picks func(work) bool) {
	before := len(b.held)
	if maps.DeleteFunc(b.held, func(_ uint64, w work) bool { return picks(w) }); len(b.held) < before {
		r.reached("undoes")
	}
}

func (r *reader) giveUp(b *books, first, last uint64) {
	for _, t := range r.transfers[first-1 : last] {
		b.named[t.payload] = true
	}
}

// numbersIn returns nil unless the text has the phrase, in which each N stands for a number.
func numbersIn(text, phrase string) (numbers []uint64) {
	found := regexp.MustCompile(strings.ReplaceAll(phrase, "N", `(\d+)`)).FindStringSubmatch(text)
	for _, digits := range found[min(1, len(found)):] {
		n, _ := strconv.ParseUint(digits, 10, 64)
		numbers = append(numbers, n)
	}
	return numbers
}

// resume acts on an answer, and returns a rejection.
func (r *reader) resume(b *books, request api.ResumeConsumer) (answer string, rejected bool) {
	request.Name, request.Shard = r.name, &b.index
	result, err := r.Admin(r.t.Context(), api.Command{ResumeConsumer: &request})
	r.note("shard %d is resumed with %+v: %s, %v", b.index, request, result.Message, err)
	if client.HasReason(err, api.Rejected) {
		return err.Error(), true
	} else if err != nil {
		r.fail("a resume failed: %v", err)
	}
	if n := numbersIn(result.Message, "move:N"); n != nil {
		r.lastMove = n[0]
	}
	if n := numbersIn(result.Message, "undo any work after position N"); n != nil {
		r.undoAfter(b, n[0])
	}
	if n := numbersIn(result.Message, "positions N to N are given up"); n != nil {
		if r.giveUp(b, n[0], n[1]); !request.SkipTrimmed && !request.SkipUnread {
			r.fail("records were given up unasked")
		}
	}
	return result.Message, false
}

// move leaves a Kafka client running, as a careless operator would.
func (r *reader) move() {
	if r.kind == ownCursor || len(r.transfers) == 0 {
		return
	}
	b := r.shards[r.random.IntN(len(r.shards))]
	was := r.listed()[b.index]
	if was.State == api.ShardStopped && b.strayed { // the manual then has the operator go back further
		return
	}
	request := api.ResumeConsumer{From: uint64(len(r.transfers) - r.random.IntN(min(10, len(r.transfers)))), SkipUnread: r.random.IntN(2) == 0}
	if _, rejected := r.resume(b, request); rejected {
		return
	}
	if maps.DeleteFunc(b.held, func(position uint64, _ work) bool { return position >= request.From }); request.From <= was.Cursor.Position {
		r.reached("moves back")
	} else if request.From > was.Cursor.Position+1 {
		r.reached("moves forward")
	}
	if was.State == api.ShardStopped {
		b.offset = 0
	}
}

func (r *reader) mend() {
	for i, shard := range r.listed() {
		switch b := r.shards[i]; {
		case r.kind == ownCursor:
		case shard.State == api.ShardTrimmed:
			if _, rejected := r.resume(b, api.ResumeConsumer{SkipTrimmed: true}); !rejected {
				r.reached("skips a trim")
			}
		case shard.State == api.ShardStopped:
			r.endStop(b)
			b.offset, b.strayed = 0, false
		}
	}
}

func (r *reader) endStop(b *books) {
	for skip := false; len(b.held) > 0; {
		highest := b.held[slices.Max(slices.Collect(maps.Keys(b.held)))].cursor
		request := api.ResumeConsumer{Cursor: highest, SkipTrimmed: skip}
		if r.kind != savedCursor {
			request = api.ResumeConsumer{Position: highest.Position, Epoch: highest.Epoch, SkipTrimmed: skip}
		}
		answer, rejected := r.resume(b, request)
		switch kept := numbersIn(answer, "undo what follows position N"); {
		case !rejected:
			r.reached("names a record")
			return
		case kept != nil:
			r.undoAfter(b, kept[0])
		case strings.Contains(answer, "does not descend"), strings.Contains(answer, "no worker in this epoch"):
			r.undo(b, func(w work) bool { return w.cursor.Epoch == highest.Epoch })
		case strings.Contains(answer, "--skip-trimmed") && !skip:
			skip = true
		default:
			r.fail("a rejection gives no way on")
			return
		}
	}
	answer, _ := r.resume(b, api.ResumeConsumer{From: 1})
	if start := numbersIn(answer, "the log starts at position N"); start != nil {
		r.giveUp(b, 1, start[0]-1)
		r.resume(b, api.ResumeConsumer{From: start[0], SkipUnread: true})
	}
}

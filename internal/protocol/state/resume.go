package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func namesRecord(r *api.ResumeConsumer) bool { return !r.Cursor.IsZero() || r.Epoch != 0 }

func validateResume(r *api.ResumeConsumer) error {
	switch {
	case (r.Position == 0) != (r.Epoch == 0):
		return malformed("resume_consumer.position", "and epoch must come together")
	case r.Epoch != 0 && !r.Cursor.IsZero():
		return malformed("resume_consumer.cursor", "does not go with position and epoch")
	case r.From != 0 && (r.SkipTrimmed || namesRecord(r)):
		return malformed("resume_consumer.from", "does not go with skip_trimmed, cursor or position")
	case r.From == 0 && r.SkipUnread:
		return malformed("resume_consumer.skip_unread", "goes with from")
	}
	return nil
}

// NamedRecord returns the shard that a resume picks and the position that it names, which is zero unless it has both.
func (s *State) NamedRecord(r *api.ResumeConsumer) (shard api.Shard, position uint64) {
	if r == nil {
		return shard, 0
	}
	shard = api.Shard{Index: valueOr(r.Shard, 0), Of: uint32(len(s.Consumers().Named(r.Name).GetShards()))}
	if shard.Index >= shard.Of || r.Shard == nil && shard.Of > 1 {
		return shard, 0
	}
	return shard, cmp.Or(r.Cursor.Position, r.Position)
}

// WithoutTag returns a command with no tag in its cursor, unless that shows the record to be of another shard than the one to resume.
func (s *State) WithoutTag(c *api.Command) (*api.Command, error) {
	if c.ResumeConsumer == nil || c.ResumeConsumer.Cursor.Tag == 0 {
		return c, nil
	}
	r := *c.ResumeConsumer
	consumer, shard := s.Consumers().Named(r.Name), valueOr(r.Shard, 0)
	if shards := uint32(len(consumer.GetShards())); shard < shards && (r.Shard != nil || shards == 1) && r.Cursor.CheckFilter(FilterOf(consumer, shard)) != nil {
		return nil, api.Errorf(api.Rejected, "the cursor was read for another shard or filter than shard %d of consumer %s", shard, r.Name)
	}
	r.Cursor.Tag = 0
	return &api.Command{ResumeConsumer: &r}, nil
}

// resumption is a resume, and the log that it meets.
type resumption struct {
	*api.ResumeConsumer
	cluster *wire.Cluster
	// oldest and unknown are the results of OldestServed.
	oldest  uint64
	unknown error
	// quietThrough is wire.Guard's.
	quietThrough uint64
}

// resumed returns a consumer as a resume leaves it, and the answer. The worker of each shard that changes is fenced.
func resumed(cluster *wire.Cluster, old *wire.Consumer, request *api.ResumeConsumer, readsArchive bool, quietThrough, entry uint64) (*wire.Consumer, string, error) {
	r := resumption{ResumeConsumer: request, cluster: cluster, quietThrough: quietThrough}
	r.oldest, r.unknown = OldestServed(cluster, readsArchive)
	var notes shardNotes
	reached := false
	c, count, err := resumeEach(old, request, func(index int, shard *wire.Shard) (*wire.Shard, error) {
		next, note, err := r.shard(shard)
		if err != nil {
			return nil, err
		}
		if r.From != 0 {
			next.Moved = moveNumber(cluster, entry)
		} else if next != shard && cluster.Level() >= record.Level6 {
			next.Moved = LastMove(shard)
		}
		if r.From != 0 && cluster.Level() >= record.Level6 {
			next.MovedTo, next.MovedPastUnread = r.From, r.SkipUnread
		}
		notes.add(index, note)
		reached = reached || next.Position+1 == r.From
		return next, nil
	})
	if err == nil && r.From != 0 && !reached {
		err = api.Errorf(api.Rejected, "that would only move forward, over records before position %d that have not been read; give --skip-unread to give them up", r.From)
	}
	return c, count + notes.String(), err
}

// moveNumber rises with each move. A new epoch gives indexes out again, and a client may still name a move that it has undone.
func moveNumber(cluster *wire.Cluster, entry uint64) uint64 {
	if cluster.Level() >= record.Level6 && api.EpochIsDated(cluster.Epoch) {
		return cluster.Epoch + entry
	}
	return entry
}

// resumeEach replaces the shards that a resume picks, and says how many have changed.
func resumeEach(old *wire.Consumer, r *api.ResumeConsumer, change func(int, *wire.Shard) (*wire.Shard, error)) (*wire.Consumer, string, error) {
	c, changed := copyOfConsumer(old), 0
	if valueOr(r.Shard, 0) >= uint32(len(c.Shards)) || namesRecord(r) && r.Shard == nil && len(c.Shards) > 1 {
		return nil, "", api.Errorf(api.Rejected, "consumer %s has shards 0 to %d, so name one with --shard", c.Name, len(c.Shards)-1)
	}
	for i, shard := range old.Shards {
		if r.Shard != nil && *r.Shard != uint32(i) {
			continue
		}
		next, err := change(i, shard)
		if err != nil {
			return nil, "", api.Errorf(api.Rejected, "shard %d %v", i, err)
		}
		if c.Shards[i] = next; next != shard {
			next.Resharded = shard.Resharded
			changed++
		}
	}
	return c, fmt.Sprintf("shards of consumer %s that were resumed: %d", c.Name, changed), nil
}

// shard returns the same shard if it needs no change. The note is what its operator must know.
func (r resumption) shard(old *wire.Shard) (next *wire.Shard, note string, err error) {
	if r.From == 0 && LacksKey(r.cluster, old) {
		r.oldest, r.unknown = OldestServed(r.cluster, false)
	}
	read, held := old.Position, old.Position
	switch {
	case r.From != 0:
		next, err = r.move(old)
	case namesRecord(r.ResumeConsumer) && !old.Stopped:
		err = errNotStopped
	case namesRecord(r.ResumeConsumer):
		if held, err = appliedThrough(r.ResumeConsumer, InfoOf(r.cluster), "highest"); err != nil {
			break
		} else if held < old.Position-old.Passed { // or else the shard has no record between the two
			read = min(read, held)
		}
		if held <= read { // or else it must first read again up to that record
			read = max(read, r.quietThrough)
		}
		next, err = r.goOn(old, read)
	case old.Stopped:
		err = errNameRecord("highest")
	default:
		next, err = r.goOn(old, read)
	}
	if err != nil {
		return nil, "", err
	}
	var notes []string
	if old.Stopped { // whatever record was named, since that may have been the last and not the highest
		notes = append(notes, fmt.Sprintf("undo any work after position %d", min(next.Position, max(min(read, held), r.kept()))))
	}
	if old.Stopped && r.From != 0 && next.Position+1 > r.oldest {
		notes = append(notes, "move it further back if its worker has followed a restore that was given up")
	}
	if next.Position > read {
		notes = append(notes, fmt.Sprintf("positions %d to %d are given up", read+1, next.Position))
	} else if next.Position+1 < r.From {
		notes = append(notes, fmt.Sprintf("left to go on at position %d, which is further back", next.Position+1))
	}
	return next, strings.Join(notes, ", and "), nil
}

// kept is the last position that is sure to be unchanged since the named record's epoch, or else since any.
func (r resumption) kept() uint64 {
	kept, _ := InfoOf(r.cluster).KeptSince(cmp.Or(r.Cursor.Epoch, r.Epoch, api.FirstEpoch))
	return kept
}

func (r resumption) move(old *wire.Shard) (*wire.Shard, error) {
	switch forward := r.From > old.Position+1; {
	case HeldByKafka(r.cluster, old): // a member would keep its own place, and commit that again
		return nil, errors.New("is being read by a Kafka group; stop all of its clients, and repeat this once `weir consumer list` shows the shard idle")
	case old.GroupMayRun:
		return nil, errors.New("belongs to a Kafka group that lost its coordinator, and may still run; let a client join it, and then stop them all, " +
			"or if all are stopped, remove the consumer and add it with --from")
	case forward && old.Stopped && r.From > r.oldest:
		return nil, errStoppedBefore(old, r.From)
	case forward && !r.SkipUnread && old.Position+1 < r.oldest:
		return nil, fmt.Errorf("has read only through position %d, and the log starts at %d; give --skip-unread to go on without the records between", old.Position, r.oldest)
	case forward && !r.SkipUnread: // its worker may be further on than it has saved, so it too must claim again
		return &wire.Shard{Position: old.Position, Passed: old.Passed, First: old.First}, nil
	}
	return shardAt(r.From), nil
}

// goOn lets a shard go on after a position.
func (r resumption) goOn(old *wire.Shard, read uint64) (*wire.Shard, error) {
	switch {
	case read+1 >= r.oldest && !old.Stopped:
		return old, nil
	case read+1 >= r.oldest:
		return &wire.Shard{Position: read, Passed: old.Passed - min(old.Passed, old.Position-min(read, old.Position)), First: old.First}, nil
	case r.unknown != nil:
		return nil, errors.New("is behind the trim point, and the archive has yet to report whether it holds those records; repeat this after `weir archive status --wait`")
	case r.SkipTrimmed:
		return shardAt(r.oldest), nil
	case old.Position+1 >= r.oldest:
		return nil, fmt.Errorf("has saved position %d, but the named record is at %d, and the log starts at %d; "+
			"unless its worker has undone work between, it had no records there, and --skip-trimmed loses nothing", old.Position, read, r.oldest)
	}
	return nil, errBehindTrim(read, r.oldest)
}

// shardAt is a shard that an operator has put before a position.
func shardAt(first uint64) *wire.Shard { return &wire.Shard{Position: first - 1, First: first} }

// KafkaWorker is the name under which a validator holds the shards of the Kafka groups that it coordinates.
func KafkaWorker(validator string) string {
	if name := "kafka-" + validator; api.ValidName(name) {
		return name
	}
	return validator
}

// HeldByKafka reports whether a validator holds the shard for a group.
func HeldByKafka(cluster *wire.Cluster, shard *wire.Shard) bool {
	return slices.ContainsFunc(cluster.Roster.Members, func(m *wire.Member) bool { return shard.Worker == KafkaWorker(m.Name) })
}

// The state holds the text of these rejections, so none may change within a level.
var errNotStopped = errors.New("is not stopped; --from moves it")

func errStoppedBefore(shard *wire.Shard, from uint64) error {
	return fmt.Errorf("was stopped at position %d, so it could miss the records before %d; resume it before you move it forward", shard.Position, from)
}

func errBehindTrim(read, oldest uint64) error {
	return fmt.Errorf("has read through position %d, and the log starts at %d; give --skip-trimmed to go on without the records between", read, oldest)
}

// errNameRecord does not trust the saved cursor: the worker may have undone work before it, for an epoch of which this log has never heard.
func errNameRecord(which string) error {
	return fmt.Errorf("was stopped by a new epoch, and only its worker knows how far its work stands; "+
		"name the %s record that it holds with --cursor, or with --position and --epoch, or have it read again with --from", which)
}

// appliedThrough returns the position of the record that a resume names, unless the log may differ up to there.
func appliedThrough(r *api.ResumeConsumer, info api.Info, which string) (uint64, error) {
	applied := cmp.Or(r.Cursor, api.Cursor{Log: info.LogID, Epoch: r.Epoch, Position: r.Position})
	if applied.Tag != 0 { // a validator that knows of no tags has let it in, and can make nothing of its term
		applied.Term = 0
	}
	switch _, descends := info.KeptSince(applied.Epoch); {
	case applied.Log != info.LogID:
		return 0, errors.New("cannot go on from a cursor of another log")
	case applied.Epoch == info.Epoch:
		return 0, errors.New("has had no worker in this epoch; name a record that its worker holds from an earlier one, and not the listed cursor")
	case !descends && info.Rewind(applied).Position == 0:
		return 0, fmt.Errorf("holds work of epoch %d, from which this log does not descend; undo all of that, and name the %s record that remains", applied.Epoch, which)
	case !info.Keeps(applied):
		return 0, fmt.Errorf("holds work that a new epoch may have undone; undo what follows position %d, and name the %s record that remains", info.Rewind(applied).Position, which)
	}
	return applied.Position, nil
}

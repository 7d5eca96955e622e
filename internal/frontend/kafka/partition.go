package kafka

import (
	"cmp"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/feed"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
)

var (
	errUndone      = api.Errorf(api.WrongEpoch, "the offset follows a record that a restore has undone, or that this log never had")
	errEpochUnsure = api.Errorf(api.CatchingUp, "the epoch has just changed, or is not confirmed")
)

// partition is a connection's place in one shard. conn.partitions owns it, from its opening until keepOnly leaves it out.
type partition struct {
	shard   api.Shard
	reader  *feed.Reader
	batcher batcher
	// batches has what is yet to be sent, if anything. It answers a fetch at the offset from, and ends just before next.
	batches    *[]byte
	from, next int64
	// gap is where it was opened, until it finds a record.
	gap *gapStart
	// mayFollowRecord is false while the client is sure to have none in its queue, even on an earlier connection.
	mayFollowRecord func() bool
	// markedEnd is when a marker last took it to the log's end.
	markedEnd time.Time
	// unsent is the position from which the batches were read.
	unsent uint64
	// While a piece is read, room is what the answer has left, and leftOut the first position that did not fit.
	room    room
	leftOut uint64
	// failedAhead is for the next fetch to report.
	failedAhead error
}

// room is what an answer may still take. As in Kafka, its first record is taken whatever the size.
type room struct {
	bytes int
	empty bool
}

func (p *partition) encode(piece []byte, r *api.Record) []byte {
	fits := len(piece)+len(r.Payload)+recordOverhead <= p.room.bytes || p.room.empty && len(piece) == 0
	if !fits || p.leftOut != 0 {
		p.leftOut = cmp.Or(p.leftOut, r.Position)
		return piece
	}
	return p.batcher.add(piece, r)
}

// openPartition needs a validator that has just proved current, by listing the consumers.
func (c *conn) openPartition(shard api.Shard, offset int64, consumers []api.ConsumerStatus) (_ *partition, err error) {
	end, info := c.svc.End(), c.svc.Info()
	p := &partition{shard: shard, from: offset, next: offset, batcher: batcher{numbering: numberingOf(info)}}
	position, ok := p.batcher.numbering.readThrough(offset, end.Position)
	switch {
	case end.Epoch != info.Epoch || !ok && info.EpochUnconfirmed:
		return nil, errEpochUnsure
	case offset == oldestOffset:
		if position, err = c.startAtOldest(shard); err != nil {
			return nil, err
		}
	case !ok:
		return nil, errUndone
	}
	p.mayFollowRecord = sync.OnceValue(func() bool { return offset != oldestOffset && c.mayHaveRecordAt(shard, position) })
	p.gap = &gapStart{shard, info.Epoch, position}
	p.reader, err = feed.Open(c.running, c.svc, c.options.Budget, feed.Request{
		Token: c.token, Filter: api.Filter{Shard: shard}, Encode: p.encode,
		Start: service.Start{From: p.quietThrough(c.gaps.through(*p.gap), consumers) + 1, Epoch: info.Epoch, MinPosition: end.Position},
	})
	if err != nil {
		return nil, err
	}
	c.partitions[shard] = p
	return p, nil
}

// startAtOldest is the position for a fetch at oldestOffset. A client that gets no markers keeps that offset until
// its first record, so it may have had it since before a trim. It sends just what a new one does.
func (c *conn) startAtOldest(shard api.Shard) (uint64, error) {
	position, err := c.beforeOldest()
	if err != nil || position == 0 || c.getsMarkers {
		return position, err
	}
	if passed, err := c.svc.PassTrimmed(shard, 0); err != nil || passed > 0 {
		return position, err
	}
	return 0, api.Errorf(api.Trimmed, "a client with a Fetch below version %d cannot start at the earliest offset once its partition has been trimmed; "+
		"have it join a group, or start at offset %d, which is the oldest record's", markersFrom, numberingOf(c.svc.Info()).after(position))
}

// quietThrough moves a position on if a group knows that the shard has nothing after it, even in what has been trimmed since.
func (p *partition) quietThrough(position uint64, consumers []api.ConsumerStatus) uint64 {
	for _, consumer := range consumers {
		if consumer.Shards != p.shard.Of {
			continue
		}
		if s := consumer.Each[p.shard.Index]; s.Cursor.Epoch == p.batcher.numbering.epoch() && s.Cursor.Position-s.Passed <= position {
			position = max(position, s.Cursor.Position)
		}
	}
	return position
}

// nextPiece reports a trim only if that may have taken a record of the shard.
func (c *conn) nextPiece(p *partition) (*[]byte, error) {
	piece, failure := c.servedPiece(p)
	if api.ReasonOf(failure) != api.Trimmed {
		return piece, failure
	}
	consumers, err := c.svc.ListConsumers(c.running, "")
	if err != nil {
		return nil, err
	}
	passed, err := c.svc.PassTrimmed(p.shard, p.quietThrough(p.reader.Next-1, consumers))
	if err != nil {
		return nil, err
	}
	p.reader.Next = passed + 1
	if piece, failure = c.servedPiece(p); api.ReasonOf(failure) == api.Trimmed {
		for _, consumer := range consumers {
			if c.mayReadFor(consumer, p.shard, p.reader.Next-1) {
				_ = c.svc.CheckBrokersRead(c.running, consumer.Name) // for the list, since the client is told anyway
			}
		}
	}
	return piece, failure
}

// mayReadFor reports whether a fetch that goes on after a position could be a consumer's. It names no group.
func (c *conn) mayReadFor(consumer api.ConsumerStatus, shard api.Shard, position uint64) bool {
	return consumer.Shards == shard.Of && standsAt(consumer.Each[shard.Index], position) && c.svc.MayWork(c.token, consumer.Name) == nil
}

// standsAt reports whether a shard's cursor is as good as at a position.
func standsAt(shard api.ShardStatus, position uint64) bool {
	return shard.Cursor.Position-shard.Passed <= position && position <= shard.Cursor.Position
}

// servedPiece sends no client to look for records that only a validator with no Kafka port can read.
func (c *conn) servedPiece(p *partition) (*[]byte, error) {
	piece, err := p.reader.Piece(c.running)
	if api.ReasonOf(err) == api.Repairing {
		if oldest, unknown := c.svc.OldestServed(); unknown == nil && p.reader.Next < oldest {
			return nil, api.Errorf(api.Trimmed, "no validator with a Kafka port can read the records before position %d; if the archive has them, give one an archive_identity", oldest)
		}
	}
	return piece, err
}

// read adds the next piece to the batches, and returns its size.
func (c *conn) read(p *partition, left room) (bytes int, err error) {
	if p.room, p.leftOut = left, 0; p.batches == nil {
		p.unsent = p.reader.Next
	}
	piece, err := c.nextPiece(p)
	if err != nil {
		return 0, err
	}
	defer limits.PutBuffer(piece)
	p.reader.Next = cmp.Or(p.leftOut, p.reader.Next)
	if p.reader.Cursor().Epoch != p.batcher.numbering.epoch() {
		return 0, errEpochUnsure
	} else if len(*piece) == 0 {
		return 0, nil
	}
	p.gap = nil
	p.batcher.seal(*piece)
	if size := len(p.fetched()) + len(*piece); size > cap(p.fetched()) {
		larger := limits.GetBuffer(size)
		*larger = append(*larger, p.fetched()...)
		p.recycle()
		p.batches = larger
	}
	*p.batches, p.next, p.mayFollowRecord = append(*p.batches, *piece...), p.batcher.last+1, func() bool { return true }
	return len(*piece), nil
}

// fetched is never nil, which some clients cannot parse.
func (p *partition) fetched() []byte {
	if p == nil || p.batches == nil {
		return []byte{}
	}
	return *p.batches
}

func (p *partition) recycle() {
	if p.batches != nil {
		limits.PutBuffer(p.batches)
		p.batches = nil
	}
}

// recycleBatches is for when a response has been encoded. If that has left some out, their partitions will be opened anew.
func (c *conn) recycleBatches() {
	for _, p := range c.partitions {
		p.recycle()
		p.from = p.next
	}
}

// dropPrepared takes each partition back to where it was before readAhead.
func (c *conn) dropPrepared() {
	for _, p := range c.partitions {
		if p.batches != nil {
			p.recycle()
			p.reader.Next, p.next, p.failedAhead = p.unsent, p.from, nil
		}
	}
}

// keepOnly closes the connection's other partitions.
func (c *conn) keepOnly(kept map[api.Shard]*partition) {
	for shard, p := range c.partitions {
		if kept[shard] != p {
			p.reader.Close()
		}
	}
	c.partitions = kept
}

// codeOfRead sends the client to look for another validator, unless none could help it.
func (c *conn) codeOfRead(err error) code {
	if reason := api.ReasonOf(err); reason == api.Trimmed || reason == api.WrongEpoch {
		c.warn("stopped a Kafka client that would miss records", "client", c.socket.RemoteAddr(), "cause", err)
		return offsetLost
	} else if reason == api.OverCapacity || reason == api.Repairing {
		c.warn("turned a Kafka client's read away", "client", c.socket.RemoteAddr(), "cause", err)
		c.failures.Do(func() { c.svc.NoteKafkaReadFailed(c.running) })
	} else if err == nil {
		return noError
	}
	return notLeader
}

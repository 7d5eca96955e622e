package kafka

import (
	"errors"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/feed"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
)

var (
	errUndone      = api.Errorf(api.WrongEpoch, "the offset follows a record that a restore has undone, or that this log never had")
	errEpochUnsure = api.Errorf(api.CatchingUp, "the epoch has just changed, or is not confirmed")
)

// partition is a connection's place in one shard. A client learns only of the shard's own
// records, so it is the reader that remembers how far the log has none.
type partition struct {
	reader  *feed.Reader
	batcher batcher
	// batches has what is yet to be sent, if anything. It answers a fetch at the offset from, and ends just before next.
	batches    *[]byte
	from, next int64
}

// openPartition needs a validator that has just proved current, by listing the consumers.
func (c *conn) openPartition(shard api.Shard, offset int64, consumers []api.ConsumerStatus) (*partition, error) {
	end, info := c.svc.End(), c.svc.Info()
	p := &partition{from: offset, next: offset, batcher: batcher{numbering: numberingOf(info)}}
	position, ok := p.batcher.numbering.readThrough(offset, end.Position)
	if end.Epoch != info.Epoch || !ok && info.EpochUnconfirmed {
		return nil, errEpochUnsure
	} else if !ok && offset != oldestOffset {
		return nil, errUndone
	}
	// A group may know that the shard has nothing for a long way, even in what has been trimmed since.
	for _, consumer := range consumers {
		if consumer.Shards != shard.Of {
			continue
		}
		if s := consumer.Each[shard.Index]; s.Cursor.Epoch == info.Epoch && s.Cursor.Position-s.Passed <= position {
			position = max(position, s.Cursor.Position)
		}
	}
	var err error
	p.reader, err = feed.Open(c.running, c.svc, c.options.Budget, feed.Request{
		Token: c.token, Filter: api.Filter{Shard: shard}, Encode: p.batcher.add,
		Start: service.Start{From: position + 1, Epoch: info.Epoch, MinPosition: end.Position},
	})
	return p, err
}

// read adds the next piece to the batches, and returns its size.
func (c *conn) read(p *partition) (bytes int, err error) {
	piece, err := p.reader.Piece(c.running)
	if err != nil {
		p.batcher.seal(nil)
		if failure, _ := errors.AsType[*api.Error](err); api.ReasonOf(err) == api.Trimmed && p.next == oldestOffset && failure.FirstPosition > p.reader.Next {
			p.reader.Next, err = failure.FirstPosition, nil
		}
		return 0, err
	}
	defer limits.PutBuffer(piece)
	if p.reader.Cursor().Epoch != p.batcher.numbering.epoch() {
		return 0, errEpochUnsure
	} else if len(*piece) == 0 {
		return 0, nil
	}
	p.batcher.seal(*piece)
	if size := len(p.fetched()) + len(*piece); size > cap(p.fetched()) {
		larger := limits.GetBuffer(size)
		*larger = append(*larger, p.fetched()...)
		p.recycle()
		p.batches = larger
	}
	*p.batches, p.next = append(*p.batches, *piece...), p.batcher.last+1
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
	} else if reason == api.OverCapacity {
		c.warn("turned a Kafka client's read away", "client", c.socket.RemoteAddr(), "cause", err)
	} else if err == nil {
		return noError
	}
	return notLeader
}

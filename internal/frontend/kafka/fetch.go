package kafka

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

const (
	longestFetch = 10 * time.Second
	// searchTime is how long a fetch reads before it answers with what it has, if anything.
	searchTime = 100 * time.Millisecond
	// drainEvery bounds the system calls of a client that keeps up.
	drainEvery = 20 * time.Millisecond
	// confirmEvery keeps a validator that is cut off from holding its readers for ever.
	confirmEvery = 3 * time.Second
	// failurePause slows clients that repeat a failed fetch at once.
	failurePause = 100 * time.Millisecond
	// fetchedCost is the memory for each byte fetched, which is in two buffers that may be half empty.
	fetchedCost = 4
	// partitionOverhead is more than a partition takes in a response besides its records, even with a marker.
	partitionOverhead = 128
	// preparedLife is how long a response that was read ahead waits for its request.
	preparedLife = time.Second
	// Partitions within so many records of each other go on together, so that each batch is unpacked once.
	abreast = 1 << 14
)

var errBrokerGone = errors.New("a validator no longer serves readers")

// fetching is one partition's part in a fetch.
type fetching struct {
	*partition // nil if it could not be opened
	shard      api.Shard
	asked      *kmsg.FetchRequestTopicPartition
	answer     *kmsg.FetchResponseTopicPartition
	// end is the log's last position, as this fetch has seen it.
	end uint64
	err error
}

func (c *conn) fetch(r *kmsg.FetchRequest) (kmsg.Response, error) {
	deadline := time.Now().Add(min(longestFetch, time.Duration(r.MaxWaitMillis)*time.Millisecond))
	response, parts, err := layOut(r)
	if err != nil {
		return nil, err
	}
	if byteLimit(r, parts) < c.preparedFor {
		c.dropPrepared()
	}
	c.open(parts)
	pause.For(c.running, min(time.Until(deadline), drainEvery-time.Since(c.drained)))
	c.fill(parts, r, deadline)

	bytes := 0
	for _, f := range parts {
		if bytes += len(f.fetched()); f.err != nil && len(f.fetched()) == 0 { // or the error comes again with the next fetch
			f.answer.ErrorCode = c.codeOfRead(f.err)
			continue
		}
		if f.answer.RecordBatches = f.fetched(); len(f.fetched()) == 0 && c.getsMarkers {
			f.answer.RecordBatches = c.markPlace(f)
		}
		// A client knows that it has caught up only if the end is its own next offset.
		end := f.next
		if f.reader.Next <= f.end {
			end = f.batcher.numbering.after(f.end)
			c.gaps.note(f.partition)
			c.ahead = func() { c.readAhead(parts, r) }
		}
		f.answer.ErrorCode = noError
		f.answer.HighWatermark, f.answer.LastStableOffset, f.answer.LogStartOffset = end, end, oldestOffset
	}
	if c.closeFailed(parts); bytes == 0 && len(c.partitions) < len(parts) {
		pause.For(c.running, failurePause)
	}
	return response, nil
}

// readAhead prepares the next response while the client is busy with the last.
func (c *conn) readAhead(parts []*fetching, r *kmsg.FetchRequest) {
	if quota := &c.options.Budget.Bytes; quota.Used() > quota.Limit()/4 { // the rest of Kafka's half is for what clients ask for
		return
	}
	c.preparedFor = byteLimit(r, parts)
	last, _ := c.svc.Applied()
	c.readThrough(last, parts, new(0), r)
	for _, f := range parts {
		if f.partition != nil {
			f.failedAhead = f.err
		}
	}
}

func (c *conn) closeFailed(parts []*fetching) {
	kept := map[api.Shard]*partition{}
	for _, f := range parts {
		if f.err == nil {
			kept[f.shard] = f.partition
		}
	}
	c.keepOnly(kept)
}

// layOut returns a response in which every partition is unknown, and the parts of those that exist.
func layOut(r *kmsg.FetchRequest) (response *kmsg.FetchResponse, parts []*fetching, err error) {
	response = r.ResponseKind().(*kmsg.FetchResponse)
	seen := map[api.Shard]bool{}
	for _, topic := range r.Topics {
		answers := make([]kmsg.FetchResponseTopicPartition, len(topic.Partitions))
		for i := range answers {
			asked, answer := &topic.Partitions[i], &answers[i]
			answer.Default()
			answer.Partition, answer.ErrorCode, answer.HighWatermark, answer.RecordBatches = asked.Partition, unknownTopicOrPartition, -1, []byte{}
			if shard, exists := shardOf(topic.Topic, asked.Partition); seen[shard] {
				return nil, nil, errMalformed
			} else if exists {
				seen[shard], parts = true, append(parts, &fetching{shard: shard, asked: asked, answer: answer})
			}
		}
		response.Topics = append(response.Topics, kmsg.FetchResponseTopic{Topic: topic.Topic, Partitions: answers})
	}
	return response, parts, nil
}

// open goes on with each partition that is asked for from where the last fetch ended, and opens the rest anew.
func (c *conn) open(parts []*fetching) {
	stale := c.confirm()
	kept := map[api.Shard]*partition{}
	for _, f := range parts {
		if p := c.partitions[f.shard]; stale == nil && p != nil && p.from == f.asked.FetchOffset {
			f.partition, kept[f.shard] = p, p
		}
	}
	c.keepOnly(kept)
	list := sync.OnceValues(func() ([]api.ConsumerStatus, error) { return c.svc.ListConsumers(c.running, "") })
	for _, f := range parts {
		if f.partition != nil {
			f.err = f.failedAhead
			continue
		} else if f.err = stale; stale != nil {
			continue
		}
		var consumers []api.ConsumerStatus
		if consumers, f.err = list(); f.err == nil {
			f.partition, f.err = c.openPartition(f.shard, f.asked.FetchOffset, consumers)
		}
	}
}

// confirm fails, which sends the client for new metadata, if this validator is cut off or another has gone.
// After a timeout, kafkajs would otherwise go back to one that is frozen for five minutes.
func (c *conn) confirm() (err error) {
	if time.Since(c.confirmed) <= confirmEvery {
		return nil
	}
	defer func() { c.confirmed = time.Now() }()
	before := c.ports
	if c.ports, err = c.svc.KafkaPorts(c.running); err != nil || len(c.partitions) == 0 {
		return err
	}
	for name := range before {
		if c.ports[name].Address == "" {
			return errBrokerGone
		}
	}
	return c.svc.Await(c.running, 0)
}

// fill reads until the client has as much as it wants to wait for, or a partition fails.
func (c *conn) fill(parts []*fetching, r *kmsg.FetchRequest, deadline time.Time) {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	prepared := slices.ContainsFunc(parts, func(f *fetching) bool { return len(f.fetched()) > 0 })
	for bytes := 0; ; {
		last, more := c.svc.Applied()
		for _, f := range parts {
			f.end = last
		}
		if prepared {
			return
		}
		whole, failed := c.readThrough(last, parts, &bytes, r), slices.ContainsFunc(parts, func(f *fetching) bool { return f.err != nil })
		// kafka-go takes an early answer with nothing in it for a broken connection.
		if !whole && bytes == 0 && !failed && !c.getsMarkers && time.Now().Before(deadline) {
			continue
		} else if !whole {
			return
		}
		if bytes > 0 {
			c.drained = time.Now()
		}
		if bytes >= int(r.MinBytes) || failed {
			return
		}
		if !pause.For(c.running, min(time.Until(deadline), drainEvery)) || time.Now().After(deadline) {
			return
		}
		select {
		case <-more:
		case <-timer.C:
			return
		case <-c.running.Done():
			return
		}
	}
}

// byteLimit is what a response may hold in records, so that the whole of it keeps within the client's limit.
func byteLimit(r *kmsg.FetchRequest, parts []*fetching) int {
	return min(int(r.MaxBytes)-len(parts)*partitionOverhead, api.MaxPageBytes)
}

// readThrough counts the response's bytes, and reports whether it has read all up to a position, but for failures.
// Partitions in the log go first, so that they wait for no download, and leave half of the room to those in the archive.
func (c *conn) readThrough(last uint64, parts []*fetching, bytes *int, r *kmsg.FetchRequest) (whole bool) {
	var live, archived []*fetching
	for _, f := range parts {
		if f.err == nil && f.reader.Next < c.svc.First() {
			archived = append(archived, f)
		} else if f.err == nil {
			live = append(live, f)
		}
	}
	limit := byteLimit(r, parts)
	if len(archived) == 0 {
		return c.readAbreast(last, live, bytes, limit)
	}
	caughtUp := c.readAbreast(last, slices.Clone(live), bytes, limit/2)
	whole = c.readAbreast(last, archived, bytes, limit) && caughtUp
	if newest, _ := c.svc.Applied(); caughtUp && newest > last { // or what has committed meanwhile would wait for the next download too
		whole = c.readAbreast(newest, live, bytes, limit) && whole
	}
	return whole
}

// readAbreast always reads on in the partition that is furthest behind.
func (c *conn) readAbreast(last uint64, behind []*fetching, bytes *int, limit int) (whole bool) {
	whole = true
	for began := time.Now(); ; {
		if behind = slices.DeleteFunc(behind, func(f *fetching) bool { return f.err != nil || f.reader.Next > last }); len(behind) == 0 {
			return whole
		}
		f := slices.MinFunc(behind, func(a, b *fetching) int { return cmp.Compare(a.reader.Next, b.reader.Next) })
		var n int
		n, f.err = c.read(f.partition, room{limit - *bytes, *bytes == 0})
		// The piece that finds no room is paid for by the reader's place, as a tail's is.
		if *bytes += n; n > 0 && !c.hold(n*fetchedCost) || f.leftOut != 0 || time.Since(began) > searchTime {
			return false
		}
		if n > 0 && len(f.fetched())+n > int(f.asked.PartitionMaxBytes) {
			whole, behind = false, slices.DeleteFunc(behind, func(other *fetching) bool { return other.reader.Next < f.reader.Next+abreast })
		}
	}
}

package kafka

import (
	"cmp"
	"io"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
)

const (
	// commitPartCost is about what a topic or a partition holds in a commit, its saves and its response, besides its text.
	commitPartCost = 512
	// textCost is the memory for each byte of text, which is copied as it is read and saved.
	textCost = 3
)

// commitReader parses a commit as its bytes arrive, since one with metadata may be far over maxRequestBytes.
type commitReader struct {
	fieldReader
	conn *conn
	// parts counts its topics and partitions.
	parts int
	// refusal is why it was not read to its end, if not for its form.
	refusal error
}

func (c *conn) readCommit(h header, frame *io.LimitedReader) (*kmsg.OffsetCommitRequest, error) {
	f := commitReader{fieldReader: fieldReader{from: frame}, conn: c}
	r := &kmsg.OffsetCommitRequest{Version: h.Version, Group: f.name(), Generation: f.int32(), MemberID: f.name()}
	if h.Version >= 7 {
		r.InstanceID = f.text(maxRequestBytes)
	} else if h.Version <= 4 {
		r.RetentionTimeMillis = f.int64()
	}
	for topics := f.int32(); topics > 0 && f.addPart(); topics-- {
		topic := kmsg.OffsetCommitRequestTopic{Topic: f.name()}
		for partitions := f.int32(); partitions > 0 && f.addPart(); partitions-- {
			p := kmsg.NewOffsetCommitRequestTopicPartition()
			if p.Partition, p.Offset = f.int32(), f.int64(); h.Version >= 6 {
				p.LeaderEpoch = f.int32()
			}
			p.Metadata = f.text(maxNoteBytes + 1) // enough to tell that it is too long
			topic.Partitions = append(topic.Partitions, p)
		}
		r.Topics = append(r.Topics, topic)
	}
	if f.refusal != nil || f.err != nil || frame.N != 0 {
		return nil, cmp.Or(f.refusal, errMalformed)
	}
	return r, nil
}

func (f *commitReader) addPart() bool {
	if f.parts++; f.parts > api.MaxTotalShards {
		f.refusal = errTooLarge
	}
	return f.hold(commitPartCost)
}

func (f *commitReader) hold(bytes int) bool {
	if f.refusal == nil && f.err == nil && !f.conn.hold(bytes) {
		f.refusal = limits.ErrBytes
	}
	f.err = cmp.Or(f.err, f.refusal)
	return f.err == nil
}

// text keeps no more than limit bytes of a string that may be null.
func (f *commitReader) text(limit int) *string {
	length := int(f.int16())
	if length < 0 || !f.hold(min(length, limit)*textCost) {
		return nil
	}
	kept := string(f.bytes(min(length, limit)))
	f.skip(length - len(kept))
	return &kept
}

func (f *commitReader) name() string { return *cmp.Or(f.text(maxRequestBytes), new(string)) }

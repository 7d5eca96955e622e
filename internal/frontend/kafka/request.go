package kafka

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// versions has the lowest and the highest of each request that is served.
var versions = map[kmsg.Key][2]int16{
	kmsg.ApiVersions:      {0, 3},
	kmsg.SASLHandshake:    {0, 1},
	kmsg.SASLAuthenticate: {0, 1},
	kmsg.Metadata:         {0, 9}, // kafka-python tries version 0 as it starts
	kmsg.ListOffsets:      {1, 5},
	kmsg.Fetch:            {4, 11},
	kmsg.FindCoordinator:  {0, 2},
	kmsg.JoinGroup:        {0, 5},
	kmsg.SyncGroup:        {0, 3},
	kmsg.Heartbeat:        {0, 3},
	kmsg.LeaveGroup:       {0, 3},
	kmsg.OffsetCommit:     {2, 7},
	kmsg.OffsetFetch:      {1, 5},
	kmsg.Produce:          {3, 8}, // only to refuse it, but librdkafka fetches nothing unless it is listed
}

var errMalformed = errors.New("the request is malformed")

// header is what every request starts with, but for most of the client's name.
type header struct {
	Key         kmsg.Key
	Version     int16
	Correlation uint32
	// Each is set if the name is that library's default.
	KafkaPython, Sarama bool
}

func readHeader(frame io.Reader) (h header, err error) {
	fields := fieldReader{from: frame}
	h = header{Key: kmsg.Key(fields.int16()), Version: fields.int16(), Correlation: uint32(fields.int32())}
	const prefix = "kafka-python"
	length := int(fields.int16())
	name := string(fields.bytes(min(length, len(prefix))))
	h.KafkaPython, h.Sarama = name == prefix, name == "sarama"
	fields.skip(length - len(prefix))
	return h, fields.err
}

func (h header) served() bool {
	span, known := versions[h.Key]
	return known && span[0] <= h.Version && h.Version <= span[1]
}

func (h header) String() string {
	return fmt.Sprintf("%s (%d) in version %d", h.Key.Name(), h.Key, h.Version)
}

// parse takes the rest of a frame whose header is served. The request refers to those bytes.
func (h header) parse(rest []byte) (kmsg.Request, error) {
	request := h.Key.Request()
	if request.SetVersion(h.Version); request.IsFlexible() {
		rest = afterTags(rest)
	}
	if request.ReadFrom(rest) != nil {
		return nil, errMalformed
	}
	return request, nil
}

// afterTags passes over a header's tagged fields, which Kafka may add to any version. It returns nil if they are malformed.
func afterTags(rest []byte) []byte {
	number := func() uint64 {
		value, n := binary.Uvarint(rest)
		if n <= 0 {
			n = len(rest)
		}
		rest = rest[n:]
		return value
	}
	for count := number(); count > 0; count-- {
		_, size := number(), number()
		if size >= uint64(len(rest)) {
			return nil
		}
		rest = rest[size:]
	}
	return rest
}

// appendFrame encodes the response to a request with this header.
func (h header) appendFrame(empty []byte, response kmsg.Response) []byte {
	frame := binary.BigEndian.AppendUint32(append(empty, 0, 0, 0, 0), h.Correlation)
	if response.IsFlexible() && h.Key != kmsg.ApiVersions {
		frame = append(frame, 0) // no tagged fields
	}
	frame = response.AppendTo(frame)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
	return frame
}

// listVersions answers a request that is too new in version 0, which every client reads.
func listVersions(h header) kmsg.Response {
	response := kmsg.NewPtrApiVersionsResponse()
	if response.Version = h.Version; !h.served() {
		response.Version, response.ErrorCode = 0, unsupportedVersion
	}
	for _, key := range slices.Sorted(maps.Keys(versions)) {
		response.ApiKeys = append(response.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: key.Int16(), MinVersion: versions[key][0], MaxVersion: versions[key][1]})
	}
	return response
}

// fieldReader reads a frame that is not held in memory. After an error it gives zeros.
type fieldReader struct {
	from io.Reader
	err  error
}

func (r *fieldReader) bytes(n int) []byte {
	b := make([]byte, max(n, 0))
	if r.err == nil {
		if _, r.err = io.ReadFull(r.from, b); r.err != nil {
			clear(b)
		}
	}
	return b
}

func (r *fieldReader) int16() int16 { return int16(binary.BigEndian.Uint16(r.bytes(2))) }
func (r *fieldReader) int32() int32 { return int32(binary.BigEndian.Uint32(r.bytes(4))) }
func (r *fieldReader) int64() int64 { return int64(binary.BigEndian.Uint64(r.bytes(8))) }

func (r *fieldReader) skip(n int) {
	if r.err == nil && n > 0 {
		_, r.err = io.CopyN(io.Discard, r.from, int64(n))
	}
}

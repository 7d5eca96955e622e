package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// fetch reads a search's records from the Kafka port, as one partition, in the 1 MiB that clients ask for by default.
func (s *site) fetch(q search) (job, error) {
	conn, err := net.Dial("tcp", s.KafkaAddrs()[0])
	if err != nil {
		return nil, err
	}
	err = errors.Join(
		askKafka(conn, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"}, new(kmsg.SASLHandshakeResponse)),
		askKafka(conn, &kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00weir\x00" + s.Token())}, new(kmsg.SASLAuthenticateResponse)),
	)
	return func(context.Context) error {
		defer conn.Close()
		asked := []kmsg.FetchRequestTopicPartition{{FetchOffset: int64(q.from), PartitionMaxBytes: 1 << 20}}
		request := &kmsg.FetchRequest{Version: 4, MaxBytes: 50 << 20, Topics: []kmsg.FetchRequestTopic{{Topic: "weir-1", Partitions: asked}}}
		for got := 0; got < q.records; {
			var response kmsg.FetchResponse
			if err := askKafka(conn, request, &response); err != nil {
				return err
			}
			answer := response.Topics[0].Partitions[0]
			if len(answer.RecordBatches) == 0 {
				return fmt.Errorf("a fetch after %d records got none, and the error code %d", got, answer.ErrorCode)
			}
			for rest := answer.RecordBatches; len(rest) > 0; {
				const offsetAndLength = 12
				var batch kmsg.RecordBatch
				if err := batch.ReadFrom(rest); err != nil {
					return err
				}
				got, rest = got+int(batch.NumRecords), rest[offsetAndLength+batch.Length:]
				asked[0].FetchOffset = batch.FirstOffset + int64(batch.LastOffsetDelta) + 1
			}
		}
		return nil
	}, err
}

func askKafka(conn net.Conn, request kmsg.Request, response kmsg.Response) error {
	if err := conn.SetDeadline(time.Now().Add(time.Minute)); err != nil {
		return err
	}
	if _, err := conn.Write(new(kmsg.RequestFormatter).AppendRequest(nil, request, 1)); err != nil {
		return err
	}
	var header struct{ Bytes, Correlation uint32 }
	if err := binary.Read(conn, binary.BigEndian, &header); err != nil {
		return err
	}
	body := make([]byte, header.Bytes-4)
	if _, err := io.ReadFull(conn, body); err != nil {
		return err
	}
	response.SetVersion(request.GetVersion())
	return response.ReadFrom(body)
}

package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
)

// This is the most that the bare ways are given, since more
// than one request needs the pacing of a client.
const oneRequestWrites, oneRequestBytes = 1000, 1 << 20

// payload is new text each time, so that compression flatters no way.
func (l load) payload() []byte {
	random := make([]byte, l.bytes)
	rand.Read(random)
	return base64.StdEncoding.AppendEncode(nil, random)[:l.bytes]
}

func (l load) entries() []*client.Entry {
	entries := make([]*client.Entry, l.records)
	for i := range entries {
		entries[i] = &client.Entry{ID: client.NewID(), Payload: l.payload()}
	}
	return entries
}

// fill writes a load for the reads to find.
func (s *site) fill(ctx context.Context, key client.Key, l load) (stretch, error) {
	gateway, err := s.clients[clientHTTP].Gateway(key)
	if err != nil {
		return stretch{}, err
	}
	entries := l.entries()
	if err := gateway.Write(ctx, entries...); err != nil {
		return stretch{}, err
	}
	filled := stretch{load: l, from: entries[0].Result.Position, sample: entries[len(entries)/2].ID}
	for _, e := range entries {
		filled.from = min(filled.from, e.Result.Position)
	}
	return filled, nil
}

func (s *site) write(l load) row {
	r := row{operation: "Write " + l.String()}
	if l.records <= oneRequestWrites && l.records*l.bytes <= oneRequestBytes {
		r.cells[bareHTTP] = func() (job, error) {
			body, err := json.Marshal(api.Batch{Writes: s.sign(l)})
			return untilCommitted(func(ctx context.Context) ([]api.Result, error) {
				var answer api.BatchResult
				err := s.call(ctx, api.PathWrites, body, &answer)
				return answer.Results, err
			}), err
		}
		r.cells[bareGRPC] = func() (job, error) {
			request := weirpb.FromWrites(0, s.sign(l))
			return untilCommitted(func(ctx context.Context) ([]api.Result, error) {
				answer, err := s.stubs.Write(ctx, request)
				return answer.APIResults(), err
			}), nil
		}
	}
	s.writeByClients(&r, (*client.Gateway).Write, l.entries)
	r.cells[clientNode] = s.node.cell(nodeOperation{Verb: "write", Records: l.records, Bytes: l.bytes})
	r.cells[viaOutbox] = func() (job, error) { return s.putAll(l) }
	r.cells[commandLine] = func() (job, error) {
		var lines []byte
		for range l.records {
			lines = append(append(lines, l.payload()...), '\n')
		}
		return s.weir(1, "write", "--new-job", "--file", s.path("records.txt")), os.WriteFile(s.path("records.txt"), lines, 0o600)
	}
	return r
}

func (s *site) writeByClients(r *row, write func(*client.Gateway, context.Context, ...*client.Entry) error, input func() []*client.Entry) {
	for way, c := range s.clients {
		r.cells[way] = func() (job, error) {
			gateway, err := c.Gateway(s.key)
			entries := input()
			return func(ctx context.Context) error { return write(gateway, ctx, entries...) }, err
		}
	}
}

func (s *site) writeJSONLines(entries []*client.Entry) (job, error) {
	var lines []byte
	for _, e := range entries {
		lines = fmt.Appendf(lines, `{"id": "%s", "text": "%s"}`+"\n", e.ID, e.Payload)
	}
	return s.weir(1, "write", "--format", "jsonl", "--file", s.path("records.jsonl")), os.WriteFile(s.path("records.jsonl"), lines, 0o600)
}

// writeGivenIDs times the ways that take IDs from their caller.
func (s *site) writeGivenIDs(operation string, input func() []*client.Entry) row {
	r := command(operation, func() (job, error) { return s.writeJSONLines(input()) })
	s.writeByClients(&r, (*client.Gateway).Write, input)
	return r
}

func (s *site) writeUnderRandomIDs(l load) row {
	return s.writeGivenIDs("Write "+l.String()+" under random IDs", func() []*client.Entry {
		entries := l.entries()
		for _, e := range entries {
			e.ID = uuid.New()
		}
		return entries
	})
}

func (s *site) writeInOrder(l load) row {
	r := row{operation: "Write " + l.String() + " in order"}
	s.writeByClients(&r, (*client.Gateway).WriteOrdered, l.entries)
	r.cells[clientNode] = s.node.cell(nodeOperation{Verb: "writeOrdered", Records: l.records, Bytes: l.bytes})
	return r
}

// writeAgain repeats writes that have committed, as a job does after a crash.
func (s *site) writeAgain(ctx context.Context, l load) row {
	first := sync.OnceValue(l.entries)
	r := s.writeGivenIDs("Write "+l.String()+" again", func() (again []*client.Entry) {
		for _, e := range first() {
			again = append(again, &client.Entry{ID: e.ID, Payload: e.Payload})
		}
		return again
	})
	return after(func() error {
		write, err := s.writeJSONLines(first())
		if err != nil {
			return err
		}
		return write(ctx)
	}, []row{r})[0]
}

func (s *site) sign(l load) (writes []api.Write) {
	for _, e := range l.entries() {
		writes = append(writes, s.key.Sign(s.LogID(), e.ID, e.Payload))
	}
	return writes
}

// untilCommitted sends a whole request again after any hint.
func untilCommitted(send func(context.Context) ([]api.Result, error)) job {
	return func(ctx context.Context) error {
		for {
			results, err := send(ctx)
			i := slices.IndexFunc(results, func(r api.Result) bool { return r.Outcome != api.Committed })
			switch {
			case err != nil || i < 0:
				return err
			case results[i].Outcome == api.Invalid:
				return fmt.Errorf("a write got %+v", results[i])
			}
			time.Sleep(time.Duration(results[i].RetryAfterMS) * time.Millisecond)
		}
	}
}

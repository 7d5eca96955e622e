package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"
)

const (
	tailCount   = 3
	tailStretch = 500 // records in one line of the history

	outboxPrefix     = "outbox-"
	backgroundPrefix = "background-" // of the gateways of a weir bench that runs beside the recorder
)

// logRecord is the API's Record.
type logRecord struct {
	write
	Position uint64     `json:"position"`
	Trimmed  bool       `json:"trimmed"`
	Time     *time.Time `json:"time"`
}

func (l logRecord) entry() entry {
	e := entry{Position: l.Position, Digest: l.digest(), Foreign: strings.HasPrefix(l.Gateway, outboxPrefix) || strings.HasPrefix(l.Gateway, backgroundPrefix)}
	if l.Time != nil {
		e.Time = unixMS(l.Time.UnixMilli())
	}
	return e
}

// note records what an outbox's record holds, and returns any record's entry.
func (r *recorder) note(l logRecord) entry {
	if strings.HasPrefix(l.Gateway, outboxPrefix) {
		r.out.add(history{Transfers: []held{l.held()}})
	}
	return l.entry()
}

// watch starts the readers, and the sampling of each validator.
func (r *recorder) watch(c *crew) {
	for node := range r.api.endpoints {
		c.repeat(100*time.Millisecond, func() {
			exchange, _ := r.api.do(node, "/healthz", nil, nil) // a failure shows as HTTP 0
			r.out.add(history{Probes: []probe{{exchange}}})
		})
		c.repeat(100*time.Millisecond, func() {
			if s, ok := r.api.status(node); ok {
				r.applied[node].Store(s.Status.Last)
				r.first.Store(s.Status.First)
				r.out.add(history{Samples: []sample{s}})
			}
		})
		c.repeat(150*time.Millisecond, func() { r.readPage(node, readPage, max(r.highest.Load(), 20)-19, 40, 0) })
		c.repeat(300*time.Millisecond, func() {
			held := max(r.applied[node].Load(), 1)
			r.readPage(node, readPage, 1+rand.Uint64N(held), 40, held)
		})
		c.repeat(2*time.Second, func() { r.readPage(node, readAnonymous, 0, 1, 0) })
		c.repeat(time.Second, func() {
			if w, ok := r.anyKept(); ok {
				r.lookUp(node, w.key, 0)
				r.lookUp(node, key{w.Gateway, randomID().String()}, 0)
				r.lookUpOwn(node, w.key, rand.IntN(2) == 0)
			}
		})
	}
	c.repeat(100*time.Millisecond, func() { r.readPage(r.anyNode(), readPage, 0, 1, 0) }) // shows how early a record was still held
	for range tailCount {
		c.start(func(ctx context.Context) {
			for from := uint64(0); sleep(ctx, 50*time.Millisecond); {
				from = r.tail(ctx, r.anyRoute(), from)
			}
		})
	}
}

// readBack sometimes asks any validator, at once, for a write that has just been acknowledged.
func (r *recorder) readBack(k key, position uint64) {
	switch node := r.anyRoute(); rand.IntN(12) {
	case 0:
		r.lookUp(node, k, 0)
	case 1:
		r.lookUp(node, k, position)
	case 2:
		r.lookUp(node, k, 1)
	case 3:
		r.readPage(node, readPage, position, 5, 0)
	case 4:
		r.readPage(node, readPage, position, 5, position)
	case 5:
		r.lookUpOwn(node, k, false)
	}
}

func (r *recorder) readPage(node int, kind readKind, from uint64, limit int, minPosition uint64) read {
	var reply struct {
		failure
		Records    []logRecord
		Next, Last uint64
	}
	reader := r.api
	if kind == readAnonymous {
		reader = reader.withToken("weir_NEVERISSUED")
	}
	// An answer that does not parse stays in the history as an empty one, which the checks reject.
	exchange, _ := reader.do(node, fmt.Sprintf("/v1/records?from=%d&limit=%d&min_position=%d", from, limit, minPosition), nil, &reply)
	page := read{call: exchange, failure: reply.failure, Kind: kind, From: from, MinPosition: minPosition, Next: reply.Next, Last: reply.Last}
	for _, rec := range reply.Records {
		page.Entries = append(page.Entries, r.note(rec))
	}
	r.out.add(history{Reads: []read{page}})
	return page
}

func (r *recorder) lookUp(node int, k key, minPosition uint64) {
	path := fmt.Sprintf("/v1/lookup?gateway=%s&id=%s&min_position=%d", k.Gateway, k.ID, minPosition)
	r.recordLookup(r.api, node, path, nil, lookup{key: k, MinPosition: minPosition})
}

func (r *recorder) lookUpOwn(node int, k key, forged bool) {
	s := r.gateways[k.Gateway].signer
	if forged {
		s = newSigner(s.log, s.name)
	}
	body := map[string]any{"gateway": k.Gateway, "id": k.ID, "signature": s.signature("weir-lookup-v1", k.uuid(), nil)}
	r.recordLookup(r.api.withToken(""), node, "/v1/lookup/own", body, lookup{key: k, Own: true, Forged: forged})
}

func (r *recorder) recordLookup(api client, node int, path string, body any, l lookup) {
	var reply struct {
		failure
		logRecord
	}
	l.call, _ = api.do(node, path, body, &reply) // a failure shows as HTTP 0
	l.failure, l.Found, l.Trimmed = reply.failure, reply.entry(), reply.Trimmed
	r.out.add(history{Lookups: []lookup{l}})
}

// tail follows one validator until that fails or falls silent, and returns where to resume.
func (r *recorder) tail(ctx context.Context, node int, from uint64) uint64 {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(callTimeout, cancel)
	defer watchdog.Stop()

	stretch := read{Kind: readTail, From: from}
	flush := func(exchange call) {
		stretch.call = exchange
		stretch.End = now()
		r.out.add(history{Reads: []read{stretch}})
		if n := len(stretch.Entries); n > 0 {
			from = stretch.Entries[n-1].Position + 1
		}
		from = max(from, stretch.First)
		stretch = read{Kind: readTail, From: from}
	}
	// However a tail ends, the next one resumes.
	exchange, _ := r.api.open(ctx, node, fmt.Sprintf("/v1/tail?from=%d", from), nil, func(exchange call, body io.Reader) error {
		if exchange.HTTP != http.StatusOK {
			return json.NewDecoder(body).Decode(&stretch.failure)
		}
		for lines := bufio.NewReader(body); ; {
			wait := exchange
			wait.Start = now()
			line, err := lines.ReadBytes('\n')
			if wait.End = now(); wait.length() > time.Second {
				r.out.add(history{Silences: []silence{{wait}}})
			}
			if err != nil {
				return err
			}
			watchdog.Reset(callTimeout)
			if len(line) == 1 {
				continue
			}
			var item struct {
				logRecord
				Error *failure
			}
			if json.Unmarshal(line, &item) == nil && item.Error != nil {
				stretch.failure = *item.Error
				return nil
			}
			if stretch.Entries = append(stretch.Entries, r.note(item.logRecord)); len(stretch.Entries) == tailStretch {
				flush(exchange)
			}
		}
	})
	flush(exchange)
	return from
}

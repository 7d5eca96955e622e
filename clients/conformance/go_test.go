//go:build extras

package conformance

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
)

func TestGoClient(t *testing.T) { runCases(t, newGoDriver) }

func newGoDriver(t *testing.T) driver {
	d := &goDriver{t: t, entries: map[api.ID]*client.Entry{}}
	call := func(r request) (answer response) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(r.DeadlineMS)*time.Millisecond)
		defer cancel()
		err := d.call(ctx, r, &answer)
		if err != nil {
			answer.Failure, answer.Message = classify(err), err.Error()
		}
		if risen, ok := errors.AsType[*client.EpochError](err); ok {
			answer.Known, answer.Epoch, answer.Cursor, answer.Last = risen.Known, risen.Now, risen.Resume, risen.Resume.Position
		}
		return answer
	}
	var background []chan response
	return func(r request) (answer response) {
		switch {
		case r.Op == opJoin:
			answer, background = <-background[0], background[1:]
		case r.Background:
			done := make(chan response, 1)
			background = append(background, done)
			go func() { done <- call(r) }()
		default:
			answer = call(r)
		}
		return answer
	}
}

type goDriver struct {
	t         *testing.T
	name      string
	publicKey []byte
	client    *client.Client
	gateway   *client.Gateway
	entries   map[api.ID]*client.Entry
	// dispersing ends an opCrowd.
	dispersing atomic.Bool
}

func (d *goDriver) call(ctx context.Context, r request, answer *response) error {
	switch r.Op {
	case opOpen:
		return d.open(r)
	case opWrite:
		return d.write(ctx, d.gateway.Write, r, answer)
	case opTryWrite:
		return d.write(ctx, d.gateway.TryWrite, r, answer)
	case opWriteOrdered:
		return d.write(ctx, d.gateway.WriteOrdered, r, answer)
	case opTryWriteOrdered:
		return d.write(ctx, d.gateway.TryWriteOrdered, r, answer)
	case opVerify:
		record, err := d.client.Lookup(ctx, d.name, r.ID)
		if err != nil {
			return err
		} else if len(r.Entries) > 0 {
			record.Payload = r.Entries[0].Payload
		}
		return d.client.Verify(ctx, record, api.Ed25519, d.publicKey)
	case opLookupOwn:
		record, err := d.gateway.Lookup(ctx, r.ID)
		answer.Records = []api.Record{record}
		return err
	case opRead:
		page, err := d.client.Read(ctx, client.Query{Cursor: r.Cursor, From: r.From, Epoch: r.Epoch, Limit: r.Limit, MinPosition: r.MinPosition, Filter: r.filter()})
		answer.Undated = page.Undated
		answer.Records, answer.Next, answer.Last, answer.Epoch, answer.Cursor = page.Records, page.Next, page.Last, page.Epoch, page.Cursor
		return err
	case opLookup:
		record, err := d.client.Lookup(ctx, d.name, r.ID)
		answer.Records = []api.Record{record}
		return err
	case opTail:
		return d.tail(ctx, r, answer)
	case opFollow:
		for page, err := range d.client.Follow(ctx, client.Query{Cursor: r.Cursor, Filter: r.filter()}) {
			answer.Records, answer.Undated = append(answer.Records, page.Records...), answer.Undated+page.Undated
			if err != nil || page.Next > page.Last {
				return err
			}
		}
	case opKeptThrough:
		var err error
		answer.Last, err = d.client.KeptThrough(ctx, r.Epoch)
		return err
	case opCrowd:
		return (&crowd{goDriver: d, epoch: 1}).run(ctx, answer)
	case opDisperse:
		d.dispersing.Store(true)
	case opAcceptEpoch:
		d.client.AcceptEpoch(r.Epoch)
	}
	return nil
}

func (r request) filter() api.Filter {
	return api.Filter{Gateway: r.Gateway, CreatedSince: r.CreatedSince, IncludeUndated: r.Undated == api.UndatedInclude, CountUndated: r.Undated == api.UndatedCount}
}

func (d *goDriver) tail(ctx context.Context, r request, answer *response) error {
	more := func(record api.Record) bool {
		answer.Records, answer.Epoch, answer.Cursor = append(answer.Records, record), record.Epoch, record.Cursor
		return len(answer.Records) != r.Limit
	}
	if r.Epoch == 0 && r.Cursor.IsZero() {
		for record, err := range d.client.Tail(ctx, r.From) {
			if err != nil || !more(record) {
				return err
			}
		}
	}
	for page, err := range d.client.Follow(ctx, client.Query{Cursor: r.Cursor, Epoch: r.Epoch, From: r.From}) {
		if err != nil || slices.ContainsFunc(page.Records, func(record api.Record) bool { return !more(record) }) {
			return err
		}
	}
	return nil
}

func (d *goDriver) open(r request) error {
	config := client.Config{
		Endpoints: r.Endpoints, Token: r.Token, LogID: r.LogID, Epoch: r.Epoch, MaxConnections: r.MaxConnections,
		Timeout: time.Duration(r.TimeoutMS) * time.Millisecond,
	}
	if r.CAFile != "" {
		pem, err := os.ReadFile(r.CAFile)
		if err != nil {
			return err
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		config.TLS.RootCAs.AppendCertsFromPEM(pem)
	}
	key, err := client.LoadKey(r.KeyFile)
	if err != nil {
		return err
	}
	if config.Transports, err = grpctransport.DialPlain(r.GRPC, r.Token); err != nil {
		return err
	}
	if d.client, err = client.New(config); err != nil {
		return err
	}
	d.t.Cleanup(func() { d.client.Close() })
	d.name, d.publicKey = key.Gateway, key.PublicKey()
	d.gateway, err = d.client.Gateway(key)
	return err
}

func (d *goDriver) write(ctx context.Context, call func(context.Context, ...*client.Entry) error, r request, answer *response) error {
	var entries []*client.Entry
	for _, e := range r.Entries {
		if e.Reference != "" {
			var err error
			if e.ID, err = client.DeriveID(e.Reference, e.Created); err != nil {
				return err
			}
		}
		known := d.entries[e.ID]
		if known == nil || !bytes.Equal(known.Payload, e.Payload) || len(e.Legs)+len(known.Legs) > 0 {
			known = &client.Entry{ID: e.ID, Payload: e.Payload, Legs: e.Legs, InDoubt: e.InDoubt, NeverSent: e.NeverSent}
		}
		known.Void = e.Void
		entries = append(entries, known)
	}
	err := call(ctx, entries...)
	for _, e := range entries {
		d.entries[e.ID] = e
		answer.Entries = append(answer.Entries, entry{ID: e.ID, Payload: e.Payload, Legs: e.Legs, InDoubt: e.InDoubt, Epoch: e.Epoch, Result: e.Result, Voided: e.Voided()})
	}
	return err
}

func classify(err error) failure {
	if _, ok := errors.AsType[*client.EpochError](err); ok {
		return epochChanged
	}
	if errors.Is(err, client.ErrForged) {
		return forged
	}
	if errors.Is(err, client.ErrWrongLog) {
		return wrongLog
	}
	if _, ok := errors.AsType[*client.WriteError](err); ok {
		return uncommitted
	}
	if answer, ok := errors.AsType[*api.Error](err); ok {
		return failure(answer.Reason)
	}
	if errors.Is(err, client.ErrUnreachable) {
		return unreachable
	}
	return other
}

package conformance

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func TestGoClient(t *testing.T) {
	runCases(t, func(t *testing.T) driver {
		d := &goDriver{t: t}
		return func(r request) (answer response) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(r.DeadlineMS)*time.Millisecond)
			defer cancel()
			if err := d.call(ctx, r, &answer); err != nil {
				answer.Failure, answer.Message = classify(err), err.Error()
			}
			return answer
		}
	})
}

type goDriver struct {
	t       *testing.T
	name    string
	client  *client.Client
	gateway *client.Gateway
}

func (d *goDriver) call(ctx context.Context, r request, answer *response) error {
	switch r.Op {
	case opOpen:
		return d.open(r)
	case opWrite:
		return write(ctx, d.gateway.Write, r, answer)
	case opTryWrite:
		return write(ctx, d.gateway.TryWrite, r, answer)
	case opRead:
		page, err := d.client.Read(ctx, client.Query{From: r.From, Limit: r.Limit, MinPosition: r.MinPosition})
		answer.Records, answer.Next, answer.Last = page.Records, page.Next, page.Last
		return err
	case opLookup:
		record, err := d.client.Lookup(ctx, d.name, r.ID)
		answer.Records = []api.Record{record}
		return err
	case opTail:
		for record, err := range d.client.Tail(ctx, r.From) {
			if err != nil {
				return err
			}
			if answer.Records = append(answer.Records, record); len(answer.Records) == r.Limit {
				break
			}
		}
	case opAcceptEpoch:
		d.client.AcceptEpoch(r.Epoch)
	}
	return nil
}

func (d *goDriver) open(r request) error {
	config := client.Config{
		Endpoints: r.Endpoints, Token: r.Token, LogID: r.LogID, Epoch: r.Epoch,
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
	if d.client, err = client.New(config); err != nil {
		return err
	}
	d.t.Cleanup(func() { d.client.Close() })
	d.name = key.Gateway
	d.gateway, err = d.client.Gateway(key)
	return err
}

func write(ctx context.Context, call func(context.Context, ...*client.Entry) error, r request, answer *response) error {
	var entries []*client.Entry
	for _, e := range r.Entries {
		entries = append(entries, &client.Entry{ID: e.ID, Payload: e.Payload, InDoubt: e.InDoubt})
	}
	err := call(ctx, entries...)
	for _, e := range entries {
		answer.Entries = append(answer.Entries, entry{ID: e.ID, Payload: e.Payload, InDoubt: e.InDoubt, Result: e.Result})
	}
	return err
}

func classify(err error) failure {
	if _, ok := errors.AsType[*client.EpochError](err); ok {
		return epochRose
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

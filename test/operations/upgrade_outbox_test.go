//go:build extras

package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/outboxhttp"
)

// testsBegan is the time of every transfer that transferNamed names.
var testsBegan = time.Now().Truncate(time.Millisecond)

func transferNamed(reference string) outbox.Name {
	return outbox.Name{Reference: reference, Created: testsBegan}
}

// oldOutbox is an outbox that began on the last release. Each transfer's reference and payload are its number.
type oldOutbox struct {
	site                   *oldSite
	config                 outbox.Config
	keyFile, listen, token string
	running                *exec.Cmd
	// transfers is what the outbox has last said of each.
	transfers []outbox.Transfer
}

// newOldOutbox returns a stopped outbox with a backlog. Its gateway's weight is small, so that it stays behind.
func (s *oldSite) newOldOutbox(gateway string, ordered bool) *oldOutbox {
	o := &oldOutbox{
		site: s, keyFile: filepath.Join(s.t.TempDir(), "key"),
		config: outbox.Config{Dir: s.t.TempDir(), Key: seededKey(gateway, 1), Unordered: !ordered},
	}
	s.must(client.SaveKey(o.keyFile, o.config.Key))
	s.must(s.AddGateways(s.context(), []api.NewGateway{{Name: gateway, PublicKey: o.config.Key.PublicKey(), Weight: 0.05}}))
	var reserved ports.Set
	s.t.Cleanup(reserved.Release)
	port, err := reserved.Reserve(0)
	s.must(err)
	o.listen = ports.Address(port)
	s.oldDoes("outbox", "init", "--dir", o.config.Dir)
	o.token, err = outboxhttp.LoadToken(filepath.Join(o.config.Dir, "token"))
	s.must(err)
	s.t.Cleanup(o.kill)
	o.start("--endpoint", o.nowhere())
	o.refill()
	o.kill()
	return o
}

func (o *oldOutbox) nowhere() string { return o.site.URL(0) + "/nowhere" }

func (o *oldOutbox) start(flags ...string) { o.startAs(o.site.old, flags...) }

func (o *oldOutbox) startAs(program string, flags ...string) {
	s := o.site
	cmd := s.oldCommand(s.t.Context(), append([]string{
		"outbox", "--dir", o.config.Dir, "--key", o.keyFile, "--listen", o.listen, fmt.Sprint("--ordered=", !o.config.Unordered),
	}, flags...)...)
	cmd.Path, cmd.Stderr = program, s.t.Output()
	s.must(cmd.Start())
	o.running = cmd
	o.status()
}

func (o *oldOutbox) kill() {
	clustertest.Kill(o.site.t, o.running)
	o.running = nil
}

func (o *oldOutbox) call(method, path, body string, answer any) error {
	request, err := http.NewRequestWithContext(o.site.t.Context(), method, "http://"+o.listen+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+o.token)
	request.Header.Set(outboxhttp.HeaderCreated, testsBegan.Format(time.RFC3339Nano))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode > http.StatusAccepted {
		return fmt.Errorf("%s %s: %s", method, path, response.Status)
	}
	return json.NewDecoder(response.Body).Decode(answer)
}

func (o *oldOutbox) await(what string, met func(outbox.Status) bool) (status outbox.Status) {
	o.site.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		err := o.call(http.MethodGet, "/v1/status", "", &status)
		if err == nil && met(status) {
			return status
		}
		if time.Now().After(deadline) {
			o.site.t.Fatalf("%s: gave up waiting for %s; the last answer was %+v, %v", o.config.Key.Gateway, what, status, err)
		}
	}
}

func (o *oldOutbox) status() outbox.Status {
	return o.await("an answer", func(outbox.Status) bool { return true })
}

// ask makes a request about each transfer from one on.
func (o *oldOutbox) ask(method string, from int) {
	o.site.t.Helper()
	var calls errgroup.Group
	calls.SetLimit(32)
	for i := from; i < len(o.transfers); i++ {
		calls.Go(func() error {
			return o.call(method, fmt.Sprint("/v1/outbox/", i), map[string]string{http.MethodPut: fmt.Sprint(i)}[method], &o.transfers[i])
		})
	}
	o.site.must(calls.Wait())
}

func (o *oldOutbox) put(count int) {
	o.transfers = append(o.transfers, make([]outbox.Transfer, count)...)
	o.ask(http.MethodPut, len(o.transfers)-count)
}

// refill adds transfers, so that a backlog of at least a thousand waits.
func (o *oldOutbox) refill() { o.put(max(1000-int(o.status().Waiting), 100)) }

func (o *oldOutbox) awaitCommit() {
	o.site.t.Helper()
	before := o.status()
	o.refill()
	o.await("a commit", func(status outbox.Status) bool { return status.Committed > before.Committed })
}

// upgrade kills the old outbox with a backlog and a cancelled transfer. This release must find every transfer as it was.
func (o *oldOutbox) upgrade() {
	s := o.site
	o.start()
	o.awaitCommit()
	o.kill()
	o.start("--endpoint", o.nowhere())
	o.refill()
	o.ask(http.MethodDelete, len(o.transfers)-1)
	o.ask(http.MethodGet, 0)
	held := o.status()
	o.kill()
	s.t.Logf("%s holds %d committed transfers and %d waiting", held.Gateway, held.Committed, held.Waiting)

	o.reopen([]string{o.nowhere()}, func(box *outbox.Outbox) {
		for _, want := range o.transfers {
			got, err := box.Get(transferNamed(want.Reference))
			got.Created, got.AcceptedAt, got.CommittedAt = got.Created.UTC(), got.AcceptedAt.UTC(), got.CommittedAt.UTC()
			if err != nil || got != want {
				s.t.Fatalf("the transfer %+v is now %+v, %v", want, got, err)
			}
		}
		if got := box.Status(); got.Waiting != held.Waiting || got.Committed != held.Committed || got.Cancelling != 1 || got.Forgot {
			s.t.Fatalf("the status %+v is now %+v", held, got)
		}
	})
	o.startAs(clustertest.Binary(s.t))
}

// drain requires each transfer, or its void, to get into the log once.
func (o *oldOutbox) drain() {
	s := o.site
	o.kill()
	o.reopen(s.URLs(), func(box *outbox.Outbox) {
		ctx := s.context()
		for i, was := range o.transfers {
			now, err := box.Wait(ctx, transferNamed(was.Reference))
			if err != nil || now.Position == 0 || (now.State == outbox.Cancelled) != (was.State == outbox.Cancelling) || now.ID != was.ID {
				s.t.Fatalf("the transfer %+v has ended as %+v, %v", was, now, err)
			}
			o.transfers[i] = now
			s.must(s.cede(now.Position))
		}
	})
	o.checkLog()
}

func (o *oldOutbox) reopen(endpoints []string, use func(*outbox.Outbox)) {
	o.config.Cluster.Endpoints = endpoints
	box, err := outbox.Open(o.config)
	o.site.must(err)
	defer func() { o.site.must(box.Close()) }()
	use(box)
}

// checkLog requires the gateway's records to be its transfers, and no more.
func (o *oldOutbox) checkLog() {
	s, byPosition := o.site, map[uint64]outbox.Transfer{}
	for _, transfer := range o.transfers {
		byPosition[transfer.Position] = transfer
	}
	var before outbox.Transfer
	printed := s.weir("read", "--json", "--gateway", o.config.Key.Gateway, "--from", fmt.Sprint(s.status(0).FirstPosition))
	for line := range strings.Lines(printed) {
		var r api.Record
		s.must(json.Unmarshal([]byte(line), &r))
		want := byPosition[r.Position]
		if r.Void && r.ID == want.ID && want.State == outbox.Cancelled {
			delete(byPosition, r.Position)
			continue
		}
		if r.ID != want.ID || string(r.Payload) != want.Reference || !o.config.Unordered && want.AcceptedAt.Before(before.AcceptedAt) {
			s.t.Fatalf("after %+v the log holds %+v, and the outbox %+v", before, r, want)
		}
		delete(byPosition, r.Position)
		before = want
	}
	if len(byPosition) > 0 {
		s.t.Fatalf("the log lacks %d transfers of %s", len(byPosition), o.config.Key.Gateway)
	}
}

// checkRetries sends every transfer again. Each must get its first position.
func (o *oldOutbox) checkRetries() {
	s, entries := o.site, make([]*client.Entry, len(o.transfers))
	for i, transfer := range o.transfers {
		entries[i] = &client.Entry{ID: transfer.ID, Payload: []byte(transfer.Reference), Void: transfer.State == outbox.Cancelled}
	}
	s.must(s.gateway(o.config.Key).Write(s.context(), entries...))
	for i, e := range entries {
		if e.Result.Position != o.transfers[i].Position {
			s.t.Fatalf("a retry of %+v got %+v", o.transfers[i], e.Result)
		}
	}
}

package system

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/compare/internal/load"
	"github.com/weirlog/weir/compare/internal/plan"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/operator/layout"
)

const (
	weirGateways = 1000
	// weirPayloadBytes leaves room in the record for the signature.
	weirPayloadBytes = load.BodyBytes - api.SignatureBytes
)

type weirSystem struct{ setup }

func (s weirSystem) scheme() api.Scheme { return cmp.Or(s.Signatures, api.Synthetic) }

func (s weirSystem) Command(m layout.Member, dir string) (Command, error) {
	cfg, err := config.Load(s.cluster.ConfigPath(m.Name))
	if err != nil {
		return Command{}, err
	}
	// A lab allows synthetic signatures. An empty one leaves the disk model off.
	cfg.Data, cfg.Lab = filepath.Join(dir, "data"), &config.Lab{}
	text, err := yaml.Marshal(cfg)
	if err != nil {
		return Command{}, err
	}
	text = append(text, strings.Join(s.Settings, "\n")...)
	path := filepath.Join(dir, layout.ConfigFile)
	return Command{Program: "weir", Args: []string{"serve", "--config", path}}, os.WriteFile(path, text, 0o600)
}

// weirWriter makes one attempt. The Go client's Gateway is not used, because
// the driver does the pacing and retrying for every system alike.
type weirWriter interface {
	Write(ctx context.Context, writes []api.Write) (results []api.Result, epoch uint64, err error)
	Close() error
}

type weirTarget struct {
	log      api.LogID
	gateways []*weirGateway
	writers  []weirWriter
	readers  []client.Transport // one for each validator
	// since is the position before the run's first.
	since uint64
}

func (s weirSystem) Connect(ctx context.Context) (load.Target, error) {
	t := &weirTarget{}
	for i := range weirGateways {
		name := "g" + strconv.Itoa(i)
		secret := sha256.Sum256([]byte(s.cluster.Token() + name))
		t.gateways = append(t.gateways, newWeirGateway(name, s.scheme(), secret))
	}
	status, err := s.found(ctx, t.gateways)
	if err != nil {
		return nil, err
	}
	t.log, t.since = status.LogID, status.LastPosition
	if err := t.connect(s.setup, status.Leader); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// found creates the log and registers the gateways, both of which may be done already.
func (s weirSystem) found(ctx context.Context, gateways []*weirGateway) (status api.Status, err error) {
	keys := make([]api.NewGateway, len(gateways))
	for i, g := range gateways {
		key := g.signer.PublicKey()
		keys[i] = api.NewGateway{Name: g.name, PublicKey: key[:]}
	}
	founder := s.members[0]
	for _, m := range s.members {
		if m.Name < founder.Name {
			founder = m
		}
	}
	for _, command := range []api.Command{{Found: &api.Found{Lab: true, Signatures: s.scheme()}}, {AddGateways: keys}} {
		err := s.ask(ctx, founder, status.LogID, "found the log", func(ctx context.Context, c *client.Client) error {
			_, err := c.Admin(ctx, command)
			if err == nil {
				status, err = c.Status(ctx)
			}
			return err
		})
		if err != nil {
			return status, err
		}
	}
	for _, m := range s.members {
		err := s.ask(ctx, m, status.LogID, "write through "+m.Name, func(ctx context.Context, c *client.Client) (err error) {
			if status, err = c.Status(ctx); err == nil && (!status.Ready || status.Gateways < len(keys)) {
				return errors.New("it is not ready")
			}
			return err
		})
		if err != nil {
			return status, err
		}
	}
	return status, nil
}

func (s weirSystem) ask(ctx context.Context, m layout.Member, log api.LogID, what string, step func(context.Context, *client.Client) error) error {
	c, err := client.New(client.Config{LogID: log, Endpoints: []string{s.cluster.URL(m)}, Token: s.cluster.Token()})
	if err != nil {
		return err
	}
	defer c.Close()
	return await(ctx, what, func(ctx context.Context) error { return step(ctx, c) })
}

func (t *weirTarget) connect(s setup, leader string) (err error) {
	var addresses []string
	for _, m := range s.members {
		addresses = append(addresses, m.GRPCAddress())
	}
	if t.readers, err = grpctransport.DialPlain(addresses, s.cluster.Token()); err != nil {
		return err
	}
	for _, m := range s.entries(leader) {
		if s.Mode == plan.HTTP {
			t.writers = append(t.writers, newHTTPWriter(m.HTTPAddress()))
			continue
		}
		stream, err := grpctransport.DialPlain([]string{m.GRPCAddress()}, "")
		if err != nil {
			return err
		}
		t.writers = append(t.writers, stream[0])
	}
	return nil
}

func (t *weirTarget) Write(ctx context.Context, writes []load.Write) error {
	// A retry may go under another gateway. That is safe, as only refused records are retried.
	results, _, err := anyOf(t.writers).Write(ctx, anyOf(t.gateways).sign(t.log, writes))
	if err != nil {
		return err
	}
	if len(results) != len(writes) {
		return fmt.Errorf("%d results for %d writes", len(results), len(writes))
	}
	for i, result := range results {
		switch result.Outcome {
		case api.Committed:
			writes[i].Outcome, writes[i].Place = load.Committed, result.Position
			continue
		case api.Refused, api.Invalid:
			writes[i].Outcome = load.Refused
		}
		if err == nil {
			err = &api.Error{Reason: result.Reason, Message: string(result.Outcome)}
		}
	}
	return err
}

func (t *weirTarget) ReadBack(ctx context.Context, _ load.ID, visit load.Visitor) error {
	const pageRecords = 10_000
	end, _, err := t.readers[0].Read(ctx, client.Query{Limit: 1})
	if err != nil {
		return err
	}
	return inStripes(ctx, t.readers, t.since+1, end.Last, pageRecords, func(ctx context.Context, c client.Transport, from, to uint64) error {
		for from < to {
			var page api.Page
			// A validator that has fallen behind asks for patience.
			err := await(ctx, "read the log", func(ctx context.Context) (err error) {
				page, _, err = c.Read(ctx, client.Query{From: from, Limit: int(to - from), MinPosition: to - 1})
				return err
			})
			if err != nil {
				return err
			}
			for _, record := range page.Records {
				visit(load.ID(record.ID), record.Payload, record.Position)
			}
			from = page.Next
		}
		return nil
	})
}

func (*weirTarget) BodyBytes() int { return weirPayloadBytes }

func (t *weirTarget) Close() {
	for _, writer := range t.writers {
		writer.Close()
	}
	for _, reader := range t.readers {
		reader.Close()
	}
}

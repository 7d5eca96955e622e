package gatewaylist

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/protocol/state"
)

const (
	// perCommand keeps a command under the 1 MiB that proxies commonly allow.
	perCommand = api.MaxNewGateways / 2
)

// Outcome is what became of a list's rows.
type Outcome struct {
	Registered int `json:"registered"`
	// Known counts the rows that were registered already, with that key.
	Known int `json:"already_registered"`
	// OtherWeight counts those of them whose weight differs. They keep the one they have.
	OtherWeight int `json:"with_another_weight"`
}

func (o Outcome) String() string {
	text := "registered " + cli.Count(o.Registered, "gateway")
	if o.Known > 0 {
		text += fmt.Sprintf("; %s had been registered already", cli.Number(o.Known))
	}
	if o.OtherWeight > 0 {
		text += fmt.Sprintf(", %s with another weight, which only `weir gateway weight` changes", cli.Number(o.OtherWeight))
	}
	return text
}

// Plan is what registering a list would do.
type Plan struct {
	Outcome Outcome
	missing []api.NewGateway
	shared  problems
}

// Compare works out which gateways the cluster lacks. It fails if a key does not
// suit the log's scheme, or a registered name cannot sign with its row's key.
func (r *List) Compare(ctx context.Context, c *client.Client, progress io.Writer) (*Plan, error) {
	var checked, compared atomic.Int64
	defer cli.Progress(progress, func() string {
		return fmt.Sprintf("checked %s; compared with %s", cli.Count(checked.Load(), "key"), cli.Count(compared.Load(), "registered gateway"))
	})()
	info, err := c.Info(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.checkKeys(info.Signatures, &checked); err != nil {
		return nil, cli.Usage(err)
	}
	unregistered := make(map[string]*Row, len(r.Rows))
	holders := make(holders, len(r.Rows))
	for i, row := range r.Rows {
		unregistered[row.Name] = &r.Rows[i]
		holders.watch(row.PublicKey)
	}
	p := new(Plan)
	var clashes problems
	for gateway, err := range related(ctx, c, r.Rows) {
		if err != nil {
			return nil, err
		}
		compared.Add(1)
		holders.note(gateway)
		row := unregistered[gateway.Name]
		if row == nil {
			continue
		}
		delete(unregistered, row.Name)
		if err := signsWith(gateway, row.PublicKey); err != nil {
			clashes.add(row.Line, err)
		}
		p.Outcome.Known++
		if float32(gateway.Weight) != float32(row.Weight) {
			p.Outcome.OtherWeight++
		}
	}
	for _, row := range r.Rows {
		if unregistered[row.Name] == nil {
			continue
		}
		p.missing = append(p.missing, row.NewGateway)
		if err := holders.take(row.Name, row.PublicKey); err != nil {
			p.shared.add(row.Line, err)
		}
	}
	p.Outcome.Registered = len(p.missing)
	return p, cli.WithCode(cli.ExitRejected, clashes.err())
}

// signsWith says why a registered gateway cannot sign with a key, if it cannot.
func signsWith(g api.Gateway, key []byte) error {
	switch version := 1 + slices.IndexFunc(g.Keys, func(k []byte) bool { return bytes.Equal(k, key) }); {
	case int(g.Retired) == len(g.Keys):
		return fmt.Errorf("%s is revoked; `weir gateway rotate` with a new key lets it back in", g.Name)
	case version == 0:
		return fmt.Errorf("%s is registered with another key; `weir gateway rotate` changes one", g.Name)
	case version <= int(g.Retired):
		return fmt.Errorf("%s has retired this key; `weir gateway list %[1]s` shows its newest", g.Name)
	}
	return nil
}

// Warning says what the operator must agree to before Apply, if anything.
func (p *Plan) Warning() string { return sharedKeyWarning(p.shared.err()) }

// checkKeys uses every core, since each key costs some curve arithmetic.
func (r *List) checkKeys(scheme api.Scheme, checked *atomic.Int64) error {
	failures := make([]error, len(r.Rows))
	workers := runtime.GOMAXPROCS(0)
	var checking sync.WaitGroup
	for worker := range workers {
		checking.Go(func() {
			for i := worker; i < len(r.Rows); i += workers {
				failures[i] = state.CheckKeys(&api.Command{AddGateways: []api.NewGateway{r.Rows[i].NewGateway}}, scheme)
				checked.Add(1)
			}
		})
	}
	checking.Wait()
	var unusable problems
	for i, err := range failures {
		if err != nil {
			unusable.add(r.Rows[i].Line, err)
		}
	}
	return unusable.err()
}

// Apply registers the gateways that the cluster lacks.
func (p *Plan) Apply(ctx context.Context, c *client.Client, progress io.Writer) error {
	var added atomic.Int64
	describe := func() string {
		return fmt.Sprintf("registered %s of %s", cli.Number(added.Load()), cli.Count(len(p.missing), "gateway"))
	}
	defer cli.Progress(progress, describe)()
	for gateways := range slices.Chunk(p.missing, perCommand) {
		if _, err := c.Admin(ctx, api.Command{AddGateways: gateways}); err != nil {
			return fmt.Errorf("%s: %w\nImport the file again to go on from there", describe(), cli.InDoubt(err))
		}
		added.Add(int64(len(gateways)))
	}
	return nil
}

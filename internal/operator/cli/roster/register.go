package roster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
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
	// listedPerLookup is about how many gateways are listed in the time of one request.
	listedPerLookup = 300
)

// Outcome is what became of a roster's rows.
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

// Register adds the gateways that the cluster lacks. It adds none if a key does
// not suit the log's scheme, or a name is taken by another key.
func (r *Roster) Register(ctx context.Context, c *client.Client, progress io.Writer) (Outcome, error) {
	p, err := r.compare(ctx, c, progress)
	if err != nil {
		return Outcome{}, fmt.Errorf("nothing was imported:\n%w", err)
	}
	return p.outcome, p.apply(ctx, c, progress)
}

// plan is what registering a roster would do.
type plan struct {
	missing []api.NewGateway
	outcome Outcome
}

func (r *Roster) compare(ctx context.Context, c *client.Client, progress io.Writer) (*plan, error) {
	var checked, compared atomic.Int64
	defer cli.Progress(progress, func() string {
		return fmt.Sprintf("checked %s; compared with %s", cli.Count(checked.Load(), "key"), cli.Count(compared.Load(), "registered gateway"))
	})()
	info, err := c.Identity(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.checkKeys(info.Signatures, &checked); err != nil {
		return nil, cli.Usage(err)
	}
	unregistered := make(map[string]*Row, len(r.Rows))
	for i := range r.Rows {
		unregistered[r.Rows[i].Name] = &r.Rows[i]
	}
	p := new(plan)
	var clashes problems
	for gateway, err := range r.candidates(ctx, c) {
		if err != nil {
			return nil, err
		}
		compared.Add(1)
		row := unregistered[gateway.Name]
		if row == nil {
			continue
		}
		delete(unregistered, row.Name)
		if !slices.ContainsFunc(gateway.Keys, func(key []byte) bool { return bytes.Equal(key, row.PublicKey) }) {
			clashes.add(row.Line, fmt.Errorf("%s is registered with another key; `weir gateway rotate` changes one", row.Name))
		}
		p.outcome.Known++
		if float32(gateway.Weight) != float32(row.Weight) {
			p.outcome.OtherWeight++
		}
	}
	for _, row := range r.Rows {
		if unregistered[row.Name] != nil {
			p.missing = append(p.missing, row.NewGateway)
		}
	}
	p.outcome.Registered = len(p.missing)
	return p, cli.WithCode(cli.ExitRejected, clashes.err())
}

// candidates yields the registered gateways that the roster may name: all of
// them, unless it is so short that asking for each of its names is quicker.
func (r *Roster) candidates(ctx context.Context, c *client.Client) iter.Seq2[api.Gateway, error] {
	if status, err := c.Status(ctx); err != nil || len(r.Rows)*listedPerLookup >= status.Gateways {
		return c.Gateways(ctx)
	}
	return func(yield func(api.Gateway, error) bool) {
		for _, row := range r.Rows {
			gateway, err := c.FindGateway(ctx, row.Name)
			if !client.HasReason(err, api.NotFound) && !yield(gateway, err) {
				return
			}
		}
	}
}

// checkKeys uses every core, since each key costs some curve arithmetic.
func (r *Roster) checkKeys(scheme api.Scheme, checked *atomic.Int64) error {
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

func (p *plan) apply(ctx context.Context, c *client.Client, progress io.Writer) error {
	var added atomic.Int64
	describe := func() string {
		return fmt.Sprintf("registered %s of %s", cli.Number(added.Load()), cli.Count(len(p.missing), "gateway"))
	}
	defer cli.Progress(progress, describe)()
	for gateways := range slices.Chunk(p.missing, perCommand) {
		if _, err := c.Admin(ctx, api.Command{AddGateways: gateways}); err != nil {
			return fmt.Errorf("%s: %w\nImport the file again to go on from there", describe(), err)
		}
		added.Add(int64(len(gateways)))
	}
	return nil
}

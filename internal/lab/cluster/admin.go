package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

const (
	// patience bounds a wait whose context has no deadline of its own.
	patience     = time.Minute
	callTimeout  = 10 * time.Second
	pollInterval = 10 * time.Millisecond
	// statusTimeout keeps a validator that is paused meanwhile from holding up a poll.
	statusTimeout = 2 * time.Second
)

var errNoneRunning = errors.New("no validator is running")

// Admin runs a command, trying the running validators in turn until one carries
// it out or gives a final answer.
func (c *Cluster) Admin(ctx context.Context, command api.Command) (result api.CommandResult, err error) {
	turn, ticket := 0, api.NewTicket
	err = c.retry(ctx, "run a command", func(ctx context.Context) (err error) {
		serving := c.serving()
		if len(serving) == 0 {
			return errNoneRunning
		}
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		result, err = c.Endpoint(serving[turn%len(serving)]).Command(ctx, command, &ticket)
		turn++
		return err
	})
	return result, err
}

// AddGateways registers any number of gateways, and waits until every running
// validator knows them.
func (c *Cluster) AddGateways(ctx context.Context, gateways []api.NewGateway) error {
	if len(gateways) == 0 {
		return nil
	}
	for chunk := range slices.Chunk(gateways, api.MaxNewGateways) {
		if _, err := c.Admin(ctx, api.Command{AddGateways: chunk}); err != nil {
			return err
		}
	}
	return c.AwaitGateway(ctx, gateways[len(gateways)-1].Name)
}

// AwaitGateway waits until every running validator knows a gateway, and all earlier commands.
func (c *Cluster) AwaitGateway(ctx context.Context, name string) error {
	return c.each(c.serving(), func(n *node) error {
		return c.retry(ctx, "find the new gateways on "+n.Name, func(ctx context.Context) error {
			return c.call(ctx, n, api.PathGateways+"?name="+name, nil, new(api.GatewayPage))
		})
	})
}

// Status asks validator i once.
func (c *Cluster) Status(ctx context.Context, i int) (api.Status, error) {
	return c.status(ctx, c.node(i))
}

func (c *Cluster) status(ctx context.Context, n *node) (status api.Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	err = c.call(ctx, n, api.PathStatus, nil, &status)
	return status, err
}

// Leader waits until a running validator leads in the highest term that any
// running one reports, and returns its number.
func (c *Cluster) Leader(ctx context.Context) (leader int, err error) {
	err = c.retry(ctx, "find a leader", func(ctx context.Context) error {
		var term uint64
		leader = -1
		for _, i := range c.serving() {
			status, err := c.Status(ctx, i)
			if err != nil || status.Term < term {
				continue
			}
			if status.Term > term {
				term, leader = status.Term, -1
			}
			if status.Phase == api.PhaseLeader {
				leader = i
			}
		}
		if leader < 0 {
			return fmt.Errorf("no running validator leads term %d", term)
		}
		return nil
	})
	return leader, err
}

// WaitReady waits until the given validators, or all that are running, take writes.
func (c *Cluster) WaitReady(ctx context.Context, nodes ...int) error {
	if len(nodes) == 0 {
		nodes = c.serving()
	}
	for _, i := range nodes {
		err := c.retry(ctx, "wait for "+c.Name(i), func(ctx context.Context) error {
			status, err := c.Status(ctx, i)
			if err == nil && status.Phase == api.PhaseRemoved {
				c.mu.Lock()
				defer c.mu.Unlock()
				c.nodes[i].removed = true // by an operator, in an earlier run
				return nil
			}
			if err == nil && !status.Ready {
				return fmt.Errorf("it is not ready in phase %s: %s", status.Phase, status.Waiting)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// retry repeats attempt until it succeeds or gets a final answer. It gives up
// as soon as a validator has crashed.
func (c *Cluster) retry(ctx context.Context, what string, attempt func(context.Context) error) error {
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, patience)
		defer cancel()
	}
	var last error
	for {
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		if IsFinal(err) {
			return fmt.Errorf("%s: %w", what, err)
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		select {
		case <-c.Failed():
			return fmt.Errorf("%s: %w", what, c.Err())
		case <-ctx.Done():
			return fmt.Errorf("%s: %w; last: %w", what, ctx.Err(), last)
		case <-time.After(pollInterval):
		}
	}
}

// IsFinal reports whether asking again would get the same answer.
func IsFinal(err error) bool {
	answer, ok := errors.AsType[*api.Error](err)
	if !ok {
		return false
	}
	code := answer.Reason.HTTPStatus()
	return code < http.StatusInternalServerError && code != http.StatusTooManyRequests
}

// Endpoint makes single requests of validator i, with the admin token.
func (c *Cluster) Endpoint(i int) endpoint.Endpoint { return c.endpoint(c.node(i)) }

func (c *Cluster) endpoint(n *node) endpoint.Endpoint {
	return endpoint.Endpoint{URL: n.url(), Token: c.token, Transport: c.http}
}

// call makes one request: a POST of body, or a GET if that is nil.
func (c *Cluster) call(ctx context.Context, n *node, path string, body, result any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := c.endpoint(n).Call(ctx, path, body, result); err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	return nil
}

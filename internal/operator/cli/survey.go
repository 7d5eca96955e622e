package cli

import (
	"context"
	"sync"
	"time"

	"github.com/weirlog/weir/client"
)

// stragglerWait is how long a survey waits for the rest once one has answered.
const stragglerWait = 2 * time.Second

// Answer is what one endpoint said in a survey.
type Answer[T any] struct {
	Endpoint string
	Value    T
	Err      error
}

// Survey asks every endpoint at once, and returns their answers in order.
func Survey[T any](ctx context.Context, cfg client.Config, ask func(*client.Client, context.Context) (T, error)) []Answer[T] {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hurry := sync.OnceFunc(func() { time.AfterFunc(stragglerWait, func() { cancel(context.DeadlineExceeded) }) })
	answers := make([]Answer[T], len(cfg.Endpoints))
	var asking sync.WaitGroup
	for i, endpoint := range cfg.Endpoints {
		asking.Go(func() {
			answer := &answers[i]
			answer.Endpoint = endpoint
			if answer.Value, answer.Err = askOne(ctx, cfg, endpoint, ask); answer.Err == nil {
				hurry()
			}
		})
	}
	asking.Wait()
	return answers
}

func askOne[T any](ctx context.Context, cfg client.Config, endpoint string, ask func(*client.Client, context.Context) (T, error)) (value T, err error) {
	cfg.Endpoints = []string{endpoint}
	c, err := client.New(cfg)
	if err != nil {
		return value, Usage(err)
	}
	defer c.Close()
	return ask(c, ctx)
}

package bulk

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
)

// away is a validator of a restored log that gives one answer until a time.
type away struct {
	client.Transport
	until time.Time
	info  api.Info
	err   error
}

var restored = api.Info{LogID: api.LogID{1}, Epoch: 7}

func (away) Close() error { return nil }

func (v away) Info(context.Context) (api.Info, error) {
	if time.Now().Before(v.until) {
		return v.info, v.err
	}
	return restored, nil
}

func TestIdentifyWaitsOutWhatMayPass(t *testing.T) {
	for name, v := range map[string]away{
		"no leader":       {info: api.Info{LogID: restored.LogID, Epoch: restored.Epoch, EpochUnconfirmed: true}},
		"no log":          {},
		"a proxy's error": {err: endpoint.ErrNoValidator},
	} {
		synctest.Test(t, func(t *testing.T) {
			v.until = time.Now().Add(time.Minute)
			c, err := client.New(client.Config{LogID: restored.LogID, Transports: []client.Transport{v}})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			if _, err := (&Job{Patience: 5 * time.Minute}).Identify(t.Context(), c); !errors.As(err, new(*client.EpochError)) {
				t.Errorf("with %s for a minute, it did not learn the epoch: %v", name, err)
			}
		})
	}
}

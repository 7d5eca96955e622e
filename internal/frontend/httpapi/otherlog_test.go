package httpapi

import (
	"context"
	"errors"
	"testing"

	"github.com/weirlog/weir/api"
	weir "github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// otherLog takes the same tokens as the log that the client means.
type otherLog struct {
	*servicetest.Fake
	t *testing.T
}

func (otherLog) Info() api.Info { return api.Info{LogID: api.LogID{9}, Epoch: 1} }

func (o otherLog) Admin(context.Context, *api.Command, service.Caller) (api.CommandResult, error) {
	o.t.Error("the other log got a command")
	return api.CommandResult{}, nil
}

func TestACommandReachesOnlyItsOwnLogWhenTheEndpointsAreEvenlySplit(t *testing.T) {
	own, other := open(t, config.Limits{}), open(t, config.Limits{})
	other.serveFrom(otherLog{other.fake, t})
	command := func(endpoints ...string) error {
		c, err := weir.New(weir.Config{LogID: own.fake.Info().LogID, Endpoints: endpoints, Token: adminToken})
		check(t, err)
		defer c.Close()
		_, err = c.Admin(t.Context(), api.Command{SetWeight: &api.SetWeight{Name: "shop", Weight: 3}})
		return err
	}
	for range 10 {
		check(t, errors.Join(command(other.url, own.url), command(own.url, other.url)))
	}
	if err := command(other.url); !errors.Is(err, weir.ErrWrongLog) {
		t.Errorf("the other log alone gave %v", err)
	}
}

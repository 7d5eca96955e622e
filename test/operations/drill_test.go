//go:build extras

package operations

import (
	"crypto/tls"
	"errors"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/outbox"
)

func (s *site) checkNoClientTakesADrillForItsLog(profilePath string) {
	profile, err := config.LoadProfile(profilePath)
	s.must(err)
	drill := client.Config{Endpoints: profile.Endpoints, Token: profile.Token}
	if profile.CA != "" {
		drill.TLS = new(tls.Config)
		drill.TLS.RootCAs, err = pki.LoadBundle(profile.CA)
		s.must(err)
	}
	for log, want := range map[api.LogID]error{{}: client.ErrNoLogID, s.LogID(): client.ErrWrongLog} {
		drill.LogID, drill.Epoch = log, 1
		reader, err := client.New(drill)
		s.must(err)
		if _, err := reader.Read(s.context(), client.Query{}); !errors.Is(err, want) {
			s.t.Errorf("a reader of log %s got %v from the drill", log, err)
		}
		s.must(reader.Close())
	}

	// A client that asks nothing first gets no acknowledgement either.
	endpoints, err := endpoint.New(drill.Endpoints, endpoint.Options{TLS: drill.TLS})
	s.must(err)
	defer endpoints[0].Close()
	var answer api.BatchResult
	_, err = endpoints[0].Call(s.context(), api.PathWrites, api.Batch{Writes: []api.Write{s.key.Sign(s.LogID(), client.NewID(), []byte("pay"))}}, &answer)
	if err != nil || answer.Results[0].Reason != api.WrongLog {
		s.t.Errorf("the drill answered a write with %+v, %v", answer, err)
	}

	drill.LogID, drill.Epoch = profile.Log(), 0
	if box, err := outbox.Open(outbox.Config{Dir: s.newOutbox(), Cluster: drill, Key: s.key}); err == nil {
		s.must(box.Close())
		s.t.Error("an outbox has opened with the drill's profile")
	}
}

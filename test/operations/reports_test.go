//go:build extras

package operations

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/outbox"
)

// wantReport asks every validator about the gateway, and returns the last answer.
func (s *site) wantReport(waiting int64, outboxes int) (got api.GatewayOutbox) {
	s.t.Helper()
	for i := range s.Size() {
		var err error
		got, err = s.client(i).Outbox(s.context(), s.key.Gateway)
		if s.must(err); !got.Reported || got.Silent || got.Waiting != waiting || len(got.Outboxes) != outboxes {
			s.t.Fatalf("%s says %+v, want %d waiting in %d outboxes", s.Name(i), got, waiting, outboxes)
		}
	}
	return got
}

func TestEveryValidatorKnowsAHealthyOutboxAndOneThatWasDeletedHoldsNothingUp(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.awaitVoters(0, 1, 2)
	var paid int
	pay := func(dir string) {
		box, err := outbox.Open(outbox.Config{Dir: dir, Cluster: s.config(0), Key: s.key})
		s.must(err)
		for range 3 {
			_, err := box.Put(outbox.Name{Reference: client.NewID().String()}, []byte("pay"))
			s.must(err)
			paid++
			s.await(0, "the transfer", func(status api.Status) bool { return status.LastPosition == uint64(paid) })
		}
		s.must(box.Close())
	}
	kept, deleted := s.newOutbox(), s.newOutbox()
	pay(kept)
	s.wantReport(0, 1)
	pay(deleted)
	pay(kept)
	pay(deleted)
	s.must(os.RemoveAll(deleted))
	pay(kept)
	s.wantReport(0, 2)
}

func TestACutOffOutboxIsListedOrSaidToBeBeyondTheValidatorsMemory(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.awaitVoters(0, 1, 2)
	gateway := s.gateway(s.key, 0)
	gateway.NameOutbox(17)
	_, err := gateway.CheckIn(s.context())
	s.must(err)
	heard := time.Now()
	awaitListed := func(i int) {
		s.await(i, "the outbox", func(status api.Status) bool {
			c := status.Outboxes.Coverage
			return c.Outboxes == 1 && c.Stalest[0].Source == 17 && c.KnownSeconds > c.Stalest[0].ReportAgeSeconds
		})
	}
	awaitListed(1)
	for i := range s.Size() {
		s.must(s.Stop(s.context(), i))
		s.must(s.Restart(i))
		s.awaitVoters(0, 1, 2)
		awaitListed(i)
	}
	s.wantReport(0, 1)

	s.await(1, "a save", func(api.Status) bool {
		_, err := os.Stat(filepath.Join(s.DataDir(1), "reports"))
		return err == nil
	})
	s.must(s.Kill(0, 1, 2))
	s.must(s.Restart(0, 1, 2))
	s.awaitVoters(0, 1, 2)
	all := s.await(0, "the saved report", func(status api.Status) bool {
		return status.Outboxes.Coverage.KnownSeconds > 0 && status.Outboxes.Coverage.Outboxes == 1
	})
	one, err := s.client(0).Outbox(s.context(), s.key.Gateway)
	if s.must(err); !one.Reported || max(one.KnownSeconds, all.Outboxes.Coverage.KnownSeconds) >= time.Since(heard).Seconds() {
		t.Errorf("%v after the report, the status says %+v and %+v", time.Since(heard), all.Outboxes, one)
	}
}

func TestACheckInThatWasHeldUpHidesNoLaterBacklog(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{GRPC: true})
	s.awaitVoters(0, 1, 2)
	var held []api.CheckIn
	transports, err := grpctransport.DialPlain(s.GRPCAddrs()[:1], "")
	s.must(err)
	cfg := s.config(0)
	cfg.Transports = []client.Transport{copyingCheckIns{transports[0], &held}}
	gateway, err := s.connect(cfg).Gateway(s.key)
	s.must(err)
	gateway.NameOutbox(17)
	for _, waiting := range []int64{5, 0, 30} {
		gateway.ReportOutbox(func() (int64, time.Duration) { return waiting, time.Minute })
		_, err := gateway.CheckIn(s.context())
		s.must(err)
	}

	var result api.CheckInResult
	_, err = s.Endpoint(1).Call(s.context(), api.PathCheckIn, held[1], &result)
	s.must(err)
	s.wantReport(30, 1)
	held[1].TimeUS = held[2].TimeUS + 1
	if _, err = s.Endpoint(1).Call(s.context(), api.PathCheckIn, held[1], &result); api.ReasonOf(err) != api.BadSignature {
		t.Errorf("a check-in with a changed time got %v", err)
	}

	s.must(s.gateway(s.key, 2).Write(s.context(), &client.Entry{ID: client.NewID(), Payload: []byte("pay")}))
	s.weir("gateway", "forget-outbox", "shop", fmt.Sprint(s.wantReport(30, 2).Outboxes[1].Source))
	s.wantReport(0, 1)
}

func TestAnOutboxWhoseClockWasSetBackStillCounts(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	ahead := api.CheckIn{Gateway: "shop", Source: 17, TimeUS: time.Now().AddDate(1, 0, 0).UnixMicro()}
	signature := api.NewSigner(s.status(0).Signatures, s.key.Secret).Sign(ahead.Signed(s.LogID()))
	ahead.Signature = signature[:]
	_, err := s.Endpoint(0).Call(s.context(), api.PathCheckIn, ahead, new(api.CheckInResult))
	s.must(err)

	gateway := s.gateway(s.key)
	gateway.NameOutbox(17)
	gateway.ReportOutbox(func() (int64, time.Duration) { return 30, time.Minute })
	_, err = gateway.CheckIn(s.context())
	s.must(err)
	s.wantReport(30, 1)
}

type copyingCheckIns struct {
	client.Transport
	copies *[]api.CheckIn
}

func (c copyingCheckIns) CheckIn(ctx context.Context, request api.CheckIn) (api.CheckInResult, uint64, error) {
	*c.copies = append(*c.copies, request)
	return c.Transport.CheckIn(ctx, request)
}

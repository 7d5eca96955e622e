package edge

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func TestOwnReadsGoToAReplicaWhileItIsFit(t *testing.T) {
	voter, replica := startValidator(t), startValidator(t)
	replica.Replica = true
	voter.listed.Store(&[]api.Member{voter.Member, replica.Member})
	// The end of each log tells who has answered.
	const atVoter, atReplica = 1, 2
	voter.Commit(servicetest.Writes(atVoter, 1))
	replica.Commit(servicetest.Writes(atReplica, 1))
	e := startEdge(t, voter)
	calls := e.grpc()
	pass := passOf("shop-17")
	answeredBy := func(bearer string, want uint64) bool {
		edges, err := endpoint.New([]string{"http://" + e.ports.HTTP.Addr().String()}, endpoint.Options{Token: bearer})
		check(t, err)
		defer edges[0].Close()
		var page api.Page
		_, _ = edges[0].Call(t.Context(), api.PathRecords, nil, &page) // a failure leaves no end
		message, _ := calls.Read(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+bearer), &weirpb.ReadRequest{})
		return page.Last == want && message.GetLast() == want
	}
	eventually(t, "the replica answers a pass", func() bool { return answeredBy(pass, atReplica) })
	eventually(t, "the voter answers a token", func() bool { return answeredBy(servicetest.ReadToken, atVoter) })

	replica.Failure.Store(api.Errorf(api.CatchingUp, "it is behind"))
	eventually(t, "the voter stands in", func() bool { return answeredBy(pass, atVoter) })
	replica.Failure.Store(nil)
	eventually(t, "the replica is back", func() bool { return answeredBy(pass, atReplica) })
}

func TestGatewaysTailsTakeNoPlaceFromTokens(t *testing.T) {
	// Together they are more than one gRPC connection to the validator carries. A low limit on open files makes them fewer.
	wide := config.Limits{Connections: 4000, BufferedBytes: testLimits.BufferedBytes, Readers: 600}
	e := startEdgeWith(t, startValidatorWith(t, wide), wide)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	fill := func(bearer func(i int) string) int {
		calls := e.grpc()
		eventually(t, "the edge knows the gRPC port", func() bool {
			_, err := calls.Info(ctx, &weirpb.InfoRequest{})
			return err == nil
		})
		for i := 0; ; i++ {
			tail, err := calls.Tail(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+bearer(i)), &weirpb.TailRequest{})
			check(t, err)
			if _, err = tail.Recv(); err != nil {
				if api.ReasonOf(weirpb.APIError(err)) != api.OverCapacity {
					t.Fatalf("tail %d got %v", i, err)
				}
				return i
			}
		}
	}
	overHTTP := func(bearer string) api.Reason {
		answer, _ := decode[struct{ Reason api.Reason }](e.dial(), api.PathRecords, nil, "authorization", "Bearer "+bearer)
		return answer.Reason
	}
	gateways := fill(func(i int) string { return passOf(fmt.Sprint("shop-", i)) })
	if own, other := overHTTP(passOf("late")), overHTTP(servicetest.ReadToken); own != api.OverCapacity || other != "" {
		t.Errorf("beside %d gateways' tails, a pass got %q and a token %q", gateways, own, other)
	}
	if tokens := fill(func(int) string { return servicetest.ReadToken }); tokens < gateways-1 || tokens == 0 { // the page may not have left yet
		t.Errorf("beside %d gateways' tails, there was room for %d others", gateways, tokens)
	}
}

func passOf(gateway string) string {
	return (&api.Pass{Gateway: gateway, Expires: time.Now().Add(api.PassLife / 2).Unix(), Signature: make([]byte, api.SignatureBytes)}).Bearer()
}

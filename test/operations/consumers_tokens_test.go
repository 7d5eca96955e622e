//go:build extras

package operations

import (
	"crypto/sha256"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// addReadToken returns the new token.
func (s *site) addReadToken(name string) string {
	s.t.Helper()
	token := "the-token-of-" + name
	hash := sha256.Sum256([]byte(token))
	_, err := s.Admin(s.context(), api.Command{AddToken: &api.AddToken{Name: name, Role: api.RoleRead, SHA256: hash[:]}})
	s.must(err)
	return token
}

func TestACallThatOutlivesItsTokenClaimsNothing(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1, GRPC: true})
	s.weir("consumer", "add", "books", "--shards", "1")
	link, err := grpc.NewClient(s.GRPCAddrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	s.must(err)
	defer link.Close()
	ctx := metadata.AppendToOutgoingContext(s.context(), "authorization", "Bearer "+s.addReadToken("books"))
	call, err := link.NewStream(ctx, &grpc.StreamDesc{}, weirpb.Weir_Claim_FullMethodName)
	s.must(err)
	time.Sleep(time.Second) // for the headers to be checked, of which nothing tells
	s.weir("token", "remove", "books")
	s.must(call.SendMsg(&weirpb.ClaimRequest{Consumer: "books", Worker: "late"}))
	if err := call.RecvMsg(new(weirpb.Lease)); status.Code(err) != codes.Unauthenticated {
		t.Errorf("the claim got %v", err)
	}
}

func TestOnlyTheTokensThatAConsumerNamesMayWorkIt(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.weir("consumer", "add", "books", "--shards", "1", "--hold-retention")
	holder := func(name string) *client.Client {
		config := s.config()
		config.Token = s.addReadToken(name)
		return s.connect(config)
	}
	books, dashboard, claim := holder("books"), holder("dashboard"), api.Claim{Consumer: "books", Worker: "w"}
	lease, err := books.Claim(s.context(), claim)
	s.must(err)
	_, err = dashboard.Claim(s.context(), claim)
	s.failsWith(api.Forbidden, err)
	s.failsWith(api.Forbidden, dashboard.Save(s.context(), lease.Save(lease.Cursor)))

	s.says("retention waits", "consumer", "set", "books", "--allow", "dashboard")
	s.failsWith(api.Forbidden, books.Save(s.context(), lease.Save(lease.Cursor)))
	_, err = dashboard.Claim(s.context(), claim)
	s.must(err)
}

package grpctransport

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/network/writepb"
)

// ending ends each write stream without an answer to its first request.
type ending struct {
	weirpb.UnimplementedWeirServer
	with error
}

func (e ending) WriteInParts(parts weirpb.Weir_WriteInPartsServer) error {
	_, _ = parts.Recv()
	return e.with
}

func TestOnlyAGracefulStopRefusesTheWritesThatItLeavesUnanswered(t *testing.T) {
	for end, want := range map[error]api.Reason{
		weirpb.FromError(writepb.ErrStopping):               api.NoLeader,
		weirpb.FromError(&api.Error{Reason: api.Malformed}): "",
		status.Error(codes.Unavailable, "a proxy gave up"):  "",
	} {
		_, _, err := serve(t, ending{with: end}).Write(t.Context(), []api.Write{{Gateway: "shop"}})
		if err == nil || api.ReasonOf(err) != want {
			t.Errorf("a stream that ended with %q gave %q", end, err)
		}
	}
}

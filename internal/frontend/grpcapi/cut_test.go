package grpcapi

import (
	"io"
	"testing"

	"google.golang.org/grpc"

	"github.com/weirlog/weir/api"
)

// failing is a call whose message ends too soon.
type failing struct {
	grpc.ServerStream
	err error
}

func (f failing) RecvMsg(any) error { return f.err }

// Any other error would be logged as the validator's own.
func TestAMessageThatIsCutShortIsTheClientsFault(t *testing.T) {
	for name, method := range map[string]func(*call) error{
		"info": (*call).info, "own lookup": (*call).lookupOwn, "check-in": (*call).checkIn, "write": (*call).write, "edge": (*call).passOn,
	} {
		for _, cut := range []error{io.EOF, io.ErrUnexpectedEOF} {
			if err := method(&call{Server: open(t, setup{}).Server, stream: failing{err: cut}}); api.ReasonOf(err) != api.Malformed {
				t.Errorf("%s gave %v", name, err)
			}
		}
	}
}

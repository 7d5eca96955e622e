package grpcapi

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// deafClient gives the server no room for any answer.
type deafClient struct {
	t      *testing.T
	framer *http2.Framer
}

func (d *testServer) dialDeaf(t *testing.T) deafClient {
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", d.addr)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	_, err = io.WriteString(conn, http2.ClientPreface)
	check(t, err)
	c := deafClient{t, http2.NewFramer(conn, nil)}
	check(t, c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	return c
}

func (c deafClient) call(id uint32, method string, data []byte) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{{":method", "POST"}, {":path", method}, {":authority", "weir"}, {"content-type", "application/grpc"}} {
		check(c.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	check(c.t, c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true}))
	for frame := range slices.Chunk(data, 16<<10) {
		check(c.t, c.framer.WriteData(id, false, frame))
	}
}

func TestCallsWhoseAnswersAreNeverReadStayCounted(t *testing.T) {
	const calls, surplus = 20, 512 << 10
	d := open(t, setup{})
	c := d.dialDeaf(t)
	for i := range uint32(calls) {
		c.call(2*i+1, weirpb.Weir_Write_FullMethodName, append(prefixed(0), prefixed(surplus)...))
	}
	servicetest.Eventually(t, "the messages that no handler took are charged", func() bool {
		return d.Budget.Transit.Used() >= (calls-1)*surplus && d.Budget.Calls.Used() == calls
	})
	for i := range uint32(calls) {
		check(t, c.framer.WriteRSTStream(2*i+1, http2.ErrCodeCancel))
	}
	servicetest.Eventually(t, "nothing is charged", func() bool { return d.Budget.Transit.Used()+d.Budget.Calls.Used() == 0 })
}

func TestSmallAnswersThatAreNeverReadAreCharged(t *testing.T) {
	const requests = 1000
	d := open(t, setup{})
	d.dialDeaf(t).call(1, weirpb.Weir_WriteStream_FullMethodName, bytes.Repeat(prefixed(0), requests))
	servicetest.Eventually(t, "the answers are charged", func() bool { return d.Budget.Transit.Used() >= requests*answerBytes/2 })
}

func TestAWriteWithNoRequestIsMalformed(t *testing.T) {
	for _, method := range []string{weirpb.Weir_Write_FullMethodName, weirpb.Weir_WriteOrdered_FullMethodName} {
		stream, err := open(t, setup{}).dial().NewStream(t.Context(), &weirpb.Weir_ServiceDesc.Streams[0], method)
		check(t, err)
		check(t, stream.CloseSend())
		checkFailure(t, stream.RecvMsg(new(weirpb.WriteResponse)), codes.InvalidArgument, api.Malformed)
	}
}

package grpcapi

import (
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/frontend/limits"
)

const (
	// maxCheckInBytes has room for the IDs to expire, each with its tag and length.
	maxCheckInBytes = maxQueryBytes + api.MaxExpire*(2+len(api.ID{}))
	// decodedBytes is the most that one byte of a check-in takes once decoded, as in a list of empty IDs.
	decodedBytes = 32
)

// receiveQuery takes a request that is no write. Only a check-in may be large, and is then charged.
func (c *call) receiveQuery(request *rawMessage, lease *limits.Lease) error {
	if err := c.receiveOnly(request); err != nil {
		return err
	}
	size := len(*request.bytes)
	switch method, _ := grpc.MethodFromServerStream(c.stream); {
	case size <= maxQueryBytes:
	case method != weirpb.Weir_CheckIn_FullMethodName:
		return api.Errorf(api.TooLarge, "only a request with writes, or a check-in, may be over %d bytes", maxQueryBytes)
	case size > maxCheckInBytes:
		return api.FieldErrorf(api.TooLarge, "expire", "a check-in may list %d IDs", api.MaxExpire)
	case !lease.Grow(decodedBytes * size):
		return limits.ErrBytes
	}
	return nil
}

func (c *call) checkIn() error {
	if cause := c.checkLog(false); cause != nil {
		return cause
	}
	lease := c.Budget.Bytes.Lease()
	defer lease.Release()
	var (
		raw     rawMessage
		request weirpb.CheckInRequest
	)
	if err := c.receiveQuery(&raw, &lease); err != nil {
		return err
	}
	err := proto.Unmarshal(*raw.bytes, &request)
	if limits.PutBuffer(raw.bytes); err != nil {
		return api.Errorf(api.Malformed, "the request could not be read: %v", err)
	}
	ctx, cancel := c.context()
	defer cancel()
	result, err := c.svc.CheckIn(ctx, request.API())
	if err != nil {
		return err
	}
	return c.sendMessage(weirpb.FromCheckInResult(result))
}

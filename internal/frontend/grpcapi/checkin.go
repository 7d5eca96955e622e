package grpcapi

import "github.com/weirlog/weir/api/weirpb"

func (c *call) checkIn() error {
	if cause := c.checkLog(false); cause != nil {
		return cause
	}
	var request weirpb.CheckInRequest
	if err := c.receiveOnly(&request); err != nil {
		return err
	}
	ctx, cancel := c.context()
	defer cancel()
	result, err := c.svc.CheckIn(ctx, request.API())
	if err != nil {
		return err
	}
	return c.sendMessage(weirpb.FromCheckInResult(result))
}

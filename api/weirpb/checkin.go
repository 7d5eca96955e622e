package weirpb

import "github.com/weirlog/weir/api"

// FromCheckIn builds a request.
func FromCheckIn(c *api.CheckIn) *CheckInRequest {
	return &CheckInRequest{
		Gateway: c.Gateway, Waiting: c.Waiting, OldestMs: c.OldestMS, Source: c.Source, TimeUs: c.TimeUS, Moved: c.Moved,
		Signature: c.Signature, KeyVersion: c.KeyVersion, Resending: uint32(c.Resending), ResendingMs: c.ResendingMS,
	}
}

// API converts x.
func (x *CheckInRequest) API() *api.CheckIn {
	return &api.CheckIn{
		Gateway: x.GetGateway(), Waiting: x.GetWaiting(), OldestMS: x.GetOldestMs(), Source: x.GetSource(), TimeUS: x.GetTimeUs(), Moved: x.GetMoved(),
		Signature: x.GetSignature(), KeyVersion: x.GetKeyVersion(), Resending: api.Resending(x.GetResending()), ResendingMS: x.GetResendingMs(),
	}
}

// FromCheckInResult builds an answer.
func FromCheckInResult(r api.CheckInResult) *CheckInResponse {
	return &CheckInResponse{
		TimeUnixMs: r.Time.Milliseconds(), Last: r.Last, LatestUs: r.LatestUS, Stopped: r.Stopped, OthersResending: uint32(r.OthersResending),
	}
}

// API converts x.
func (x *CheckInResponse) API() api.CheckInResult {
	return api.CheckInResult{
		Time: api.TimeOf(x.GetTimeUnixMs()), Last: x.GetLast(), LatestUS: x.GetLatestUs(), Stopped: x.GetStopped(),
		OthersResending: api.Resending(x.GetOthersResending()),
	}
}

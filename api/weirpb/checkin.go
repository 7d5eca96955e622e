package weirpb

import "github.com/weirlog/weir/api"

// FromCheckIn builds a request.
func FromCheckIn(c *api.CheckIn) *CheckInRequest {
	x := &CheckInRequest{
		Gateway: c.Gateway, Waiting: c.Waiting, OldestMs: c.OldestMS, Source: c.Source, TimeUs: c.TimeUS, Moved: c.Moved,
		Signature: c.Signature, KeyVersion: c.KeyVersion, Resending: uint32(c.Resending), ResendingMs: c.ResendingMS, ResendingFrom: c.ResendingFrom,
		Exempt: c.Exempt, ExpireIn: c.ExpireIn,
	}
	for _, id := range c.Expire {
		x.Expire = append(x.Expire, id[:])
	}
	return x
}

// API converts x. An ID of the wrong length becomes all zeros, which no validator takes.
func (x *CheckInRequest) API() *api.CheckIn {
	c := &api.CheckIn{
		Gateway: x.GetGateway(), Waiting: x.GetWaiting(), OldestMS: x.GetOldestMs(), Source: x.GetSource(), TimeUS: x.GetTimeUs(), Moved: x.GetMoved(),
		Signature: x.GetSignature(), KeyVersion: x.GetKeyVersion(), Resending: api.Resending(x.GetResending()), ResendingMS: x.GetResendingMs(),
		ResendingFrom: x.GetResendingFrom(), Exempt: x.GetExempt(), ExpireIn: x.GetExpireIn(),
	}
	for _, bytes := range x.GetExpire() {
		id, _ := ParseID("expire", bytes)
		c.Expire = append(c.Expire, id)
	}
	return c
}

// FromCheckInResult builds an answer.
func FromCheckInResult(r api.CheckInResult) *CheckInResponse {
	return &CheckInResponse{
		TimeUnixMs: r.Time.Milliseconds(), Last: r.Last, LatestUs: r.LatestUS, Stopped: r.Stopped, OthersResending: uint32(r.OthersResending),
		Turn: uint32(r.Turn), TurnMs: r.TurnMS, RememberIdSeconds: r.RememberIDSeconds, Spelling: uint32(r.Spelling), Bundles: r.Bundles, ResendBelow: r.ResendBelow,
		DeadlineMs: r.Deadline.MS, OverdueBeforeUnixMs: r.Deadline.OverdueBefore.Milliseconds(), Fates: retyped[string](r.Fates), FatesIn: r.FatesIn,
		SpelledUnixMs: r.SpelledAt.Milliseconds(),
	}
}

// API converts x.
func (x *CheckInResponse) API() api.CheckInResult {
	return api.CheckInResult{
		Time: api.TimeOf(x.GetTimeUnixMs()), Last: x.GetLast(), LatestUS: x.GetLatestUs(), Stopped: x.GetStopped(),
		OthersResending: api.Resending(x.GetOthersResending()), Turn: api.Turn(x.GetTurn()), TurnMS: x.GetTurnMs(), RememberIDSeconds: x.GetRememberIdSeconds(),
		Spelling: api.StatedSpelling(x.GetSpelling()), Deadline: api.Deadline{MS: x.GetDeadlineMs(), OverdueBefore: api.TimeOf(x.GetOverdueBeforeUnixMs())},
		Fates: retyped[api.Fate](x.GetFates()), FatesIn: x.GetFatesIn(), Bundles: x.GetBundles(), ResendBelow: x.GetResendBelow(), SpelledAt: api.TimeOf(x.GetSpelledUnixMs()),
	}
}

func retyped[To, From ~string](texts []From) (converted []To) {
	for _, text := range texts {
		converted = append(converted, To(text))
	}
	return converted
}

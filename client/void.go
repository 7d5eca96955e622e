package client

import (
	"context"
	"sync"

	"github.com/weirlog/weir/api"
)

// voidLevel is the first at which a log takes voids.
const voidLevel = 4

// deferUnknownVoids turns the answers that a validator of release 0.4.0 gives to voids into the refusal
// that its successor gives during an upgrade. Over HTTP it rejects the field, and over gRPC it
// drops the field and so finds the signature wrong. It is the log's level that tells, since behind
// a proxy another validator may answer the question.
func deferUnknownVoids(ctx context.Context, t Transport, writes []api.Write, results []api.Result) {
	mayLackVoids := sync.OnceValue(func() bool {
		info, err := t.Info(ctx)
		return err != nil || info.Level < voidLevel
	})
	for i := range writes {
		r := &results[i]
		if writes[i].Void && (r.Reason == api.Malformed && r.Field == "void" || r.Reason == api.BadSignature && mayLackVoids()) {
			*r = api.Result{Outcome: api.Refused, Reason: api.UpgradeNeeded, RetryAfterMS: 1000, Message: "this validator's release knows no voids"}
		}
	}
}

package client

import (
	"context"
	"strings"
	"sync"

	"github.com/weirlog/weir/api"
)

// deferUnknownVoids turns the answers that a validator of release 0.4.0 gives to voids into the refusal
// that its successor gives during an upgrade. Over HTTP it rejects the field, and over gRPC it
// drops the field and so finds the signature wrong.
func deferUnknownVoids(ctx context.Context, t Transport, writes []api.Write, results []api.Result) {
	predatesVoids := sync.OnceValue(func() bool {
		info, err := t.Info(ctx)
		return err == nil && strings.HasPrefix(info.Version, "0.4.")
	})
	for i := range writes {
		r := &results[i]
		if writes[i].Void && (r.Reason == api.Malformed && r.Field == "void" || r.Reason == api.BadSignature && predatesVoids()) {
			*r = api.Result{Outcome: api.Refused, Reason: api.UpgradeNeeded, RetryAfterMS: 1000, Message: "this validator's release knows no voids"}
		}
	}
}

package client_test

import (
	"context"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// atLevel is a validator of this release, in a log of a given level.
type atLevel struct {
	*fake
	level uint32
}

func (v atLevel) Info(ctx context.Context) (api.Info, error) {
	info, err := v.fake.Info(ctx)
	info.Version, info.Level = "0.5.0", v.level
	return info, err
}

func TestAVoidsSignatureIsBadOnlyIfEveryValidatorKnowsVoids(t *testing.T) {
	bad := api.Result{Outcome: api.Invalid, Reason: api.BadSignature}
	for level, want := range map[uint32]api.Reason{0: api.UpgradeNeeded, 3: api.UpgradeNeeded, 4: api.BadSignature} {
		_, gateway := connect(t, client.Config{Transports: []client.Transport{atLevel{script(bad, bad), level}}})
		void, paid := &client.Entry{ID: client.NewID(), Void: true}, entries(1)[0]
		if err := gateway.TryWrite(t.Context(), void, paid); !client.HasReason(err, want) {
			t.Errorf("at level %d the void ended with %v", level, err)
		}
		wantResult(t, paid, api.Invalid, api.BadSignature)
	}
}

func TestAVoidWithNoIDCancelsNothingAndSaysSo(t *testing.T) {
	validator := newFake()
	_, gateway := connect(t, client.Config{}, validator)
	void := &client.Entry{Void: true}
	if err := gateway.Write(t.Context(), void); !client.HasReason(err, api.Malformed) || void.Voided() || len(validator.attempts) > 0 {
		t.Errorf("it ended with %v, after %d attempts", err, len(validator.attempts))
	}
}

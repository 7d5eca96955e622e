package client_test

import (
	"context"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// released is a fake of a given release.
type released struct {
	*fake
	version string
}

func (r released) Info(ctx context.Context) (api.Info, error) {
	info, err := r.fake.Info(ctx)
	info.Version = r.version
	return info, err
}

func TestAVoidsSignatureIsBadOnlyIfTheValidatorKnowsVoids(t *testing.T) {
	bad := api.Result{Outcome: api.Invalid, Reason: api.BadSignature}
	for version, want := range map[string]api.Reason{"0.4.0": api.UpgradeNeeded, "0.5.0": api.BadSignature} {
		_, gateway := connect(t, client.Config{Transports: []client.Transport{released{script(bad, bad), version}}})
		void, paid := &client.Entry{ID: client.NewID(), Void: true}, entries(1)[0]
		if err := gateway.TryWrite(t.Context(), void, paid); !client.HasReason(err, want) {
			t.Errorf("at release %s the void ended with %v", version, err)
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

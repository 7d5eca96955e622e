package client_test

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func TestAVoidWithNoIDCancelsNothingAndSaysSo(t *testing.T) {
	validator := newFake()
	_, gateway := connect(t, client.Config{}, validator)
	void := &client.Entry{Void: true}
	if err := gateway.Write(t.Context(), void); !client.HasReason(err, api.Malformed) || void.Voided() || len(validator.attempts) > 0 {
		t.Errorf("it ended with %v, after %d attempts", err, len(validator.attempts))
	}
}

//go:build extras

package access

import (
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// newSubject has a gateway, a reader's token and one record, all known to the first validator.
func newSubject(t *testing.T) subject {
	s := subject{Cluster: clustertest.Start(t, cluster.Options{})}
	key, hash := signer.PublicKey(), sha256.Sum256([]byte(readToken))
	_, err := s.Admin(t.Context(), api.Command{AddToken: &api.AddToken{Name: "reader", Role: api.RoleRead, SHA256: hash[:]}})
	check(t, err)
	check(t, s.AddGateways(t.Context(), []api.NewGateway{{Name: gateway, PublicKey: key[:]}}))
	s.write(t, marshal(t, signed(signer, s.LogID(), 1, []byte(secretBytes))))
	return s
}

func (s subject) awaitPhase(t *testing.T, phase api.Phase) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		status, err := s.Status(t.Context(), 0)
		if err == nil && status.Phase == phase && !status.Ready {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("it is %q, not %q: %v", status.Phase, phase, err)
		}
	}
}

func (s subject) givesNoRecords(t *testing.T) {
	t.Helper()
	for route, token := range map[string]string{
		"GET " + api.PathRecords + "?min_position=1":                                                 readToken,
		"GET " + api.PathTail + "?min_position=1":                                                    readToken,
		"GET " + api.PathLookup + "?min_position=1&gateway=" + gateway + "&id=" + api.ID{1}.String(): readToken,
		"POST " + api.PathFetch:                                                                      s.Token(),
	} {
		if code, body := s.ask(t, route, token, ""); code != http.StatusServiceUnavailable || !strings.Contains(string(body), "has been removed") {
			t.Fatalf("%s: got %d %s", route, code, body)
		}
	}
}

func TestARemovedValidatorEndsItsTailsAndHonoursNoToken(t *testing.T) {
	t.Parallel()
	s := newSubject(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.URL(0)+api.PathTail+"?min_position=1", nil)
	check(t, err)
	request.Header.Set("Authorization", "Bearer "+readToken)
	tail, err := http.DefaultClient.Do(request)
	check(t, err)
	defer tail.Body.Close()

	check(t, s.RemoveValidator(t.Context(), 0))
	s.awaitPhase(t, api.PhaseRemoved)
	_, err = s.Admin(t.Context(), api.Command{RemoveToken: &api.Named{Name: "reader"}})
	check(t, err)
	s.givesNoRecords(t)
	if text, err := io.ReadAll(tail.Body); err != nil || !strings.Contains(string(text), "has been removed") {
		t.Errorf("the tail gave %q, %v", text, err)
	}
}

func TestAValidatorThatWasRemovedWhileDownHonoursNoToken(t *testing.T) {
	t.Parallel()
	s := newSubject(t)
	check(t, s.Stop(t.Context(), 0))
	check(t, s.RemoveValidator(t.Context(), 0))
	_, err := s.Admin(t.Context(), api.Command{RemoveToken: &api.Named{Name: "reader"}})
	check(t, err)
	check(t, s.Restart(0))
	s.awaitPhase(t, api.PhaseRemoved)
	s.givesNoRecords(t)
}

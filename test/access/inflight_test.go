//go:build extras

package access

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// Each read is let in while its token is good, and then waits for the second record,
// as any read does at a validator that is behind.
func TestARemovedTokenGetsNoLaterRecordFromAReadUnderWay(t *testing.T) {
	t.Parallel()
	s := newSubject(t)
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, target := range []string{
		api.PathTail + "?from=2",
		api.PathRecords + "?from=2&min_position=2",
		api.PathLookup + "?min_position=2&gateway=" + gateway + "&id=" + api.ID{2}.String(),
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.URL(0)+target, nil)
		check(t, err)
		request.Header.Set("Authorization", "Bearer "+readToken)
		readers.Go(func() {
			response, err := (&http.Client{Timeout: time.Minute}).Do(request)
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			if text, err := io.ReadAll(response.Body); err != nil || strings.Contains(string(text), "payload") || !strings.Contains(string(text), "reason") {
				t.Errorf("%s gave %q, %v", target, text, err)
			}
		})
	}
	time.Sleep(300 * time.Millisecond)
	_, err := s.Admin(t.Context(), api.Command{RemoveToken: &api.Named{Name: "reader"}})
	check(t, err)
	s.write(t, marshal(t, signed(signer, s.LogID(), 2, []byte(secretBytes))))
}

package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// joiner is an empty validator that gets its log while a read waits.
type joiner struct {
	*servicetest.Fake
	joined atomic.Bool
}

func (j *joiner) Info() (info api.Info) {
	if j.joined.Load() {
		info = j.Fake.Info()
	}
	return info
}

func (j *joiner) Await(ctx context.Context, minPosition uint64) error {
	j.joined.Store(true)
	return j.Fake.Await(ctx, minPosition)
}

func TestAnAnswerStatesTheEpochOfItsRecords(t *testing.T) {
	for _, path := range []string{api.PathRecords, api.PathTail} {
		d := open(t, config.Limits{})
		d.fake.Commit(servicetest.Writes(3, 5))
		d.serveFrom(&joiner{Fake: d.fake})
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, d.url+path+"?epoch=7&min_position=1", nil)
		check(t, err)
		request.Header.Set("Authorization", "Bearer "+readToken)
		response, err := d.client.Do(request)
		check(t, err)
		check(t, response.Body.Close())
		if got := response.Header.Get(api.HeaderEpoch); response.StatusCode != http.StatusOK || got != fmt.Sprint(servicetest.Epoch) {
			t.Errorf("%s answered %d in epoch %q", path, response.StatusCode, got)
		}
	}
}

func TestAValidatorWithNoLogTakesNoWriteThatNamesAnEpoch(t *testing.T) {
	d := open(t, config.Limits{})
	d.serveFrom(&joiner{Fake: d.fake})
	answer := readAnswer(t, d.dial(rawWrite(goodWrite, api.HeaderEpoch+": 1\r\n")))
	if got := decode[api.Result](t, answer.body); got.Outcome != api.Refused || got.Reason != api.CatchingUp {
		t.Errorf("it answered %+v, though it could join any epoch before the write is accepted", got)
	}
}

// The clients name the epoch in both ways at once, so their tests would miss the loss of one.
func TestAWriteThatNamesAnotherEpochInEitherWayIsRefused(t *testing.T) {
	for way, naming := range map[string]func(epoch any) string{
		"header": func(epoch any) string { return rawWrite(goodWrite, fmt.Sprintf("%s: %v\r\n", api.HeaderEpoch, epoch)) },
		"query": func(epoch any) string {
			return strings.Replace(rawWrite(goodWrite), api.PathWrite, fmt.Sprintf("%s?%s=%v", api.PathWrite, api.ParamEpoch, epoch), 1)
		},
	} {
		d := open(t, config.Limits{})
		for epoch, want := range map[any]api.Reason{servicetest.Epoch - 1: api.WrongEpoch, servicetest.Epoch + 1: api.WrongEpoch, servicetest.Epoch: "", "last": api.Malformed} {
			c := d.dial(rawWrite(goodWrite)) // so that the rounds see the next request first
			readAnswer(t, c)
			_, err := io.WriteString(c, naming(epoch))
			check(t, err)
			if got := decode[api.Result](t, readAnswer(t, c).body); got.Reason != want {
				t.Errorf("the epoch %v in the %s gave %+v", epoch, way, got)
			}
		}
	}
}

package httpapi

import (
	"fmt"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
)

func TestRefusalsAsProxiesSeeThem(t *testing.T) {
	d := open(t, config.Limits{})
	election := api.Result{Outcome: api.Refused, Reason: api.NoLeader, RetryAfterMS: 150}
	cutOff := api.Result{Outcome: api.Refused, Reason: api.NoLeader, RetryAfterMS: 150, Scope: api.ScopeValidator}
	for _, c := range []struct {
		result        api.Result
		proxy         string
		single, batch int
		outcome       api.Outcome
	}{
		{election, "", 503, 200, api.Refused},
		{election, api.ProxyReroutes, 429, 200, api.Refused},
		{cutOff, "", 503, 503, api.Refused},
		{cutOff, api.ProxyReroutes, 503, 503, api.Refused},
		{cutOff, api.ProxyResent, 504, 504, api.Unknown},
		{refused, api.ProxyResent, 504, 200, api.Unknown},
		{api.Result{Outcome: api.Invalid, Reason: api.UnknownKey}, api.ProxyResent, 504, 200, api.Unknown},
		{api.Result{Outcome: api.Invalid, Reason: api.UnknownGateway}, api.ProxyResent, 504, 200, api.Unknown},
		{api.Result{Outcome: api.Invalid, Reason: api.TooOld}, api.ProxyResent, 504, 200, api.Unknown},
		{api.Result{Outcome: api.Invalid, Reason: api.Conflict}, api.ProxyResent, 409, 200, api.Invalid},
		{committed, api.ProxyResent, 200, 200, api.Committed},
	} {
		d.fake.Answer.Store(&c.result)
		post := func(path, body string, status int) []byte {
			a := readAnswer(t, d.dial(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: weir\r\n%s: %s\r\nContent-Length: %d\r\n\r\n%s",
				path, api.HeaderProxy, c.proxy, len(body), body)))
			if a.status != status {
				t.Errorf("%+v at %s for %q has the status %d, want %d", c.result, path, c.proxy, a.status, status)
			}
			return a.body
		}
		results := []api.Result{decode[api.Result](t, post(api.PathWrite, goodWrite, c.single))}
		if body := post(api.PathWrites, `{"writes":[`+goodWrite+","+goodWrite+"]}", c.batch); c.batch == 200 {
			results = append(results, decode[api.BatchResult](t, body).Results...)
		} else {
			results = append(results, decode[api.Result](t, body))
		}
		for _, got := range results {
			if got.Outcome != c.outcome || got.Scope != c.result.Scope || got.RetryAfterMS != c.result.RetryAfterMS || got.Pace != c.result.Pace {
				t.Errorf("%+v for %q came as %+v", c.result, c.proxy, got)
			}
		}
	}
}

func TestTheRefusalOfAResentCommandLeavesItInDoubt(t *testing.T) {
	d := open(t, config.Limits{})
	for _, c := range []struct {
		proxy      string
		told, want api.Reason
	}{
		{"", api.NoLeader, api.NoLeader},
		{api.ProxyResent, api.NoLeader, api.TimedOut},
		{api.ProxyResent, api.OverCapacity, api.TimedOut},
		{api.ProxyResent, api.Rejected, api.Rejected},
	} {
		d.fake.Failure.Store(api.Errorf(c.told, "no"))
		a := readAnswer(t, d.dial(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: weir\r\nAuthorization: Bearer %s\r\n%s: %s\r\nContent-Length: 2\r\n\r\n{}",
			api.PathAdmin, adminToken, api.HeaderProxy, c.proxy)))
		if got := decode[api.Error](t, a.body); got.Reason != c.want || a.status != c.want.HTTPStatus() {
			t.Errorf("%s for %q came as %d %s", c.told, c.proxy, a.status, a.body)
		}
	}
}

package httpapi

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

func passOf(gateway string, life time.Duration) string {
	return (&api.Pass{Gateway: gateway, Expires: time.Now().Add(life).Unix(), Signature: make([]byte, api.SignatureBytes)}).Bearer()
}

func TestAPassOpensOnlyItsOwnRecords(t *testing.T) {
	d := open(t, config.Limits{})
	writes := servicetest.Writes(9, 20)
	writes[2].Gateway, writes[7].Gateway = "shop.2", "shop.2"
	d.fake.Commit(writes)
	pass := passOf("shop.2", time.Minute)
	for _, query := range []string{"", "?gateway=shop.2", "?since=1971-01-01&undated=include"} {
		page := decode[api.Page](t, d.get(api.PathRecords+query, pass).body)
		if len(page.Records) != 2 || page.Records[0].Position != 3 || page.Records[1].Position != 8 || page.Next != 10 {
			t.Errorf("%q gave %+v", query, page)
		}
	}
	for _, c := range []struct {
		query, bearer string
		want          api.Reason
	}{
		{"?gateway=shop-17", pass, api.Forbidden},
		{"?gateway=nobody", pass, api.Forbidden},
		{"?shard=0/1", pass, api.Forbidden},
		{"", passOf("shop.2", -time.Second), api.Unauthorized},
		{"", passOf("shop.2", api.PassLife+time.Minute), api.Unauthorized},
		{"", passOf("", time.Minute), api.Unauthorized},
		{"", pass[:40], api.Unauthorized},
	} {
		for _, path := range []string{api.PathRecords, api.PathTail} {
			if a := d.get(path+c.query, c.bearer); decode[api.Error](t, a.body).Reason != c.want || bytes.Contains(a.body, []byte(c.bearer)) {
				t.Errorf("%s%s gave %s, want %s", path, c.query, a.body, c.want)
			}
		}
	}
}

func TestNoOtherRouteTakesAPass(t *testing.T) {
	d := open(t, config.Limits{})
	tried := 0
	for _, r := range slices.AppendSeq(slices.Clone(d.prefixed), maps.Values(d.routes)) {
		path := r.path
		if r.role == "" || path == api.PathRecords || path == api.PathTail {
			continue
		}
		tried++
		if a := d.do(r.method, path, passOf("shop-17", time.Minute), nil); a.status != http.StatusUnauthorized {
			t.Errorf("%s gave %d: %s", path, a.status, a.body)
		}
	}
	if tried == 0 {
		t.Error("no route needs a token")
	}
}

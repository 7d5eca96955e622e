package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/submit"
)

func TestEveryRouteOfTheAPIRefusesAnUnknownOrRepeatedParameter(t *testing.T) {
	d := open(t, config.Limits{})
	for path, r := range d.routes {
		if !strings.HasPrefix(path, "/v1/") {
			continue
		}
		for _, query := range []string{"?Epoch=1", "?epoch=1&epoch=1"} {
			body := ""
			if r.method == http.MethodPost {
				body = map[string]string{api.PathWrite: goodWrite, api.PathWrites: `{"writes":[` + goodWrite + "]}", api.PathAdmin: "{}"}[path]
			}
			a := d.do(r.method, path+query, adminToken, strings.NewReader(body))
			if a.status != http.StatusBadRequest || !strings.Contains(strings.ToLower(string(a.body)), `"field":"epoch"`) {
				t.Errorf("%s%s got %d %.100s", path, query, a.status, a.body)
			}
		}
	}
	if len(d.fake.Records()) > 0 {
		t.Error("a write was taken")
	}
}

// The ingress calls it a bad signature, as it does over gRPC.
func TestAWriteWithNoSignatureReachesTheIngress(t *testing.T) {
	text := []byte(`{"gateway":"shop","id":"0194f3a2-7c1e-7b3d-9a55-3f2b8c6d1e07","payload":""}`)
	batch := submit.New(1)
	defer batch.Release()
	check(t, new(parser).run((*parser).single, text, make([]byte, 0, decodedBytes(len(text))), batch))
	if batch.Writes[0].Gateway != "shop" {
		t.Error("the front end turned it away")
	}
}

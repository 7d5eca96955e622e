package api_test

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
)

// The vector was signed apart from this package, by OpenSSL.
func TestPassVector(t *testing.T) {
	var v struct {
		Secret          hexBytes  `json:"secret_hex"`
		Signed          hexBytes  `json:"signed_hex"`
		LogID           api.LogID `json:"log_id"`
		Gateway, Bearer string
		Expires         int64
	}
	text, err := os.ReadFile("testdata/pass-vector.json")
	if err != nil || json.Unmarshal(text, &v) != nil {
		t.Fatalf("no vector: %v", err)
	}
	pass := api.Pass{Gateway: v.Gateway, KeyVersion: 1, Expires: v.Expires}
	signature := api.NewSigner(api.Ed25519, [api.KeyBytes]byte(v.Secret)).Sign(pass.Signed(v.LogID))
	if pass.Signature = signature[:]; !bytes.Equal(pass.Signed(v.LogID), v.Signed) || pass.Bearer() != v.Bearer {
		t.Errorf("it signs %x, and gives %s", pass.Signed(v.LogID), pass.Bearer())
	}
	if parsed, err := api.ParsePass(v.Bearer); err != nil || !reflect.DeepEqual(parsed, pass) {
		t.Errorf("it parses as %+v, with %v", parsed, err)
	}
	for from, to := range map[string]string{"weir-pass.": "", ".1.": ".one.", ".1896": ".-1896", ".shop.17": "=.shop.17", "shop.17": "shop 17"} {
		if _, err := api.ParsePass(strings.Replace(v.Bearer, from, to, 1)); api.ReasonOf(err) != api.Unauthorized {
			t.Errorf("with %q for %q it gives %v", to, from, err)
		}
	}
}

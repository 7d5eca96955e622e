//go:build extras

package cli_test

import (
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/client"
)

func TestAGatewaysNextKeySignsItsOrderIfAnEarlierOneDoes(t *testing.T) {
	u := newUser(t)
	for file, gateway := range map[string]string{"shop.key": "shop", "secret.pem": "kiosk"} {
		key := client.GenerateKey()
		key.Gateway, key.SignsOrder = gateway, true
		u.must(client.SaveKey(filepath.Join(u.dir, file), key))
	}
	for gateway, want := range map[string]bool{"shop": true, "kiosk": true, "sho": false, "stall": false} {
		u.with("WEIR_KEY=secret.pem").ok("gateway", "keygen", gateway, "--out", gateway+".next.key")
		key, err := client.LoadKey(filepath.Join(u.dir, gateway+".next.key"))
		if u.must(err); key.SignsOrder != want {
			t.Errorf("the next key of %s signs its order: %t", gateway, key.SignsOrder)
		}
	}
}

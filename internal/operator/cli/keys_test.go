//go:build extras

package cli_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/cli"
)

// merchantKey saves NAME.key and NAME.pem as another program would, and returns the latter's text.
func (u *user) merchantKey(name string) string {
	public, private, _ := ed25519.GenerateKey(nil)
	secret, _ := x509.MarshalPKCS8PrivateKey(private)
	body, _ := x509.MarshalPKIXPublicKey(public)
	u.save(name+".key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})))
	text := string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: body}))
	u.save(name+".pem", text)
	return text
}

func TestAMerchantHandsOverOnlyAPublicKeyFile(t *testing.T) {
	t.Parallel()
	u := newOperator(t, cluster.Options{Validators: 1})
	text := u.merchantKey("first")
	u.fails(cli.ExitUsage, "put -- before", "gateway", "add", "cafe", text)
	u.ok("gateway", "add", "cafe", "--", text)
	u.ok("gateway", "add", "cafe", "--key", "first.pem")
	u.prints("committed", "write", "--key", "first.key", "--gateway", "cafe", "one")

	text = u.merchantKey("second")
	u.prints("Key-Version: 2", "gateway", "rotate", "cafe", "--key", "second.pem")
	u.prints("committed", "write", "--key", "second.key", "--gateway", "cafe", "--key-version", "2", "two")
	if after, err := os.ReadFile(filepath.Join(u.dir, "second.pem")); string(after) != text {
		t.Errorf("the public key's file now holds %q, %v", after, err)
	}
}

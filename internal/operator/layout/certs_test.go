package layout

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/pki"
)

func TestTheBrowsersCASpeaksOnlyForTheCluster(t *testing.T) {
	f := must(Create(t.TempDir(), threeHosts()))
	check(t, f.Add(must(ParseMembers([]string{"v4=10.0.0.4", "v5=app", "v6=v6.weir.example"}, f.Members()))...))
	for _, m := range f.Members() {
		dir := f.ValidatorDir(m.Name)
		port := must(pki.ServerConfig(filepath.Join(dir, clientPair.cert), filepath.Join(dir, clientPair.key)))
		_, err := handshake(trusting(f, browserCAFile, m.Host), port)
		check(t, err)
	}
	for _, host := range []string{"bank.example", "bank.app", "www.a.example", "10.0.0.5", "2001:db8::2"} {
		pair := must(must(f.signer()).IssueServer("other", []string{host}, time.Hour))
		other := &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(pair.Cert, pair.Key))}}
		_, err := handshake(trusting(f, browserCAFile, host), other)
		expectError(t, err, "not authorized to sign for this name")
	}
	block, _ := pem.Decode(must(os.ReadFile(filepath.Join(f.dir, browserCAFile))))
	if life := time.Until(must(x509.ParseCertificate(block.Bytes)).NotAfter); life > pki.CertificateLife {
		t.Errorf("it lasts %v", life)
	}
}

func TestRenewalGoesWhereTheUnitAndTheContainerRead(t *testing.T) {
	plan := threeHosts()
	plan.Data = "/var/lib/weir"
	f := must(Create(t.TempDir(), plan))
	var out strings.Builder
	f.PrintRenewalSteps(&out, f.Members())
	for file, pattern := range map[string]string{
		"weir.service": `--config (\S+)/weir.yaml`,
		"README.md":    `-v (\S+):/etc/weir:ro`,
	} {
		dir := regexp.MustCompile(pattern).FindSubmatch(must(os.ReadFile("../../../deploy/" + file)))[1]
		// With -p, the files would become root's alone.
		want := regexp.MustCompile(`scp [^-]\S+/peer.crt .*client.key root@a.example:` + string(dir) + "/\n")
		if !want.MatchString(out.String()) {
			t.Errorf("%s reads %s, but the steps are:\n%s", file, dir, &out)
		}
	}
}

// Java refuses a chain of over ten certificates, whichever CA it trusts, and nginx
// follows only as many endorsements as its file says.
func TestEndorsementsStayWithinWhatClientsFollow(t *testing.T) {
	f := must(Create(t.TempDir(), threeHosts()))
	var bundles []*tls.Config
	for range 11 {
		bundles = append(bundles, trusting(f, bundleFile, "a.example"))
		check(t, f.AddCA())
		must(f.Renew(nil, time.Hour))
		check(t, f.DropOldCA())
	}
	dir := f.ValidatorDir("v1")
	cert, key := filepath.Join(dir, clientPair.cert), filepath.Join(dir, clientPair.key)
	_, err := handshake(bundles[len(bundles)-4], must(pki.ServerConfig(cert, key)))
	check(t, err)
	shown := len(must(tls.LoadX509KeyPair(cert, key)).Certificate) - 1
	if setting := fmt.Sprintf("proxy_ssl_verify_depth %d;", shown); !bytes.Contains(must(os.ReadFile("../../../deploy/nginx.conf")), []byte(setting)) || shown > 5 {
		t.Errorf("a client port shows %d endorsements, which is over five, or nginx.conf lacks %q", shown, setting)
	}
}

func TestLayingOutAgainKeepsTheOperatorsBundles(t *testing.T) {
	f := must(Create(t.TempDir(), threeHosts()))
	bundles := []string{filepath.Join(f.dir, bundleFile), filepath.Join(f.ValidatorDir("v1"), bundleFile)}
	for _, path := range bundles {
		check(t, os.WriteFile(path, []byte("another CA"), 0o600))
	}
	must(Create(f.dir, threeHosts()))
	check(t, f.Add(must(ParseMembers([]string{"v4=d.example"}, f.Members()))...))
	for _, path := range bundles {
		if got := string(must(os.ReadFile(path))); got != "another CA" {
			t.Errorf("%s now holds %.30q", path, got)
		}
	}
}

func TestARenewalCoversTheHostThatAValidatorHasMovedTo(t *testing.T) {
	f := must(Create(t.TempDir(), threeHosts()))
	moved := f.Config(f.Members()[0])
	moved.Peers[moved.Name] = "new.example:7403"
	check(t, f.WriteConfig(moved))
	must(f.Renew([]string{moved.Name}, time.Hour))
	check(t, must(clientPair.load(f.ValidatorDir(moved.Name))).VerifyHostname("new.example"))
}

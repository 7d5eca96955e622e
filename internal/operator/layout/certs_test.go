package layout

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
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
	check(t, f.Add(must(ParseMembers([]string{"v4=10.0.0.4"}, f.Members()))...))
	for _, m := range f.Members() {
		dir := f.ValidatorDir(m.Name)
		port := must(pki.ServerConfig(filepath.Join(dir, clientPair.cert), filepath.Join(dir, clientPair.key)))
		_, err := handshake(trusting(f, browserCAFile, m.Host), port)
		check(t, err)
	}
	for _, host := range []string{"bank.example", "10.0.0.5", "2001:db8::2"} {
		pair := must(must(f.signer()).IssueServer("other", []string{host}, time.Hour))
		other := &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(pair.Cert, pair.Key))}}
		_, err := handshake(trusting(f, browserCAFile, host), other)
		expectError(t, err, "not permitted by any constraint")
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

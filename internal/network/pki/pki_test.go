package pki

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/internal/config"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func put(t *testing.T, path string, contents []byte) string {
	if err := os.WriteFile(path, contents, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func validator(t *testing.T, bundle []byte, pair Pair) *config.Validator {
	dir := t.TempDir()
	return &config.Validator{Name: "v1", PeerTLS: config.PeerTLS{
		CA: put(t, filepath.Join(dir, "ca"), bundle), Cert: put(t, filepath.Join(dir, "cert"), pair.Cert), Key: put(t, filepath.Join(dir, "key"), pair.Key),
	}}
}

func TestCheckNamesWhatIsWrong(t *testing.T) {
	ca, other := must(NewAuthority()), must(NewAuthority())
	good := must(ca.IssuePeer("v1", time.Hour))
	windows := func(text []byte) []byte {
		return append([]byte("\uFEFF"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...)
	}
	for _, test := range []struct {
		bundle []byte
		pair   Pair
		want   string
	}{
		{ca.Cert, good, ""},
		{bytes.Join([][]byte{other.Cert, ca.Cert}, nil), good, ""},
		{windows(ca.Cert), Pair{windows(good.Cert), windows(good.Key)}, ""},
		{other.Cert, good, "unknown authority"},
		{[]byte("text"), good, "no PEM certificate"},
		{ca.Cert, Pair{good.Cert, other.Key}, "does not match"},
		{ca.Cert, must(ca.IssuePeer("v2", time.Hour)), `belongs to validator "v2"`},
		{ca.Cert, must(ca.IssuePeer("v1", -time.Hour)), "expired"},
		{ca.Cert, must(ca.IssueServer("v1", []string{"v1"}, time.Hour)), "not a peer certificate"},
	} {
		err := Check(validator(t, test.bundle, test.pair))
		if (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("got %v, want %q", err, test.want)
		}
	}
}

func TestAStartWaitsForARenewalsSecondFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca := must(NewAuthority())
		old, renewed := must(ca.IssuePeer("v1", time.Hour)), must(ca.IssuePeer("v1", time.Hour))
		v, client := validator(t, ca.Cert, Pair{old.Cert, renewed.Key}), validator(t, ca.Cert, Pair{renewed.Cert, old.Key}).PeerTLS
		v.ClientTLS.Cert, v.ClientTLS.Key = client.Cert, client.Key
		began := time.Now()
		if expires := Expiries(v)["peer"]; !expires.IsZero() || time.Since(began) > 0 {
			t.Errorf("the metrics got the expiry %v after %v", expires, time.Since(began))
		}
		checked := make(chan error, 1)
		go func() { checked <- Check(v) }()
		time.Sleep(time.Second + time.Millisecond)
		put(t, v.PeerTLS.Cert, renewed.Cert)
		time.Sleep(time.Second)
		put(t, client.Key, renewed.Key)
		if err := <-checked; err != nil {
			t.Error(err)
		}
	})
}

func TestUnusableFilesLeaveTheLastGoodPairInUse(t *testing.T) {
	ca := must(NewAuthority())
	files := validator(t, ca.Cert, must(ca.IssueServer("first", nil, time.Hour))).PeerTLS
	server := must(ServerConfig(files.Cert, files.Key))
	expect := func(want string) {
		t.Helper()
		if got := must(server.GetCertificate(nil)).Leaf.Subject.CommonName; got != want {
			t.Errorf("serving %q, want %q", got, want)
		}
	}
	second := must(ca.IssueServer("second", nil, time.Hour))
	put(t, files.Cert, second.Cert)
	expect("first")
	os.Remove(files.Key)
	expect("first")
	put(t, files.Key, second.Key)
	expect("second")
}

func TestOnlyACertificateNearItsEndIsWarnedOf(t *testing.T) {
	ca := must(NewAuthority())
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for life, want := range map[time.Duration]int{time.Hour: 1, CertificateLife: 0} {
		var out strings.Builder
		WarnOfExpiry(ended, slog.New(slog.NewTextHandler(&out, nil)), validator(t, ca.Cert, must(ca.IssuePeer("v1", life))))
		if got := strings.Count(out.String(), "WARN"); got != want {
			t.Errorf("a life of %v: %q", life, out.String())
		}
	}
}

func TestFilesThatWouldFailAStartHaveNoExpiry(t *testing.T) {
	ca, other := must(NewAuthority()), must(NewAuthority())
	good := must(ca.IssuePeer("v1", time.Hour))
	for name, v := range map[string]*config.Validator{
		"another's pair": validator(t, ca.Cert, must(ca.IssuePeer("v2", time.Hour))),
		"another CA":     validator(t, other.Cert, good),
		"a cut bundle":   validator(t, ca.Cert[:100], good),
	} {
		if expires := Expiries(v)["peer"]; !expires.IsZero() {
			t.Errorf("with %s, it expires at %v", name, expires)
		}
	}
}

func TestACertificateExpiresWithItsCA(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := must(NewAuthority())
		end := must(tls.X509KeyPair(old.Cert, old.Key)).Leaf.NotAfter
		time.Sleep(time.Until(end) - 24*time.Hour)
		next := must(NewAuthority())
		bundle := slices.Concat(old.Cert, next.Cert)
		if got := Expiries(validator(t, bundle, must(old.IssuePeer("v1", CertificateLife))))["peer"]; !got.Equal(end) {
			t.Errorf("its CA ends at %v, and it expires at %v", end, got)
		}
		if got := Expiries(validator(t, bundle, must(next.IssuePeer("v1", CertificateLife))))["peer"]; time.Until(got) != CertificateLife {
			t.Errorf("under the next CA it expires at %v", got)
		}
	})
}

package layout

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/pki"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v\nwant %s", err, want)
	}
}

func threeHosts() Plan {
	return Plan{Members: must(ParseMembers([]string{"v1=A.example", "v2=a.example", "v3=[2001:db8::1]:9000"}, nil)), AlsoHosts: []string{"weir.example"}}
}

// contents reads every file under dir, and checks that all of it is private.
func contents(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if path != dir && must(entry.Info()).Mode().Perm()&0o077 != 0 {
			t.Errorf("others can read %s", path)
		}
		if !entry.IsDir() {
			files[must(filepath.Rel(dir, path))] = string(must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

func TestValidatorsGetWorkingFoldersAndNoSharedSecret(t *testing.T) {
	dir := t.TempDir()
	f := must(Create(dir, threeHosts()))
	wantPeers := map[string]string{"v1": "a.example:7403", "v2": "a.example:7413", "v3": "[2001:db8::1]:9002"}
	for _, m := range f.Members() {
		moved := filepath.Join(t.TempDir(), "moved")
		check(t, os.CopyFS(moved, os.DirFS(f.ValidatorDir(m.Name))))
		v := must(config.Load(filepath.Join(moved, ConfigFile)))
		check(t, pki.Check(v))
		if !maps.Equal(v.Peers, wantPeers) || v.Data != filepath.Join(moved, "data") {
			t.Errorf("%s: %+v", m.Name, v)
		}
		for _, host := range []string{m.Host, "weir.example", pki.ServerName, "127.0.0.1"} {
			check(t, must(clientPair.load(moved)).VerifyHostname(host))
		}
	}
	for path, text := range contents(t, dir) {
		if strings.HasPrefix(path, "v") && (strings.Contains(text, f.Token()) || strings.Contains(text, f.state.Authorities[0].Key)) {
			t.Errorf("%s holds the token or the CA key", path)
		}
	}
	profile := must(config.LoadProfile(f.ProfilePath()))
	if profile.Token != f.Token() || profile.Endpoints[2] != "https://[2001:db8::1]:9000" || profile.GRPC[1] != "a.example:7412" {
		t.Errorf("profile: %+v", profile)
	}
	merchant := must(config.LoadProfile(filepath.Join(f.dir, MerchantProfileFile)))
	if merchant.Token != "" || merchant.CA != profile.CA || !slices.Equal(merchant.Endpoints, profile.Endpoints) {
		t.Errorf("the merchants' profile: %+v", merchant)
	}
}

func TestRunningAgainOnlyFillsGaps(t *testing.T) {
	dir := t.TempDir()
	f := must(Create(dir, threeHosts()))
	check(t, os.WriteFile(f.ConfigPath("v1"), []byte("# edited"), 0o600))
	before := contents(t, dir)
	check(t, cmp.Or(os.Remove(f.ProfilePath()), os.Remove(f.ConfigPath("v2"))))
	must(Create(dir, threeHosts()))

	other := threeHosts()
	other.NoClientTLS = true
	_, err := Create(dir, other)
	expectError(t, err, "already holds a cluster")
	if !maps.Equal(before, contents(t, dir)) {
		t.Error("the files changed")
	}

	check(t, os.RemoveAll(f.authorityPath()))
	_, err = Create(dir, threeHosts())
	expectError(t, err, "bring that back")
}

func TestAddChangesOnlyTheFoundersPeers(t *testing.T) {
	dir := t.TempDir()
	must(Create(dir, threeHosts()))
	before := contents(t, dir)
	for range 2 {
		f := must(Open(dir))
		check(t, f.Add(must(ParseMembers([]string{"v4=a.example"}, f.Members()))...))
	}
	after := contents(t, dir)
	for path, text := range before {
		if strings.HasPrefix(path, "v") && strings.Replace(after[path], "  v4: a.example:7423\n", "", 1) != text {
			t.Errorf("%s changed", path)
		}
	}
	f := must(Open(dir))
	if v := must(config.Load(f.ConfigPath("v4"))); len(v.Peers) != 4 || v.Listen.Peer != ":7423" {
		t.Errorf("v4: %+v", v)
	}
	if endpoints := must(config.LoadProfile(f.ProfilePath())).Endpoints; len(endpoints) != 4 {
		t.Errorf("endpoints: %v", endpoints)
	}
	expectError(t, f.Add(must(ParseMembers([]string{"v4=b.example"}, nil))...), "the name is taken")
}

func TestBadArgumentsWriteNothing(t *testing.T) {
	for args, want := range map[string]string{
		"host":                  "want NAME=HOST",
		"=a":                    "a name is",
		"../up=a":               "a name is",
		"..=a":                  "cannot be a folder",
		"Authority=a":           "cannot be a folder",
		"v1=":                   "not a host name",
		"v1=0.0.0.0":            "not a host name",
		"v1=a;rm":               "not a host name",
		"v1=-oProxyCommand":     "not a host name",
		"v1=https://a":          "no scheme",
		"v1=a:65534":            "want a port",
		"v1=a V1=b":             "the name is taken",
		"v1=a:7401 v2=a:7402":   "a:7402 is taken by v1",
		"v1=localhost v2=other": "cannot reach each other",
	} {
		dir := t.TempDir()
		members, err := ParseMembers(strings.Fields(args), nil)
		if err == nil {
			_, err = Create(dir, Plan{Members: members})
		}
		expectError(t, err, want)
		if files := contents(t, dir); len(files) > 0 {
			t.Errorf("%s wrote %v", args, slices.Collect(maps.Keys(files)))
		}
	}
}

// handshake runs TLS between two configurations, and returns the server's certificate.
func handshake(client, server *tls.Config) (*x509.Certificate, error) {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
	defer listener.Close()
	accepted := make(chan error, 1)
	go func() {
		conn := must(listener.Accept())
		defer conn.Close()
		accepted <- conn.(*tls.Conn).Handshake()
	}()
	conn := tls.Client(must(net.Dial("tcp", listener.Addr().String())), client)
	defer conn.Close()
	if err := cmp.Or(conn.Handshake(), <-accepted); err != nil {
		return nil, err
	}
	return conn.ConnectionState().PeerCertificates[0], nil
}

// trusting is a client that has read one of the folder's files of CAs.
func trusting(f *Folder, file, host string) *tls.Config {
	return &tls.Config{RootCAs: must(pki.LoadBundle(filepath.Join(f.dir, file))), ServerName: host}
}

// Two hosts install each step's files one at a time, as an operator would, and
// can connect after every single file.
func TestCARotatesWithNoRestartAndNoOutage(t *testing.T) {
	f := must(Create(t.TempDir(), threeHosts()))
	hosts := t.TempDir()
	install := func(name string) *config.Validator {
		check(t, os.CopyFS(filepath.Join(hosts, name), os.DirFS(f.ValidatorDir(name))))
		return must(config.Load(filepath.Join(hosts, name, ConfigFile)))
	}
	peer := func(v *config.Validator) *tls.Config { return must(pki.PeerConfig(v.Name, v.PeerTLS)) }
	v1 := install("v1")
	one, two, leftBehind := peer(v1), peer(install("v2")), peer(install("v3"))
	clientPort := must(pki.ServerConfig(v1.ClientTLS.Cert, v1.ClientTLS.Key))

	running := trusting(f, bundleFile, "a.example") // never reads the bundle again
	roll := func(files ...string) {
		gateway := trusting(f, bundleFile, "a.example")
		for _, name := range []string{"v1", "v2"} {
			for _, file := range files {
				check(t, os.WriteFile(filepath.Join(hosts, name, file), must(os.ReadFile(filepath.Join(f.ValidatorDir(name), file))), 0o600))
				for _, ends := range [][2]*tls.Config{{one, two}, {two, one}, {gateway, clientPort}, {running, clientPort}} {
					_, err := handshake(ends[0], ends[1])
					check(t, err)
				}
			}
		}
	}
	check(t, f.AddCA())
	expectError(t, f.AddCA(), "no new CA was made")
	if got := len(f.state.Authorities); got != 2 {
		t.Fatalf("%d CAs after repeating the step", got)
	}
	roll(bundleFile)
	expectError(t, f.DropOldCA(), "still depends on the old CA")
	must(f.Renew(nil, time.Hour))
	roll(peerPair.cert, peerPair.key, clientPair.key, clientPair.cert)
	check(t, f.DropOldCA())
	roll(bundleFile)

	check(t, f.AddCA()) // and a second time
	roll(bundleFile)
	must(f.Renew(nil, time.Hour))
	roll(peerPair.cert, peerPair.key, clientPair.key, clientPair.cert)

	if !must(f.signer()).Signed(must(handshake(one, two))) {
		t.Error("v2 still shows its old certificate")
	}
	if _, err := handshake(one, leftBehind); err == nil {
		t.Error("a certificate of the old CA is still trusted")
	}
}

func TestRenewOnlyTheNamed(t *testing.T) {
	dir := t.TempDir()
	f := must(Create(dir, threeHosts()))
	before := contents(t, dir)
	_, err := f.Renew([]string{"v2", "v9"}, time.Hour)
	expectError(t, err, `no validator "v9"`)
	_, err = f.Renew(nil, 0)
	expectError(t, err, "above zero")
	must(f.Renew([]string{"v1"}, time.Hour))
	for path, text := range contents(t, dir) {
		if renewed := strings.HasPrefix(path, "v1/peer") || strings.HasPrefix(path, "v1/client") || path == browserCAFile; renewed == (before[path] == text) {
			t.Errorf("%s: renewed should be %v", path, renewed)
		}
	}
}

func TestPrintedStepsQuotePathsAndHideTheToken(t *testing.T) {
	t.Chdir(t.TempDir())
	f := must(Create("it's here", threeHosts()))
	var out bytes.Buffer
	f.PrintFoundingSteps(&out)
	if want := `scp -rp 'it'\''s here/v3' '[2001:db8::1]:weir-v3'`; !strings.Contains(out.String(), want) || strings.Contains(out.String(), f.Token()) {
		t.Errorf("want %s in:\n%s", want, &out)
	}
}

package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const valid = `name: v1
data: data
listen:
  http: 127.0.0.1:7401
  peer: :7403
peers:
  v1: a.example:7403
  v2: b.example:7403
peer_tls: {ca: ca.crt, cert: /etc/peer.crt, key: peer.key}
founding_token_sha256: 0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef
`

func write(t testing.TB, dir, text string) string {
	path := filepath.Join(dir, "weir.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestLoadFillsDefaultsAndResolvesPaths(t *testing.T) {
	dir := t.TempDir()
	v, err := Load(write(t, dir, valid+"lab: {sync: 2ms}\n"))
	if err != nil {
		t.Fatal(err)
	}
	if v.Data != filepath.Join(dir, "data") || v.PeerTLS.Cert != "/etc/peer.crt" || v.Lab.Journal != v.Data+".journal" || v.ClientTLS.Cert != "" {
		t.Errorf("paths: %+v", v)
	}
	if v.Limits != (Limits{DefaultConnections, DefaultBufferedBytes, DefaultReaders}) || v.Level() != slog.LevelInfo || v.Lab.Faults().SyncMicros != 2000 {
		t.Errorf("values: %+v", v)
	}
}

func TestFilesAsEditorsSaveThemReadAlike(t *testing.T) {
	dir := t.TempDir()
	want, _ := Load(write(t, dir, valid))
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(valid)
	for name, text := range map[string]string{
		"CRLF and mark": "\uFEFF" + strings.ReplaceAll(valid, "\n", "\r\n\r\n"),
		"UTF-16":        utf16,
		"separators":    "---\n" + valid + "---\n",
		"upper case":    strings.ReplaceAll(valid, "abcdef", "ABCDEF"),
	} {
		if got, err := Load(write(t, dir, text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestMistakesNameLineKeyAndFix(t *testing.T) {
	swap := func(old, replacement string) string { return strings.Replace(valid, old, replacement, 1) }
	for _, test := range []struct{ text, want string }{
		{"# nothing\n", "the file is empty"},
		{swap("  http:", "  htpp:"), `line 4: unknown key "listen.htpp"; did you mean "http"?`},
		{swap("  peer:", "peer:"), `line 5: unknown key "peer"; should it be indented under "listen"?`},
		{valid + "max_backlog: 5", `line 11: unknown key "max_backlog"; the keys here are archive_identity, client_tls, data,`},
		{valid + "# caf\xe9", "line 11: not UTF-8"},
		{valid + "trust_own_disk: true", "line 11: trust_own_disk: lets one snapshot erase acknowledged writes"},
		{valid + "name: v2", `line 11: key "name" is already set on line 1`},
		{valid + "---\nname: v2", "line 11: a second document"},
		{swap("  http", "\thttp"), "line 4"},
		{swap("name: v1", "name: v1: v2"), "line 1: mapping values are not allowed"},
		{swap("data: data", "data: [data"), "starts on line 2"},
		{swap("data: data", "data: *folder"), "line 2: unknown anchor"},
		{swap("data: data", "data: \x01"), "line 2: not UTF-8 text"},
		{valid + "target_delay: 30", `line 11: target_delay: want a duration with its unit, such as 250ms, found "30"`},
		{valid + "target_delay: 30s", "line 11: target_delay: want 1ms to 1s"},
		{valid + "limits: {readers: 1.5}", "line 11: limits.readers: want a whole number"},
		{valid + "limits: {readers: -1}", "line 11: limits.readers: cannot be below zero"},
		{valid + "limits: {buffered_bytes: 256}", "limits.buffered_bytes: want at least"},
		{valid + "limits: [1]", "line 11: limits: want keys with values, found a list of 1"},
		{valid + "lab: {mib_per_s: .nan}", "lab.mib_per_s: cannot be below zero"},
		{valid + "log_level: loud", "line 11: log_level: want debug, info, warn or error"},
		{swap("data: data\n", ""), "data: missing"},
		{swap("name: v1", "name: v 1"), `line 1: name: "v 1" is not 1 to 64`},
		{swap("name: v1", "name: v3"), `line 6: peers: this validator, "v3", is not listed`},
		{swap("b.example", "a.example"), "line 8: peers.v2: a.example:7403 is already the address of v1"},
		{swap("b.example", "0.0.0.0"), "line 8: peers.v2: \"0.0.0.0:7403\" names no host"},
		{swap("b.example:7403", "b.example"), "line 8: peers.v2: want host:port"},
		{swap("127.0.0.1:7401", "http://localhost:7401"), "line 4: listen.http: want host:port, with no scheme"},
		{swap("7401", "74010"), "line 4: listen.http: want a port"},
		{swap("127.0.0.1:7401", ":7403"), "line 5: listen.peer: :7403 is already used by listen.http"},
		{swap("127.0.0.1:7401", ":7401"), "line 4: listen.http: :7401 is not a loopback address"},
		{swap("  peer:", "  grpc: 10.0.0.1:7402\n  peer:"), "line 5: listen.grpc: 10.0.0.1:7402 is not a loopback address"},
		{valid + "client_tls: {cert: a}", "line 11: client_tls: needs both"},
		{valid + "client_tls: {cert: a, key: b, off: true}", "line 11: client_tls.off: cannot go with"},
		{swap("0123456789abcdef", "secret"), "line 10: founding_token_sha256: want 64 hex digits"},
		{valid + strings.Repeat("#", maxFileBytes), "over the limit"},
	} {
		path := write(t, t.TempDir(), test.text)
		if _, err := Load(path); err == nil || !strings.HasPrefix(err.Error(), path+": ") || !strings.Contains(err.Error(), test.want) {
			t.Errorf("got %v\nwant %s", err, test.want)
		}
	}
}

func TestOpenPortsLoadWithTLSOrWithItOff(t *testing.T) {
	for _, tls := range []string{"client_tls: {off: true}", "client_tls: {cert: a, key: b}"} {
		if _, err := Load(write(t, t.TempDir(), strings.Replace(valid, "127.0.0.1", "0.0.0.0", 1)+tls)); err != nil {
			t.Error(err)
		}
	}
}

func TestDecodeYAMLChecksListsAndMerges(t *testing.T) {
	type phase struct {
		For  time.Duration `yaml:"for"`
		Rate int
	}
	var into struct{ Phases []phase }
	const first = "phases:\n- &a {for: 1s, rate: 1e3}\n"
	if err := DecodeYAML(write(t, t.TempDir(), first+"- {<<: *a, rate: 2}"), &into); err != nil || into.Phases[1] != (phase{time.Second, 2}) {
		t.Errorf("got %+v, %v", into, err)
	}
	err := DecodeYAML(write(t, t.TempDir(), first+"- {<<: [{rat: 2}]}"), &into)
	if err == nil || !strings.Contains(err.Error(), `line 3: unknown key "phases[1][0].rat"; did you mean "rate"?`) {
		t.Errorf("got %v", err)
	}
}

func TestLoadProfile(t *testing.T) {
	dir := t.TempDir()
	p, err := LoadProfile(write(t, dir, "endpoints: [https://a:7401/]\nca: ca.crt\ntoken: |\n  secret\n"))
	if want := (&Profile{Endpoints: []string{"https://a:7401"}, CA: filepath.Join(dir, "ca.crt"), Token: "secret"}); err != nil || !reflect.DeepEqual(p, want) {
		t.Errorf("got %+v, %v", p, err)
	}
	for text, want := range map[string]string{
		"token: t":                          "endpoints: missing",
		"endpoints: [a:7401]":               "line 1: endpoints: want a URL",
		"endpoints: http://a":               "line 1: endpoints: want a list",
		"endpoints: [http://a]\ngrpc: [a]":  "line 2: grpc: want host:port",
		"endpoints: [http://a]\ntokn: shh!": `did you mean "token"?`,
	} {
		if _, err := LoadProfile(write(t, dir, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v\nwant %s", err, want)
		}
	}
}

// FuzzDecode checks that nothing panics, and that no mistake goes unexplained.
func FuzzDecode(f *testing.F) {
	f.Add([]byte(valid))
	f.Add([]byte("lab: &a {<<: *a, mute: [*a]}\n? [a]\n: b"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if _, err := decodeBytes(raw, new(Validator)); err != nil && err.Error() == "" {
			t.Fatal("an empty error")
		}
	})
}

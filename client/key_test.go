package client_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func saved(t *testing.T, key client.Key) (path, text string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "shop.key")
	if err := client.SaveKey(path, key); err != nil {
		t.Fatal(err)
	}
	bytes, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return path, string(bytes)
}

func TestAKeySurvivesItsFile(t *testing.T) {
	for _, scheme := range []api.Scheme{api.Ed25519, api.Synthetic} {
		key := client.GenerateKey()
		key.Gateway, key.Version, key.Scheme = "shop", 3, scheme
		path, text := saved(t, key)
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("the file is not private: %v, %v", info, err)
		}
		if err := client.SaveKey(path, client.GenerateKey()); !errors.Is(err, fs.ErrExist) {
			t.Errorf("saving over a key gave %v", err)
		}
		if loaded, err := client.LoadKey(path); err != nil || loaded != key {
			t.Errorf("%s: loaded %v with error %v", scheme, loaded, err)
		}
		notepad := "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") + "\r\n"
		if loaded, err := client.ParseKey([]byte(notepad)); err != nil || loaded != key {
			t.Errorf("%s with CRLF and a byte-order mark: loaded %v with error %v", scheme, loaded, err)
		}
	}
}

func TestAKeyFileIsStandardPKCS8(t *testing.T) {
	_, text := saved(t, testKey)
	block, _ := pem.Decode([]byte(text))
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil || !ed25519.NewKeyFromSeed(testKey.Secret[:]).Equal(parsed) || len(block.Headers) > 0 {
		t.Fatalf("the file holds a %T with headers %v: %v", parsed, block.Headers, err)
	}
}

func TestBadKeyFilesNameTheCause(t *testing.T) {
	_, good := saved(t, testKey)
	for text, want := range map[string]string{
		"hello": "no PEM key",
		strings.ReplaceAll(good, "PRIVATE", "PUBLIC"): `"PUBLIC KEY"`,
		"Key-Version: two\n" + good:                   "not a whole number",
	} {
		if _, err := client.ParseKey([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, want one that says %s", err, want)
		}
	}
}

func TestPrintingAKeyShowsNoSecret(t *testing.T) {
	_, gateway := connect(t, client.Config{}, newFake())
	for _, verb := range []string{"%v", "%+v", "%#v", "%x"} {
		if got, want := fmt.Sprintf(verb+", "+verb, testKey, gateway), `key 1 of gateway "shop", gateway "shop"`; got != want {
			t.Errorf("%s prints %s", verb, got)
		}
	}
	var logged strings.Builder
	slog.New(slog.NewJSONHandler(&logged, nil)).Info("starting", "key", testKey, "settings", struct{ Key client.Key }{testKey})
	if !strings.HasSuffix(logged.String(), `"key":"key 1 of gateway \"shop\"","settings":{"Key":"key 1 of gateway \"shop\""}}`+"\n") {
		t.Errorf("a log in JSON has %s", &logged)
	}
}

func TestAVersionTypedByHandIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "shop.key")
	if err := client.SaveKey(path, client.GenerateKey()); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if key, err := client.ParseKey(append([]byte(" key-version : 2\n"), text...)); err != nil || key.Version != 2 {
		t.Errorf("got %v and %v", key, err)
	}
}

func TestAKeyFileSurvivesAnEditor(t *testing.T) {
	typed := "key_version: 2\r\n  gateway = shop\r\n  -----BEGIN WEIR SYNTHETIC KEY-----\r\n  " + strings.Repeat("A", 43) + "=\r\n  -----END WEIR SYNTHETIC KEY-----\r\n"
	wide := strings.Join(strings.Split(typed, ""), "\x00")
	for _, text := range []string{typed, "\xff\xfe" + wide + "\x00", "\xfe\xff\x00" + wide} {
		if key, err := client.ParseKey([]byte(text)); err != nil || key != (client.Key{Gateway: "shop", Version: 2, Scheme: api.Synthetic}) {
			t.Errorf("%q gave %v, %v", text, key, err)
		}
	}
}

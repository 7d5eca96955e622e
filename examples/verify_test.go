//go:build extras

package examples_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// verify.py was written from the manual alone, so this holds the manual to the product.
func TestPythonVerifiesARealLogAndNoAlteredBundle(t *testing.T) {
	s := newSite(t, cluster.Options{Validators: 1})
	weir := func(args ...string) []byte {
		output, err := exec.Command(clustertest.Binary(t), append(args, "--profile", s.cluster.ProfilePath())...).Output()
		must(t, err)
		return output
	}
	weir("gateway", "bundles", "shop", "on")
	write := func(entries ...*client.Entry) {
		g, err := s.client.Gateway(s.key)
		must(t, err)
		for _, e := range entries {
			must(t, g.Write(t.Context(), e))
		}
		must(t, g.Write(t.Context(), &client.Entry{ID: client.NewID(), Void: true}, &client.Entry{ID: client.NewID(), Void: true}))
	}
	write(&client.Entry{Payload: []byte("debit"), Legs: [][]byte{[]byte("credit"), []byte("fee"), {}, []byte("tax")}}, &client.Entry{Payload: []byte("single")})
	s.key = client.GenerateKey()
	s.key.Gateway, s.key.Version = "shop", 2
	_, err := s.client.Admin(t.Context(), api.Command{RotateGateway: &api.RotateGateway{Name: "shop", PublicKey: s.key.PublicKey()}})
	must(t, err)
	write(&client.Entry{Payload: []byte("over a page's end"), Legs: slices.Repeat([][]byte{[]byte("leg")}, 1200)}, &client.Entry{ID: client.NewID(), Void: true})

	gateways := filepath.Join(s.dir, "gateways.jsonl")
	must(t, os.WriteFile(gateways, weir("gateway", "list", "--json"), 0o600))
	verify := func(endpoint string) (string, error) {
		cmd := exec.CommandContext(t.Context(), "python3", "python/verify.py", endpoint, gateways)
		cmd.Env = append(cmd.Environ(), "WEIR_TOKEN="+s.cluster.Token())
		output, err := cmd.CombinedOutput()
		return string(output), err
	}
	if output, err := verify(s.cluster.URLs()[0]); err != nil || output != "1212 records verify, with 4 bundles among them\n" {
		t.Fatalf("it ended with %v: %s", err, output)
	}

	page, err := s.client.Read(t.Context(), client.Query{Limit: 5})
	must(t, err)
	type records = []api.Record
	for how, alter := range map[string]func(records) records{
		"kept":                  func(r records) records { return r },
		"a payload changed":     func(r records) records { r[1].Payload = []byte("credit!"); return r },
		"an ID changed":         func(r records) records { r[4].ID[15]++; return r },
		"an empty one voided":   func(r records) records { r[3].Void = true; return r },
		"the first one dropped": func(r records) records { return r[1:] },
		"the last one dropped":  func(r records) records { return r[:4] },
		"the last one doubled":  func(r records) records { return append(r, r[4]) },
		"two exchanged":         func(r records) records { r[1], r[2] = r[2], r[1]; return r },
	} {
		altered := alter(slices.Clone(page.Records))
		for i := range altered { // so that only the signature can tell
			altered[i].Position, altered[i].Bundle.Index, altered[i].Bundle.Count = uint64(i+1), uint16(i), uint16(len(altered))
		}
		forger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(map[string]any{"log_id": s.cluster.LogID(), "records": altered, "next": len(altered) + 1, "last": len(altered)})
		}))
		output, err := verify(forger.URL)
		if forger.Close(); (err == nil) != (how == "kept") || err != nil && !strings.Contains(output, "InvalidSignature") {
			t.Errorf("with %s it ended with %v: %s", how, err, output)
		}
	}
}

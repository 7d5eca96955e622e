package plan

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func read(t *testing.T, text string) ([]Trial, error) {
	path := filepath.Join(t.TempDir(), "plan.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Read(path)
}

func TestRunsAlternate(t *testing.T) {
	trials, err := read(t, `trials:
  - {system: weir, mode: http, runs: 2, loads: [{window: 1, for: 1s}]}
  - {system: etcd, mode: put, loads: [{rate: 1, for: 1s}]}`)
	if err != nil || len(trials) != 3 || trials[1].System != Etcd || trials[2].System != Weir {
		t.Errorf("got %+v, %v", trials, err)
	}
}

func TestABadTrialIsNamedWithItsCause(t *testing.T) {
	for trial, cause := range map[string]string{
		"{system: pulsar}": `trial 1: system "pulsar"`,
		"{system: kafka, mode: produce, signatures: ed25519}":                       "kafka checks no signatures",
		"{system: weir, mode: http, signatures: rsa}":                               `signatures "rsa"`,
		"{system: nats, mode: txn}":                                                 `no mode "txn"`,
		"{system: nats, mode: fast}":                                                "no loads",
		"{system: nats, mood: fast}":                                                "mood",
		"{system: etcd, mode: put, disk: {sync: -1s}, loads: [{}]}":                 "must be zero or more",
		"{system: etcd, mode: put, disk: {sync: 1s}, slow_disk: true, loads: [{}]}": "both disk and slow_disk",
		"{system: etcd, mode: put, loads: [{for: 1s}]}":                             "load 1: it needs a rate",
		"{system: etcd, mode: put, loads: [{rate: 1}]}":                             "needs a length",
		"{system: etcd, mode: put, loads: [{rate: -1, for: 1s}]}":                   "negative",
		"{system: etcd, mode: put, loads: [{rate: 1, batch: 2, for: 1s}]}":          "one record a request",
	} {
		if _, err := read(t, "trials: ["+trial+"]"); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want %q", trial, err, cause)
		}
	}
}

func TestTheShippedPlansAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../plans/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %v, %v", paths, err)
	}
	for _, path := range paths {
		if _, err := Read(path); err != nil {
			t.Error(err)
		}
	}
}

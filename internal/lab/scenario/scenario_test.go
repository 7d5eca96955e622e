package scenario

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestShippedScenariosLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %v, %v", paths, err)
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestScalingKeepsTheShape(t *testing.T) {
	full, err := Builtin()
	if err != nil {
		t.Fatal(err)
	}
	small := full.Scaled(0.1)
	if math.Round(full.DiskLimit()) != 46137 || math.Round(small.DiskLimit()) != 4614 {
		t.Errorf("disk limits %v and %v", full.DiskLimit(), small.DiskLimit())
	}
	if full.GatewayCount() != 35000 || small.GatewayCount() != 3500 || small.Rate(1, 0) != 9000 {
		t.Errorf("%d gateways became %d, with a rush of %v", full.GatewayCount(), small.GatewayCount(), small.Rate(1, 0))
	}
	if count := full.Scaled(1e-9).GatewayCount(); count != 1 {
		t.Errorf("a tiny scale left %d gateways", count)
	}
}

func TestThePeakScalesAndLastsFortyMinutes(t *testing.T) {
	text, err := os.ReadFile("../../../scenarios/peak-json.yaml")
	if err != nil {
		t.Fatal(err)
	}
	full, err := Parse([]byte(strings.NewReplacer("for: 60s", "for: 40m", "validators: 9", "region_mbit_per_s: 800").Replace(string(text))))
	if err != nil {
		t.Fatal(err)
	}
	s := full.Scaled(0.25)
	c := s.Cluster
	if s.Duration() < 40*time.Minute || s.Gateways[0].Senders() != 48 || *s.Gateways[2].Count != 250_000 || c.RetainMiB != 768 || c.RegionMbitPerSecond != 200 {
		t.Errorf("scaled to %+v", s)
	}
	if trips := c.RoundTrips(); *c.RememberIDs != 0 || c.Regions.Of(2) != 0 || c.Regions.Of(3) != 1 || trips[1][0] != 10*time.Millisecond || trips[2][2] != 0 {
		t.Errorf("the cluster is %+v", c)
	}
}

func TestDefaultsAndForms(t *testing.T) {
	path := filepath.Join(t.TempDir(), "saved-on-windows.yaml")
	text := "\ufeffname: forms\r\n\r\ngateways:\r\n" +
		"  - &like {name: a, share: 0, payload_bytes: 7, arrivals: {every: 1s}, retry: {after: 1ms, times: 2, double: true}}\r\n" +
		"  - {<<: *like, name: b, share: 3, retry: none}\r\n  - {}\r\n" +
		"phases: [{for: 1s, rate: 8}, {for: 1s, rate: 8, shares: {a: 4}}]\r\n" +
		"faults: [{at: 1s, do: old_disk, nodes: [leader, 9], copied_at: 0s}]\r\n"
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	a, b, plain := s.Gateways[0], s.Gateways[1], s.Gateways[2]
	if *a.PayloadBytes != (Range{7, 7}) || a.Retry != (Retry{Blind, time.Millisecond, 2, true}) || b.Arrivals.Every != time.Second || b.Retry.Policy != None {
		t.Errorf("groups %+v and %+v", a, b)
	}
	if plain.Retry.Policy != Hint || *plain.Timeout != time.Second || *plain.Batch != 1 || plain.IDs != Ordered {
		t.Errorf("defaults %+v", plain)
	}
	if got := [...]float64{s.Rate(0, 0), s.Rate(0, 1), s.Rate(0, 2), s.Rate(1, 0)}; got != [...]float64{0, 6, 2, 4} {
		t.Errorf("rates %v", got)
	}
	if s.DiskLimit() != 0 || s.Faults[0].Nodes[0] != Leader {
		t.Errorf("disk limit %v, fault %+v", s.DiskLimit(), s.Faults[0])
	}
}

func TestLeadingZerosAreNotOctal(t *testing.T) {
	s, err := Parse([]byte("name: 007\ngateways: [{count: 035000, payload_bytes: [010, 089]}]\nphases: [{for: 010s, rate: 0100}, {for: 1s, rate: 00.5}]"))
	if err != nil {
		t.Fatal(err)
	}
	g, first := s.Gateways[0], s.Phases[0]
	if s.Name != "007" || *g.Count != 35000 || *g.PayloadBytes != (Range{10, 89}) || first.For != 10*time.Second || first.Rate != 100 || s.Phases[1].Rate != 0.5 {
		t.Errorf("%q has %d gateways with payloads of %v, and phases %+v", s.Name, *g.Count, *g.PayloadBytes, s.Phases)
	}
}

func TestAPayloadFileLiesBesideItsScenario(t *testing.T) {
	folder := t.TempDir()
	for name, text := range map[string]string{
		"s.yaml": "name: s\ngateways: [{payload_file: sales.jsonl}]\nphases: [{for: 1s}]", "sales.jsonl": "12\n345678\n",
	} {
		if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := Load(filepath.Join(folder, "s.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	if g := s.Scaled(0.5).Gateways[0]; g.RecordBytes() != 4+recordOverhead || g.MaxPayloadBytes() != 6 {
		t.Errorf("records of %v bytes, with payloads of up to %d", g.RecordBytes(), g.MaxPayloadBytes())
	}
}

func TestMistakesNameTheirLineAndCause(t *testing.T) {
	const name, group, phase = "name: x\n", "gateways: [{name: g}]\n", "phases: [{for: 9s, rate: 1}]\n"
	for text, want := range map[string]string{
		group + phase: "name is missing",
		name + phase:  "gateways must list",
		name + group:  "phases must list",

		name + group + phase + "cluster: {regions: [a, b]}":                "line 4: regions must give each name a count",
		name + group + phase + "cluster: {regions: {a: 0}}":                "line 4: a must be from 1",
		name + group + phase + "cluster: {regions: {eu-west: 1}}":          `line 4: regions cannot have the name "eu-west"`,
		name + group + phase + "cluster: {validators: 9, regions: {a: 1}}": "line 4: validators is 9, but the regions have 1",
		name + group + phase + "cluster: {region_round_trips: {a-b: 1ms}}": `line 4: region_round_trips names "a-b"`,
		name + group + phase + "cluster: {region_mbit_per_s: 5}":           "line 4: region_mbit_per_s needs two regions",
		name + group + phase + "cluster: {remember_ids: soon}":             "line 4: remember_ids",
		name + group + phase + "faults: [{do: pause, region: leader}]":     "line 4: region needs cluster.regions",
		name + group + phase + "faults: [{do: move_leader, region: a}]":    "line 4: region does not apply",
		name + phase + "gateways: [{through: edges}]":                      "line 3: through needs edges",
		name + phase + "gateways: [{ordered: true, retry: none}]":          "line 3: ordered needs retry: hint",
		name + phase + "gateways: [{outboxes: 0}]":                         "line 3: outboxes must be from 1",
		name + phase + "gateways: [{weight: 0}]":                           "line 3: weight must be above zero",

		name + group + phase + "proxys: 2":                             `line 4: unknown key "proxys"`,
		name + group + phase + "proxy: envoy":                          "line 4: proxy must be one of",
		name + group + phase + "cluster: {validators: 0}":              "line 4: validators must be from 1 to 15",
		name + group + phase + "cluster: {disk: {sync: 2}}":            "line 4: cluster.disk.sync",
		name + group + phase + "cluster: {retain_mib: .inf}":           "line 4: retain_mib must be zero or more",
		name + phase + "gateways: [{retry: {afer: 1s}}]":               `line 3: unknown key "afer"`,
		name + phase + "gateways: [{retry: always}]":                   "line 3: retry must be",
		name + phase + "gateways: [{arrivals: {every: 0s}}]":           "line 3: every must be",
		name + phase + "gateways: [{payload_bytes: [9, 1]}]":           "line 3: payload_bytes must go from low to high",
		name + phase + "gateways: [{payload_bytes: [1.5, 2]}]":         "line 3: payload_bytes must be",
		name + phase + "gateways: [{payload: yaml}]":                   "line 3: payload must be one of [binary iso20022 json]",
		name + phase + "gateways: [{payload: json, payload_bytes: 9}]": "line 3: payload cannot go with payload_bytes",
		name + phase + "gateways: [{payload_file: absent}]":            `line 3: payload_file "absent" cannot be used: open absent: no such file`,
		name + phase + "gateways: [{count: 0}]":                        "line 3: count must be from 1",
		name + phase + "gateways: [{conflicts: .nan}]":                 "line 3: conflicts must be from 0 to 1",
		name + phase + "gateways: [{via: [9]}]":                        "line 3: via must be from 0 to 8",
		name + phase + "gateways: [{name: a b}]":                       "line 3: name must be",
		name + phase + "gateways:\n- {name: a}\n- {name: a}":           `line 5: name "a" is used`,
		name + phase + "gateways: [{share: 0}]":                        "line 2: rate is above zero, but every group's share is zero",
		name + group + "phases: [{rate: 1}]":                           "line 3: for must be",
		name + group + "phases: [{for: 1s, shares: {h: 1}}]":           `line 3: shares names "h"`,
		name + group + phase + "faults: [{do: flood}]":                 "line 4: do must be one of",
		name + group + phase + "faults: [{do: kill}]":                  "line 4: nodes is needed by kill",
		name + group + phase + "faults: [{do: kill, nodes: [0]}]":      `line 4: nodes: "0" is not`,

		name + group + phase + "cluster: {disk: {syncs_per_s: -1}}":                          "line 4: syncs_per_s must be zero or more",
		name + group + phase + "faults: [{do: delay, nodes: [1]}]":                           "line 4: round_trip is needed by delay",
		name + group + phase + "faults: [{do: link, nodes: [1], mib_per_s: 1}]":              "line 4: mbit_per_s is needed by link",
		name + group + phase + "faults: [{do: kill, nodes: [10]}]":                           "line 4: nodes lists 10",
		name + group + phase + "faults: [{do: kill, nodes: [1], at: 10s}]":                   "line 4: at must be from 0s to 9s",
		name + group + phase + "faults: [{do: kill, nodes: [1], one_way: true}]":             "line 4: one_way does not apply to kill",
		name + group + phase + "faults: [{do: kill_proxy, proxies: [0]}]":                    "line 4: proxies lists 0",
		name + group + phase + "faults: [{do: old_disk, nodes: [1], at: 1s, copied_at: 2s}]": "line 4: copied_at must be from 0s to 1s",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q\n got %v\nwant %s", text, err, want)
		}
	}
}

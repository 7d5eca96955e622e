package scenario

import (
	"cmp"
	_ "embed"
	"path/filepath"
	"strconv"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
)

//go:embed builtin.yaml
var builtin []byte

// Load reads and checks a scenario file.
func Load(path string) (*Scenario, error) {
	s := Scenario{folder: filepath.Dir(path)}
	if err := config.DecodeYAML(path, &s); err != nil {
		return nil, err
	}
	return &s, nil
}

// Parse is Load for a scenario's text.
func Parse(text []byte) (*Scenario, error) {
	var s Scenario
	if err := yaml.Unmarshal(text, &s); err != nil {
		return nil, err
	}
	return &s, nil
}

// Builtin returns a month-end of about a minute, at full size.
func Builtin() (*Scenario, error) { return Parse(builtin) }

// FitTo gives a full month-end fewer processes on a small machine, since each
// costs CPU whatever the load, and returns a scale that leaves room to spare.
func (s *Scenario) FitTo(cores int) (scale float64) {
	const fullSizeCores, allValidatorsCores, coresPerProxy = 40, 8, 4
	if cores < allValidatorsCores {
		s.Cluster.Validators = 3
	}
	s.Proxies = min(s.Proxies, max(cores/coresPerProxy, 1))
	return min(float64(cores)/fullSizeCores, 1)
}

// UnmarshalYAML decodes strictly, fills in the defaults and checks the result.
func (s *Scenario) UnmarshalYAML(node *yaml.Node) error {
	*s = Scenario{
		Seed: 1, Proxy: "builtin", Interface: HTTP, folder: s.folder,
		Cluster: Cluster{Validators: 9, Signatures: api.Synthetic},
	}
	type plain Scenario
	if err := config.DecodeNode(node, (*plain)(s)); err != nil {
		return err
	}
	for i := range s.Gateways {
		g := &s.Gateways[i]
		g.Name = cmp.Or(g.Name, "group"+strconv.Itoa(i+1))
		g.Count = cmp.Or(g.Count, new(1))
		g.Share = cmp.Or(g.Share, new(1.0))
		g.Batch = cmp.Or(g.Batch, new(1))
		g.Weight = cmp.Or(g.Weight, new(1.0))
		g.Outboxes = cmp.Or(g.Outboxes, new(1))
		g.IDs = cmp.Or(g.IDs, Ordered)
		g.Timeout = cmp.Or(g.Timeout, new(time.Second))
	}
	for i := range s.Phases {
		s.Phases[i].Name = cmp.Or(s.Phases[i].Name, "phase"+strconv.Itoa(i+1))
	}
	return s.validate(node)
}

package scenario

import (
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/operator/cli"
)

// Arrivals is how a group's writes are spread in time.
type Arrivals struct {
	// Every moves all of a period's writes to its start. Zero is Poisson.
	Every time.Duration `yaml:"every"`
}

// UnmarshalYAML reads "poisson" or {every: PERIOD}.
func (a *Arrivals) UnmarshalYAML(node *yaml.Node) error {
	if node.Value == "poisson" {
		return nil
	}
	if node.Kind != yaml.MappingNode {
		return lineError(node, "arrivals must be poisson or {every: 1s}")
	}
	type plain Arrivals
	if err := config.DecodeNode(node, (*plain)(a)); err != nil {
		return err
	}
	if a.Every < time.Millisecond {
		return lineError(node, "every must be at least 1ms")
	}
	return nil
}

// Policy is what a gateway does with a write that did not commit.
type Policy int

// The policies.
const (
	Hint  Policy = iota // keep it, and pace the whole gateway
	None                // drop it
	Blind               // retry it alone, on a timer
)

// Retry is a Policy, with the settings of Blind.
type Retry struct {
	Policy Policy        `yaml:"-"`
	After  time.Duration `yaml:"after"`
	Times  int           `yaml:"times"`
	Double bool          `yaml:"double"`
}

// UnmarshalYAML reads "hint", "none" or {after, times, double}.
func (r *Retry) UnmarshalYAML(node *yaml.Node) error {
	switch {
	case node.Value == "hint":
		return nil
	case node.Value == "none":
		r.Policy = None
		return nil
	case node.Kind != yaml.MappingNode:
		return lineError(node, "retry must be hint, none or {after: 10ms, times: 5}")
	}
	*r = Retry{Policy: Blind, After: 10 * time.Millisecond, Times: 5}
	type plain Retry
	if err := config.DecodeNode(node, (*plain)(r)); err != nil {
		return err
	}
	if r.After < 0 || r.Times < 0 {
		return lineError(node, "a retry's after and times cannot be negative")
	}
	return nil
}

// Range holds both its ends.
type Range struct{ Min, Max int }

// UnmarshalYAML reads [MIN, MAX], or one number for both.
func (r *Range) UnmarshalYAML(node *yaml.Node) error {
	var ends []int
	if config.DecodeNode(node, &r.Min) == nil {
		r.Max = r.Min
	} else if config.DecodeNode(node, &ends) == nil && len(ends) == 2 {
		r.Min, r.Max = ends[0], ends[1]
	} else {
		return lineError(node, "payload_bytes must be a number or a range such as [128, 192]")
	}
	return nil
}

// Age is in seconds, or api.Forever.
type Age int64

// UnmarshalYAML reads what `weir retention --remember-ids` does.
func (a *Age) UnmarshalYAML(node *yaml.Node) error {
	var age cli.AgeOrForever
	if err := age.Set(node.Value); err != nil {
		return lineError(node, "remember_ids: %v", err)
	}
	*a = Age(age.Age)
	return nil
}

func lineError(node *yaml.Node, format string, args ...any) error {
	return config.LineErrorf(node.Line, format, args...)
}

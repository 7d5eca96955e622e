package config

import "time"

// Experiment holds the switch for majority placement, and the settings that were
// varied to measure it. It is off because it is unfinished: see journal/placement.md.
type Experiment struct {
	Placement bool `yaml:"placement,omitempty"`

	// ByBytes picks holders by the bytes that they owe, and not by when they would finish.
	ByBytes bool `yaml:"by_bytes,omitempty"`
	// OneRate takes all disks to be equally fast.
	OneRate bool `yaml:"one_rate,omitempty"`
	// BytesWeight is how much a disk's waiting bytes count against the time to its next sync.
	BytesWeight float64 `yaml:"bytes_weight,omitempty"`
	// Outlier is how many times the usual wait the last copy may take before another is asked for.
	Outlier float64 `yaml:"outlier,omitempty"`

	// The rest apply with or without placement, so that both sides get the same search.

	// PinWindow makes the window follow target_delay alone, however slow the syncs are.
	PinWindow bool `yaml:"pin_window,omitempty"`
	// IndexStep is the bytes of the ID index that one step writes in a rush.
	IndexStep int `yaml:"index_step,omitempty"`
	// Spacing fixes the time from the start of one sync to the next.
	Spacing time.Duration `yaml:"spacing,omitempty"`
	// Gather fixes how long a busy leader gathers writes for a batch.
	Gather time.Duration `yaml:"gather,omitempty"`
}

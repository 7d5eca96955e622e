// Package report stores results, and turns them into a table.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/weirlog/weir/compare/internal/load"
	"github.com/weirlog/weir/compare/internal/machine"
	"github.com/weirlog/weir/compare/internal/plan"
)

const format = 1

// Run is what the driver saw of one run of a trial.
type Run struct {
	Trial    plan.Trial     `json:"trial"`
	Servers  int            `json:"servers"`
	Measures []load.Measure `json:"measures"`
	// Check is nil if the run ended before it was read back, and Error then says why.
	Check *load.Check `json:"check,omitempty"`
	Error string      `json:"error,omitempty"`
}

// Results is what the driver and the servers' machines have recorded.
type Results struct {
	Runs  []Run           `json:"runs,omitempty"`
	Usage []machine.Usage `json:"usage,omitempty"`
}

// line is the stored form. A file holds any number.
type line struct {
	Format int `json:"format"`
	Results
}

// Append adds r to a file, which it creates if need be.
func (r Results) Append(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(line{format, r}), file.Close())
}

// Read merges files from Append.
func Read(paths ...string) (all Results, err error) {
	for _, path := range paths {
		if err := all.read(path); err != nil {
			return Results{}, err
		}
	}
	return all, nil
}

// Add merges more into r.
func (r *Results) Add(more Results) {
	r.Runs, r.Usage = append(r.Runs, more.Runs...), append(r.Usage, more.Usage...)
}

func (r *Results) read(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	for number := 1; ; number++ {
		var l line
		switch err := decoder.Decode(&l); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("%s:%d: %w", path, number, err)
		case l.Format != format:
			return fmt.Errorf("%s:%d: format %d, where this program reads %d", path, number, l.Format, format)
		}
		r.Add(l.Results)
	}
}

// Err says what keeps the run from counting as a pass.
func (r Run) Err() error {
	switch {
	case r.Check == nil:
		return errors.New(r.Error)
	case len(r.Check.Violations) > 0:
		return fmt.Errorf("the log contradicts the answers: %+v", *r.Check)
	}
	return nil
}

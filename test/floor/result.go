//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"
)

// warmUp is not scored, since the links' windows are still growing.
const warmUp = 2 * time.Second

// result is one machine's.
type result struct {
	Options       options   `json:"options"`
	WithheldCores float64   `json:"withheld_cores"`
	Unfinished    int       `json:"unfinished"`
	Asks          int       `json:"asks"`
	WaitsMS       []float64 `json:"waits_ms"` // of its own batches, in order
	SyncsMS       []float64 `json:"syncs_ms"`
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()/100) / 10 }

func mergeFiles(paths []string) error {
	results := make([]result, len(paths))
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(text, &results[i]); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	line, err := merge(results)
	if err == nil {
		fmt.Println(line)
	}
	return err
}

func merge(results []result) (string, error) {
	if len(results) != machines {
		return "", fmt.Errorf("a run has %d results, and these are %d", machines, len(results))
	}
	slices.SortFunc(results, func(a, b result) int { return a.Options.ID - b.Options.ID })
	var all, syncs, withheld []float64
	var regions [machines / perRegion][]float64
	first, skipped, unfinished := results[0].Options, int(warmUp/tick), 0
	for i, r := range results {
		if o := r.Options; o.ID != i || o.Mode != first.Mode || o.MB != first.MB || !o.StartAt.Equal(first.StartAt) || len(r.WaitsMS) <= skipped {
			return "", fmt.Errorf("machine %d has no result of this run", i)
		}
		all, regions[i/perRegion] = append(all, r.WaitsMS[skipped:]...), append(regions[i/perRegion], r.WaitsMS[skipped:]...)
		syncs, withheld, unfinished = append(syncs, r.SyncsMS...), append(withheld, r.WithheldCores), unfinished+r.Unfinished
	}
	return fmt.Sprintf("%s at %v MB/s: p50 %v ms, p99 %v ms (home %v, near %v, far %v); syncs' p99 %v ms; %d unfinished; withheld cores: median %.2f, most %.2f",
		first.Mode, first.MB, quantile(all, 0.5), quantile(all, 0.99), quantile(regions[0], 0.99), quantile(regions[1], 0.99), quantile(regions[2], 0.99),
		quantile(syncs, 0.99), unfinished, quantile(withheld, 0.5), quantile(withheld, 1)), nil
}

func quantile(values []float64, q float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[int(q*float64(len(values)-1))]
}

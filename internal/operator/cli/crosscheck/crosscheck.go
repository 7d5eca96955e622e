// Package crosscheck checks, through the API, that the validators of a running
// cluster hold the same records.
package crosscheck

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/folder"
)

// maxDifferences ends a comparison that has made its point.
const maxDifferences = 100

// Verdict is what a comparison found.
type Verdict struct {
	// Validators were compared from start to end.
	Validators []string `json:"validators"`
	First      uint64   `json:"first_position"`
	Last       uint64   `json:"last_position"`
	// Compared counts the positions, less any that were trimmed meanwhile.
	Compared uint64 `json:"compared"`
	// Problems are differences, and validators that could not be compared.
	Problems []string `json:"problems"`
}

type validator struct {
	name   string
	client *client.Client
	first  uint64 // by its status
	// Of the latest read.
	records []api.Record
	err     error
}

type comparison struct {
	Verdict
	validators []*validator
	epoch      uint64
}

// Run compares the records from one position through another, on every endpoint.
// Zero means the oldest, and the newest.
func Run(ctx context.Context, cfg client.Config, from, through uint64, progress *folder.Progress) (Verdict, error) {
	c := &comparison{Verdict: Verdict{Validators: []string{}, Problems: []string{}}}
	defer func() { c.drop(func(*validator) bool { return true }) }()
	if err := c.meet(ctx, cfg); err != nil {
		return Verdict{}, err
	}
	c.compareStarts(ctx)
	c.First, c.Last = max(c.First, from), min(c.Last, cmp.Or(through, c.Last))
	for next := c.First; next <= c.Last && len(c.validators) > 0 && len(c.Problems) < maxDifferences; {
		progress.Set("comparing records", next, c.Last)
		if next = c.step(ctx, next); ctx.Err() != nil {
			return Verdict{}, ctx.Err()
		}
	}
	for _, v := range c.validators {
		c.Validators = append(c.Validators, v.name)
	}
	return c.Verdict, nil
}

func (c *comparison) notef(format string, args ...any) {
	c.Problems = append(c.Problems, fmt.Sprintf(format, args...))
}

// meet finds who is behind each endpoint, and the positions that all should hold.
func (c *comparison) meet(ctx context.Context, cfg client.Config) error {
	answers := cli.Survey(ctx, cfg, (*client.Client).Status)
	best := slices.MaxFunc(answers, func(a, b cli.Answer[api.Status]) int {
		return cmp.Or(cmp.Compare(standing(a.Value.Info), standing(b.Value.Info)), cmp.Compare(a.Value.LastPosition, b.Value.LastPosition))
	})
	if best.Value.Epoch == 0 {
		return cmp.Or(best.Err, errors.New("no validator in reach has a log"))
	}
	c.Last, c.epoch = best.Value.LastPosition, best.Value.Epoch
	unseen := map[string]bool{}
	for _, listed := range best.Value.Validators {
		unseen[listed.Name] = true
	}
	for _, answer := range answers {
		status := answer.Value
		if answer.Err != nil || !unseen[status.Validator] {
			continue
		}
		delete(unseen, status.Validator)
		if status.LogID != best.Value.LogID || status.Epoch != best.Value.Epoch {
			c.notef("%s holds log %s in epoch %d, but %s holds log %s in epoch %d",
				status.Validator, status.LogID, status.Epoch, best.Value.Validator, best.Value.LogID, best.Value.Epoch)
			continue
		}
		cfg.Endpoints, cfg.LogID, cfg.Epoch = []string{answer.Endpoint}, status.LogID, status.Epoch
		opened, err := client.New(cfg)
		if err != nil {
			return err
		}
		c.validators = append(c.validators, &validator{name: status.Validator, client: opened, first: status.FirstPosition})
		c.First = max(c.First, status.FirstPosition)
	}
	for _, name := range slices.Sorted(maps.Keys(unseen)) {
		c.notef("%s was not compared: it answers at none of the endpoints", name)
	}
	return nil
}

// standing ranks a validator of a working cluster first, and one with no log last.
func standing(info api.Info) int {
	switch {
	case info.Epoch == 0:
		return 0
	case info.EpochUnconfirmed:
		return 1
	}
	return 2
}

// step compares one page, and returns the position to go on from.
func (c *comparison) step(ctx context.Context, from uint64) (next uint64) {
	query := client.Query{From: from, Epoch: c.epoch, Limit: int(min(c.Last-from+1, api.MaxPageRecords)), MinPosition: from}
	var reading sync.WaitGroup
	for _, v := range c.validators {
		reading.Go(func() {
			page, err := v.client.Read(ctx, query)
			if v.records, v.err = page.Records, err; err == nil && len(page.Records) == 0 {
				v.err = errors.New("it gave no records")
			}
		})
	}
	reading.Wait()

	for _, v := range c.validators {
		if first := v.firstAfterTrim(ctx); first > from {
			return first
		}
	}
	count := query.Limit
	c.drop(func(v *validator) bool {
		if v.err != nil {
			c.notef("%s was not compared from position %d on: %v", v.name, from, v.err)
		} else {
			count = min(count, len(v.records))
		}
		return v.err != nil
	})
	for i := 0; i < count && len(c.validators) > 0 && len(c.Problems) < maxDifferences; i++ {
		c.compareAt(i)
	}
	return from + uint64(count)
}

// firstAfterTrim returns where the validator's log starts if a trim may have failed its latest read, or else zero.
func (v *validator) firstAfterTrim(ctx context.Context) uint64 {
	failure, answered := errors.AsType[*api.Error](v.err)
	switch {
	case answered && failure.Reason == api.Trimmed:
		return failure.FirstPosition
	case answered && failure.Reason == api.Repairing: // as is said of archived records that only another validator can decrypt
		status, _ := v.client.Status(ctx) // with none, the read's error stands
		return status.FirstPosition
	}
	return 0
}

// compareAt compares the ith record of every validator's page.
func (c *comparison) compareAt(i int) {
	c.Compared++
	type camp struct {
		record *api.Record
		names  []string
	}
	camps := make([]camp, 0, 2)
	for _, v := range c.validators {
		at := slices.IndexFunc(camps, func(known camp) bool { return same(known.record, &v.records[i]) })
		if at < 0 {
			at, camps = len(camps), append(camps, camp{record: &v.records[i]})
		}
		camps[at].names = append(camps[at].names, v.name)
	}
	if len(camps) > 1 {
		var sides []string
		for _, side := range camps {
			sides = append(sides, strings.Join(side.names, ", "))
		}
		c.notef("position %d differs: %s", camps[0].record.Position, strings.Join(sides, " against "))
	}
}

func same(a, b *api.Record) bool {
	return a.Position == b.Position && a.Gateway == b.Gateway && a.ID == b.ID && a.KeyVersion == b.KeyVersion &&
		a.Time.Equal(b.Time.Time) && a.Void == b.Void && a.Bundle == b.Bundle && bytes.Equal(a.Payload, b.Payload) && bytes.Equal(a.Signature, b.Signature)
}

func (c *comparison) drop(gone func(*validator) bool) {
	c.validators = slices.DeleteFunc(c.validators, func(v *validator) bool {
		if !gone(v) {
			return false
		}
		_ = v.client.Close() // it only closes idle connections
		return true
	})
}

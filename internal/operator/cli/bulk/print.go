package bulk

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

// Run writes the input, and prints a summary, or each result in JSON.
func (j *Job) Run(ctx context.Context, w io.Writer, asJSON bool) error {
	out := cli.NewLines(w)
	results := json.NewEncoder(out)
	var last *client.Entry
	j.report = func(line int, entry *client.Entry) error {
		if entry.Committed() {
			last = entry
		}
		if !asJSON {
			return nil
		}
		return results.Encode(struct {
			Line int    `json:"line"`
			ID   api.ID `json:"id"`
			api.Result
			Epoch uint64 `json:"epoch,omitempty"`
		}{line, entry.ID, entry.Result, entry.Epoch})
	}
	summary, err := j.send(ctx)
	if !asJSON && (err == nil || summary.Committed > 0) {
		fmt.Fprintln(out, summary.describe(last))
	}
	return j.explain(cmp.Or(err, out.Flush()))
}

// describe takes the last entry that has committed.
func (s *Summary) describe(last *client.Entry) string {
	switch {
	case s.Committed == 0:
		return "nothing to write"
	case s.Committed == 1 && last.Void:
		return fmt.Sprintf("cancelled by the void at position %d, with ID %s", s.First, last.ID)
	case s.Committed == 1 && s.Duplicates == 1:
		return fmt.Sprintf("already at position %d, with ID %s", s.First, last.ID)
	case s.Committed == 1:
		return fmt.Sprintf("committed at position %d, with ID %s", s.First, last.ID)
	}
	text := fmt.Sprintf("committed %s writes between positions %d and %d", cli.Number(s.Committed), s.First, s.Last)
	if s.Duplicates > 0 {
		text += fmt.Sprintf("; %s of them had been committed already", cli.Number(s.Duplicates))
	}
	return text
}

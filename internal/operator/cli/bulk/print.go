package bulk

import (
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

// Run writes the input, and prints a summary, or each result in JSON. The caller then calls Close.
func (j *Job) Run(ctx context.Context, w io.Writer, asJSON bool) error {
	out := cli.NewLines(w)
	results := json.NewEncoder(out)
	var only *client.Entry
	j.report = func(line int, entry *client.Entry) error {
		if entry.Committed() {
			only = entry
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
	defer out.Flush()
	return j.execute(ctx, func(s Summary) error {
		switch {
		case asJSON:
		case s.Committed == 0:
			fmt.Fprintln(out, "nothing to write")
		case s.Committed == 1 && s.Duplicates == 1:
			fmt.Fprintf(out, "already at position %d, with ID %s\n", s.First, only.ID)
		case s.Committed == 1:
			fmt.Fprintf(out, "committed at position %d, with ID %s\n", s.First, only.ID)
		default:
			fmt.Fprintf(out, "committed %s writes between positions %d and %d", cli.Number(s.Committed), s.First, s.Last)
			if s.Duplicates > 0 {
				fmt.Fprintf(out, "; %s of them had been committed already", cli.Number(s.Duplicates))
			}
			fmt.Fprintln(out)
		}
		return out.Flush()
	})
}

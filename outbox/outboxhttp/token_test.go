package outboxhttp

import (
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"
)

func TestOutboxesThatStartTogetherMakeOneToken(t *testing.T) {
	for range 20 {
		var starts errgroup.Group
		path, tokens := filepath.Join(t.TempDir(), "token"), [2]string{}
		for i := range tokens {
			starts.Go(func() (err error) { tokens[i], err = LoadToken(path); return err })
		}
		if must(t, starts.Wait()); tokens[0] != tokens[1] {
			t.Fatalf("they have the tokens %q", tokens)
		}
	}
}

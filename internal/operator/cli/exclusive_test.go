package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestExclusiveFlagsAreNamedInPairs(t *testing.T) {
	for args, want := range map[string]string{"--last": "", "--from --epoch": "", "--last --epoch": "--epoch does not go with --last"} {
		cmd := &cobra.Command{}
		for _, name := range []string{"from", "epoch", "last"} {
			cmd.Flags().Bool(name, false, "")
		}
		Exclusive(cmd, "from", "last")
		Exclusive(cmd, "epoch", "last")
		if err := cmd.ParseFlags(strings.Fields(args)); err != nil {
			t.Fatal(err)
		}
		if err := CheckFlags(cmd, nil); (err == nil) != (want == "") || err != nil && (exitCode(err) != ExitUsage || !strings.HasPrefix(err.Error(), want)) {
			t.Errorf("%s gave %v", args, err)
		}
	}
}

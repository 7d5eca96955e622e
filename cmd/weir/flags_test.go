package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/weirlog/weir/internal/operator/cli"
)

// eachFlag visits the flags that take a value, of a command and all below it.
func eachFlag(cmd *cobra.Command, visit func(path []string, flag string)) {
	for _, flags := range []*pflag.FlagSet{cmd.LocalFlags(), cmd.InheritedFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() != "bool" {
				visit(strings.Fields(cmd.CommandPath())[1:], flag.Name)
			}
		})
	}
	for _, child := range cmd.Commands() {
		eachFlag(child, visit)
	}
}

func TestNoFlagOfAnyCommandTakesAnEmptyValue(t *testing.T) {
	tried := 0
	eachFlag(newRootCommand(), func(path []string, flag string) {
		tried++
		root, said := newRootCommand(), new(bytes.Buffer)
		root.SetOut(said)
		root.SetErr(said)
		root.SetArgs(append(path, "--"+flag+"=", "--help")) // so that a command which takes it does not run
		if code := cli.Execute(t.Context(), root); code != cli.ExitUsage || !strings.Contains(said.String(), "--"+flag+" is empty") {
			t.Errorf("%v with an empty --%s exited with %d: %.100s", path, flag, code, said)
		}
	})
	if tried < 100 {
		t.Errorf("only %d flags were found", tried)
	}
}

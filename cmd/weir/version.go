package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/server"
)

// version is what scripts/release has set, or else what the Go toolchain recorded of
// the source. For a commit that follows no tag, that is a date and a hash.
func version() string {
	build, ok := debug.ReadBuildInfo()
	if !ok || server.Version != server.Release || build.Main.Version == "(devel)" {
		return server.Version
	}
	return strings.Replace(cmp.Or(build.Main.Version, server.Release), "v0.0.0-", server.Release+"+", 1)
}

func newVersionCommand() *cobra.Command {
	var a admin
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Print this program's version",
		Example: `  weir version`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return a.print(cmd, map[string]string{"version": version(), "go": runtime.Version(), "platform": platform},
				fmt.Sprintf("weir %s (%s, %s)", version(), runtime.Version(), platform))
		},
	}
	cmd.Flags().BoolVar(&a.json, "json", false, "print JSON")
	return cmd
}

package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/server"
)

// version is the release's, or what the Go toolchain recorded of the source.
func version() string {
	if build, ok := debug.ReadBuildInfo(); ok && server.Version == "dev" && build.Main.Version != "(devel)" {
		return cmp.Or(build.Main.Version, server.Version)
	}
	return server.Version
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

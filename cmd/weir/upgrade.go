package main

import (
	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

func newUpgradeCommand() *cobra.Command {
	var a admin
	return newParent("upgrade", "Finish an upgrade", a.with(&cobra.Command{
		Use:   "finish",
		Short: "Raise the log's level without waiting for a minute",
		Long: `Raise the log's level now. It rises by itself once every validator has run this release for
a minute. There is no way back to the older release.`,
		Example: "  weir upgrade finish",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result, err := a.send(cmd, api.Command{RaiseLevel: uint32(record.NewestLevel)})
			if err != nil {
				return err
			}
			return a.print(cmd, result, result.Message)
		},
	}))
}

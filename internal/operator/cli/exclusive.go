package cli

import (
	"cmp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const excludes = "weir_excludes"

// Exclusive lets a command take at most one of some flags. Cobra's own check would speak of its groups.
func Exclusive(cmd *cobra.Command, names ...string) {
	for i, name := range names {
		flag := cmd.Flags().Lookup(name)
		if flag.Annotations == nil {
			flag.Annotations = map[string][]string{}
		}
		flag.Annotations[excludes] = append(flag.Annotations[excludes], names[i+1:]...)
	}
}

// CheckFlags makes the checks that all commands share.
func CheckFlags(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		for _, other := range flag.Annotations[excludes] {
			if cmd.Flags().Changed(other) {
				err = Usagef("--%s does not go with --%s; give only one of them", flag.Name, other)
			}
		}
	})
	return cmp.Or(err, checkFolderFlags(cmd))
}

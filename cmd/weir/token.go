package main

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newTokenCommand() *cobra.Command {
	return newParent("token", "Add, list and remove the tokens that read and administer",
		newTokenAddCommand(), newTokenListCommand(), newTokenRemoveCommand())
}

func newToken() (token string, hash []byte) {
	token = "weir_" + rand.Text()
	return token, hashOfToken(token)
}

func hashOfToken(token string) []byte { return new(sha256.Sum256([]byte(token)))[:] }

func newTokenAddCommand() *cobra.Command {
	var (
		a    admin
		role = api.RoleRead
	)
	cmd := a.with(&cobra.Command{
		Use:   "add NAME",
		Short: "Make a token and print it, once",
		Long: `Make a token and print it. The cluster keeps only its hash, so it cannot be shown again.
To rotate a token, add one under a new name, move its users over, and remove the old one.`,
		Example: `  export WEIR_TOKEN=$(weir token add settlement)
  weir token add on-call --role admin`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			token, hash := newToken()
			if _, err := a.send(cmd, api.Command{AddToken: &api.AddToken{Name: args[0], Role: role, SHA256: hash}}); err != nil {
				return err
			}
			return a.print(cmd, map[string]string{"name": args[0], "role": string(role), "token": token}, token)
		},
	})
	cmd.Flags().StringVar((*string)(&role), "role", string(role), "`role`: read, backup or admin, each of which includes those before it")
	return cmd
}

func newTokenListCommand() *cobra.Command {
	var a admin
	return a.with(&cobra.Command{
		Use:     "list",
		Short:   "List the tokens' names and roles",
		Example: `  weir token list`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			overview, err := a.confirmedSettings(cmd)
			if err != nil {
				return err
			}
			if a.json {
				return cli.PrintJSON(cmd.OutOrStdout(), overview.Tokens)
			}
			table := cli.NewTable(cmd.OutOrStdout())
			fmt.Fprintln(table, "TOKEN\tROLE")
			for _, name := range slices.Sorted(maps.Keys(overview.Tokens)) {
				fmt.Fprintf(table, "%s\t%s\n", cli.Printable(name), cli.Printable(string(overview.Tokens[name])))
			}
			return table.Flush()
		},
	})
}

func newTokenRemoveCommand() *cobra.Command {
	return naming(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a token",
		Example: `  weir token remove settlement`,
	}, func(name *api.Named) api.Command { return api.Command{RemoveToken: name} })
}

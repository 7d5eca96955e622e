package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/weirlog/weir/internal/config"
)

// Execute runs the command that the arguments name, explains any failure, and
// returns the exit code.
func Execute(ctx context.Context, root *cobra.Command) int {
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetFlagErrorFunc(explainFlag)
	started := false
	prepare(root, &started)
	// To give up a blocked write would leave half of a line, which a slow reader would take for a whole one.
	out := root.OutOrStdout()
	defer context.AfterFunc(ctx, func() { widen(out) })()
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	code, advice := exitCode(err), adviceFor(err)
	if !started {
		code, advice = ExitUsage, fmt.Sprintf("See `%s --help`.", cmd.CommandPath())
	}
	root.PrintErrln("weir:", printableLines(err.Error()))
	if advice != "" {
		root.PrintErrln(advice)
	}
	return code
}

// prepare has every command explain wrong arguments, and set started once its
// flags and arguments have passed, since cobra does not mark its own errors.
func prepare(cmd *cobra.Command, started *bool) {
	cmd.Flags().VisitAll(tighten)
	cmd.PersistentFlags().VisitAll(tighten)
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if check(cmd, args) != nil {
				return explainArguments(cmd, args)
			}
			return nil
		}
	}
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*started = true
			return run(cmd, args)
		}
	}
	for _, child := range cmd.Commands() {
		prepare(child, started)
	}
}

func explainArguments(cmd *cobra.Command, args []string) error {
	if cmd.HasSubCommands() && cmd.Use == cmd.Name() {
		var names []string
		for _, child := range cmd.Commands() {
			names = append(names, child.Name())
		}
		return fmt.Errorf("unknown command %q; `%s` has %s", args[0], cmd.CommandPath(), strings.Join(names, ", "))
	}
	return fmt.Errorf("found %s, but the usage is: %s", Count(len(args), "argument"), cmd.UseLine())
}

func explainFlag(cmd *cobra.Command, err error) error {
	if invalid, ok := errors.AsType[*pflag.InvalidValueError](err); ok && (errors.Is(err, errRepeated) || errors.Is(err, errEmpty)) {
		return fmt.Errorf("--%s %w", invalid.GetFlag().Name, invalid.Unwrap())
	}
	if invalid, ok := errors.AsType[*pflag.InvalidValueError](err); ok && errors.As(err, new(*strconv.NumError)) {
		flag := invalid.GetFlag()
		return fmt.Errorf("--%s wants %s, found %q", flag.Name, describeType(flag.Value.Type()), invalid.GetValue())
	}
	if bad, ok := errors.AsType[*pflag.InvalidSyntaxError](err); ok && strings.HasPrefix(bad.GetSpecifiedFlag(), "-----BEGIN") {
		// It is not repeated, as it may be a secret key.
		return errors.New("PEM text starts with a dash, so put -- before it, or name its file with --key")
	}
	unknown, ok := errors.AsType[*pflag.NotExistError](err)
	if !ok {
		return err
	}
	if unknown.GetSpecifiedName() == "token" {
		return fmt.Errorf("%w; a token goes in the profile or in $WEIR_TOKEN, where other users cannot see it", err)
	}
	var names []string
	cmd.Flags().VisitAll(func(flag *pflag.Flag) { names = append(names, flag.Name) })
	// A long flag with one dash is read as a run of short ones.
	typed := cmp.Or(unknown.GetSpecifiedShortnames(), unknown.GetSpecifiedName())
	if meant, ok := config.Closest(typed, names); ok {
		return fmt.Errorf("%w; did you mean --%s?", err, meant)
	}
	if _, notNumber := strconv.ParseFloat(typed, 64); notNumber == nil {
		return fmt.Errorf("%w; put -- before an argument that starts with a dash", err)
	}
	return err
}

// describeType words one of the flag types that package strconv parses.
func describeType(name string) string {
	switch {
	case name == "bool":
		return "true or false"
	case name == "uint16":
		return "a whole number from 0 to 65535"
	case strings.HasPrefix(name, "uint"):
		return "a whole number, not below zero"
	case strings.HasPrefix(name, "int"):
		return "a whole number"
	}
	return "a number"
}

package main

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/base/threads"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/server"
)

func newServeCommand() *cobra.Command {
	var (
		file   cli.ConfigFile
		format string
		check  bool
	)
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run one validator",
		Long: `Run one validator, logging to standard error, until SIGTERM or Ctrl-C stops it
gracefully. With an empty data folder it joins its peers, or waits for "weir found".`,
		Example: `  weir serve --config weir-v1/weir.yaml
  weir serve --config weir-v1/weir.yaml --check`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg, err := file.Load()
			if err != nil {
				return err
			}
			lines := queueStderr(cmd)
			defer lines.Flush()
			log, err := newLogger(lines, format, cfg)
			if err := cmp.Or(err, pki.Check(cfg)); err != nil {
				return cli.Usage(err)
			}
			if check {
				if err := server.Check(cfg, log); err != nil {
					return cli.Usage(err)
				}
				fmt.Fprintf(cmd.OutOrStdout(), "%s and its certificates are in order\n", file.Path)
				return nil
			}
			slog.SetDefault(log)
			go pki.WarnOfExpiry(cmd.Context(), log, cfg)
			go threads.FollowLoad(cmd.Context())
			return server.Run(cmd.Context(), cfg, log)
		},
	}
	flags := cmd.Flags()
	file.Flags(flags)
	flags.StringVar(&format, "log-format", "text", "text or json")
	flags.BoolVar(&check, "check", false, "check the configuration, and the files and folders that it names, and exit")
	return cmd
}

func newLogger(w io.Writer, format string, cfg *config.Validator) (*slog.Logger, error) {
	options := &slog.HandlerOptions{Level: cfg.Level()}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(w, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(w, options)), nil
	}
	return nil, fmt.Errorf("--log-format is text or json, not %q", format)
}

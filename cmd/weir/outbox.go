package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/outbox"
	"github.com/weirlog/weir/outbox/outboxhttp"
)

type outboxFlags struct {
	connection   cli.Connection
	signing      cli.Signing
	config       outbox.Config
	maxSize      cli.Size
	keep, maxAge cli.Age
	listen       string
	tokenFile    string
	allowUsers   []string
	allowRemote  bool
	ordered      bool
}

func newOutboxCommand() *cobra.Command {
	o := outboxFlags{maxSize: outbox.DefaultMaxBytes, keep: cli.Age(outbox.DefaultKeep / time.Second)}
	cmd := &cobra.Command{
		Use:   "outbox",
		Short: "Keep a gateway's transfers on its own disk until they are in the log",
		Long: `Run beside a merchant's program, and take its transfers over HTTP. Each is kept on
this disk, signed, sent at the cluster's pace, and sent again after a crash, an
outage or a restore, so that it is in the log exactly once.

A transfer's name is its reference and the time in the header Weir-Created. Any
outbox of the gateway may be given the same name again, and it is paid once.

Make the folder first with "weir outbox init", or give --init.

Callers send the token in the file "token", which the first start makes in the
folder. SIGTERM or Ctrl-C stops the outbox, and killing it loses nothing.`,
		Example: `  weir outbox init --dir outbox
  weir outbox --dir outbox --key shop-17.key
  curl -X PUT --oauth2-bearer "$(cat outbox/token)" -H "Weir-Created: $created" \
    -d 'pay 12.50' http://127.0.0.1:8400/v1/outbox/sale-1042`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	flags := cmd.Flags()
	o.connection.Flags(flags)
	o.connection.GRPCFlag(flags)
	o.signing.Flags(flags)
	flags.StringVar(&o.config.Dir, "dir", "", "the outbox's `folder`, which \"weir outbox init\" has made (required)")
	flags.BoolVar(&o.config.Init, "init", false, "make the folder if it holds no outbox, as in a container; a disk that is not mounted then goes unnoticed")
	flags.StringVar(&o.listen, "listen", "127.0.0.1:8400", "the `address` for callers: HOST:PORT, or unix:PATH for a socket; one that systemd passes takes the default's place")
	flags.BoolVar(&o.allowRemote, "allow-remote", false, "listen beyond loopback, although the token and payloads travel in plain text")
	flags.StringVar(&o.tokenFile, "token-file", "", "the `file` with the callers' token, which is made if it is missing (default token, in the folder)")
	flags.StringSliceVar(&o.allowUsers, "allow-user", nil, "a local `user`, by name or number, who may use the token although its file's rights do not show that; or any")
	flags.BoolVar(&o.ordered, "ordered", true, "commit transfers in the order in which they were accepted; without that, later ones pass one that is too large for a proxy")
	flags.Var(&o.maxSize, "max-size", "refuse new transfers once the outbox holds this much")
	flags.Lookup("max-size").DefValue = humanize.IBytes(outbox.DefaultMaxBytes)
	flags.Var(&o.keep, "keep", "how long to keep a committed payload, for a restore; longer if the log's backup lacks it")
	flags.Var(&o.maxAge, "max-age", "refuse a new transfer that was created longer ago (default, and at most, as long as the log remembers IDs)")
	flags.Lookup("max-age").DefValue = ""
	flags.DurationVar(&o.config.CheckEvery, "check-every", outbox.DefaultCheckEvery, "how often to ask whether the log has been restored; the log may demand more often")
	flags.Bool("old-outboxes-stopped", false, "")
	_ = flags.MarkDeprecated("old-outboxes-stopped", "it has no effect, so leave it out") // the flag exists
	cmd.AddCommand(newOutboxInitCommand())
	return cmd
}

func newOutboxInitCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make a new, empty outbox",
		Long: `Make an empty outbox in a folder. This needs no cluster and no key, and fails if
the folder holds an outbox already.

Run it as the user who will run the outbox.`,
		Example: `  weir outbox init --dir outbox`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if dir == "" {
				return cli.Usagef("give the outbox a folder with --dir")
			}
			if err := outbox.Create(dir); err != nil {
				return err
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "Made an empty outbox in %s.\n", dir)
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the outbox's `folder`, which is made if it is missing (required)")
	return cmd
}

func (o *outboxFlags) run(cmd *cobra.Command) (err error) {
	cfg := o.config
	cfg.Unordered, cfg.MaxAge = !o.ordered, time.Duration(o.maxAge)*time.Second
	cfg.MaxBytes, cfg.Keep = int64(o.maxSize), time.Duration(o.keep)*time.Second
	if cfg.Dir == "" {
		return cli.Usagef("give the outbox a folder with --dir")
	}
	if cfg.MaxBytes == 0 || cfg.Keep == 0 || cfg.MaxAge == 0 && cmd.Flags().Changed("max-age") || cfg.CheckEvery <= 0 {
		return cli.Usagef("--max-size, --keep, --max-age and --check-every must be above zero")
	}
	listener, err := o.takeHeldSocket(cmd.Flags().Changed("listen"))
	if err != nil {
		return cli.Usage(err)
	}
	address, err := o.address()
	if err != nil {
		return cli.Usage(err)
	}
	if cfg.Cluster, err = o.connection.Config(); err != nil {
		return err
	}
	if cfg.Key, err = o.signing.Key(&o.connection); err != nil {
		return err
	}
	lines := queueStderr(cmd)
	defer lines.Flush()
	cfg.Log = slog.New(slog.NewTextHandler(lines, nil))
	slog.SetDefault(cfg.Log)

	tuneForOutbox()
	box, err := outbox.Open(cfg)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, box.Close()) }()
	tokenFile := cmp.Or(o.tokenFile, filepath.Join(cfg.Dir, "token"))
	token, err := outboxhttp.LoadToken(tokenFile)
	if err != nil {
		return cli.Usage(err)
	}
	users, err := o.users(tokenFile)
	if err != nil {
		return cli.Usage(err)
	}
	if listener == nil {
		if listener, err = listenAfterCrash(address); err != nil {
			return err
		}
	}
	cfg.Log.Info("the outbox is listening", "address", listener.Addr(), "token_file", tokenFile,
		"gateway", cfg.Key.Gateway, "waiting", box.Status().Waiting)
	if slices.Contains(o.allowUsers, anyUser) {
		return outboxhttp.Serve(cmd.Context(), listener, box, token)
	}
	return outboxhttp.ServeUsers(cmd.Context(), listener, box, token, users)
}

const anyUser = "any"

// users returns those who may use the token.
func (o *outboxFlags) users(tokenFile string) (outboxhttp.Users, error) {
	users, err := outboxhttp.ReadersOf(tokenFile)
	if err != nil || slices.Contains(o.allowUsers, anyUser) {
		return users, err
	}
	for _, name := range o.allowUsers {
		if found, err := user.Lookup(name); err == nil {
			name = found.Uid
		}
		id, err := strconv.ParseUint(name, 10, 32)
		if err != nil {
			return users, fmt.Errorf("--allow-user: this machine lists no user %q; give the user's number", name)
		}
		users.IDs = append(users.IDs, int(id))
	}
	return users, nil
}

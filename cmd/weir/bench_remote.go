package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/bench"
	"github.com/weirlog/weir/internal/lab/load"
	"github.com/weirlog/weir/internal/operator/cli"
)

// benchRemote is the flags that point the bench at a running cluster.
type benchRemote struct {
	connection    cli.Connection
	endpoints     []string
	part, startAt string
	confirm       cli.Confirmation
}

func (r *benchRemote) declare(flags *pflag.FlagSet) {
	// Only a profile that is named counts, never one from the environment: a
	// bench must not flood a real cluster by accident.
	var all pflag.FlagSet
	r.connection.Flags(&all)
	profile := all.Lookup("profile")
	profile.Usage = "load the running cluster that this `file` describes, and start none"
	flags.AddFlag(profile)
	r.confirm.Flags(flags)
	flags.Lookup("yes").Usage = "with --profile: load the cluster even if it is not a lab"
	flags.StringSliceVar(&r.endpoints, "endpoint", nil, "with --profile: the `URLs` of proxies to send writes through, or of the scenario's edges")
	flags.StringVar(&r.part, "part", "1/1", "with --profile: this machine's `share` of the gateways, such as 2/4")
	flags.StringVar(&r.startAt, "start-at", "", "with --profile: the `time` when all parts start, in RFC 3339 or Unix seconds")
}

// resolve returns nil if the bench is to start its own cluster.
func (r *benchRemote) resolve(flags *pflag.FlagSet) (*bench.Remote, error) {
	if flags.Lookup("profile").Value.String() == "" {
		if flags.Changed("profile") || flags.Changed("endpoint") || flags.Changed("part") || flags.Changed("start-at") {
			return nil, errors.New("--endpoint, --part and --start-at need --profile to name a file")
		}
		return nil, nil
	}
	if flags.Changed("endpoint") && flags.Changed("proxies") {
		return nil, errors.New("give --endpoint or --proxies, not both")
	}
	remote := &bench.Remote{Endpoints: r.endpoints}
	var err error
	if remote.Part, err = parsePart(r.part); err != nil {
		return nil, err
	}
	if r.startAt != "" {
		if remote.StartAt, err = parseStart(r.startAt); err != nil {
			return nil, err
		}
	} else if remote.Part.Of > 1 {
		return nil, errors.New("--part needs --start-at, the same for every part")
	}
	profile, err := r.connection.Profile()
	if err != nil {
		return nil, err
	}
	remote.GRPC, remote.CA = profile.GRPC, profile.CA
	remote.Config, err = r.connection.Config()
	return remote, err
}

// permit asks before loading a cluster that was not founded as a lab.
func (r *benchRemote) permit(cmd *cobra.Command) error {
	return r.connection.Use(func(c *client.Client) error {
		// The bench has no earlier writes, so any epoch will do.
		if _, err := c.Identity(cmd.Context()); err != nil && !errors.As(err, new(*client.EpochError)) {
			return err
		}
		status, err := c.Status(cmd.Context())
		if err != nil || status.Lab {
			return err
		}
		return r.confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), fmt.Sprintf(
			"The log %s is not a lab. The bench will crowd out its gateways, and the bench's own gateways and writes will stay in it for good.", status.LogID))
	})
}

func parsePart(text string) (load.Part, error) {
	numberText, ofText, _ := strings.Cut(text, "/")
	number, err1 := strconv.Atoi(numberText)
	of, err2 := strconv.Atoi(ofText)
	if err1 != nil || err2 != nil || number < 1 || number > of {
		return load.Part{}, fmt.Errorf("--part %q is no share such as 2/4", text)
	}
	return load.Part{Index: number - 1, Of: of}, nil
}

func parseStart(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return at, fmt.Errorf("--start-at %q is neither Unix seconds nor a time such as 2030-01-31T23:00:00Z", text)
	}
	return at, nil
}

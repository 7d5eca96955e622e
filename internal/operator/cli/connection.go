// Package cli holds what the commands that talk to a cluster have in common:
// finding it, printing for people, and exit codes.
package cli

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/spf13/pflag"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/internal/operator/layout"
)

const devProfile = layout.DevDir + "/" + layout.ProfileFile

// Connection is the flags that say which cluster to talk to.
type Connection struct {
	profile   string
	endpoints []string
	ca        string
	logID     string
	grpc      bool
	timeout   time.Duration
	// OnFailure is passed on to the clients.
	OnFailure func(error)
}

// Flags declares the flags. The token has none, to keep it out of process lists.
func (c *Connection) Flags(flags *pflag.FlagSet) {
	flags.StringVar(&c.profile, "profile", "", "`file` with the endpoints, CA and token (default $WEIR_PROFILE, or "+devProfile+")")
	flags.StringSliceVar(&c.endpoints, "endpoint", nil, "`URL` to use in place of the profile's; may be repeated")
	flags.StringVar(&c.ca, "ca", "", "PEM `file` that vouches for the endpoints, in place of the profile's")
	flags.StringVar(&c.logID, "log-id", "", "`UUID` of the only log to talk to (default $WEIR_LOG_ID, or the profile's log_id)")
	flags.DurationVar(&c.timeout, "timeout", client.DefaultTimeout, "how long one validator gets to answer")
}

// GRPCFlag declares --grpc, for commands that gRPC can carry.
func (c *Connection) GRPCFlag(flags *pflag.FlagSet) {
	flags.BoolVar(&c.grpc, "grpc", false, "use the profile's gRPC addresses")
}

func (c *Connection) profilePath() string {
	return cmp.Or(c.profile, os.Getenv("WEIR_PROFILE"), devProfile)
}

// ProfileDir is the folder that holds the profile.
func (c *Connection) ProfileDir() string { return filepath.Dir(c.profilePath()) }

// Profile returns the profile, with the flags and the environment laid over it.
func (c *Connection) Profile() (*config.Profile, error) {
	path := c.profilePath()
	profile, err := config.LoadProfile(path)
	if errors.Is(err, fs.ErrNotExist) && path == devProfile {
		if len(c.endpoints) == 0 {
			return nil, Usagef("no cluster to talk to: run `weir dev` in this folder, or name a profile with --profile or $WEIR_PROFILE")
		}
		profile = new(config.Profile)
	} else if err != nil {
		return nil, Usage(err)
	}
	secure := slices.ContainsFunc(slices.Concat(profile.Endpoints, c.endpoints), usesTLS)
	if len(c.endpoints) > 0 {
		profile.Endpoints, profile.GRPC = c.endpoints, nil
	}
	if log, err := c.givenLog(); err != nil {
		return nil, err
	} else if log != (api.LogID{}) {
		profile.LogID = log.String()
	}
	profile.CA = cmp.Or(c.ca, profile.CA)
	profile.Token = cmp.Or(strings.TrimSpace(os.Getenv("WEIR_TOKEN")), profile.Token)
	if profile.Token != "" && (secure || profile.CA != "") {
		if i := slices.IndexFunc(profile.Endpoints, isPlain); i >= 0 {
			return nil, Usagef("this cluster uses TLS, and %s would get its token in plain text; use https://, "+
				"or a profile that has only http:// endpoints and no CA", profile.Endpoints[i])
		}
	}
	return profile, nil
}

// givenLog is zero if neither the flag nor the environment names one.
func (c *Connection) givenLog() (api.LogID, error) {
	text := strings.TrimSpace(cmp.Or(c.logID, os.Getenv("WEIR_LOG_ID")))
	log, err := uuid.Parse(text)
	if text != "" && (err != nil || log == api.LogID{}) {
		return api.LogID{}, Usagef("--log-id or $WEIR_LOG_ID is %.60q, and not a UUID such as `weir status` shows", text)
	}
	return log, nil
}

// LogID returns the log that is named, and contacts nobody.
func (c *Connection) LogID() (api.LogID, error) {
	if log, err := c.givenLog(); err != nil || log != (api.LogID{}) {
		return log, err
	}
	profile, err := c.Profile()
	if err != nil {
		return api.LogID{}, err
	}
	if profile.Log() == (api.LogID{}) {
		return api.LogID{}, client.ErrNoLogID
	}
	return profile.Log(), nil
}

func usesTLS(url string) bool { return strings.HasPrefix(strings.ToLower(url), "https://") }
func isPlain(url string) bool { return strings.HasPrefix(strings.ToLower(url), "http://") }

// Config returns the configuration of a client for the cluster.
func (c *Connection) Config() (client.Config, error) {
	profile, err := c.Profile()
	if err != nil {
		return client.Config{}, err
	}
	if c.timeout <= 0 {
		return client.Config{}, Usagef("--timeout must be above zero")
	}
	cfg := client.Config{
		Endpoints: profile.Endpoints, Token: profile.Token, TLS: new(tls.Config),
		LogID: profile.Log(), Timeout: c.timeout, OnFailure: c.OnFailure,
	}
	if profile.CA != "" {
		if cfg.TLS.RootCAs, err = pki.LoadBundle(profile.CA); err != nil {
			return client.Config{}, Usage(err)
		}
	}
	if !c.grpc {
		return cfg, nil
	}
	if len(profile.GRPC) == 0 {
		return client.Config{}, Usagef("--grpc takes its addresses from the profile's grpc list, which is empty or overridden by --endpoint")
	}
	if isPlain(profile.Endpoints[0]) { // one setting secures both client ports
		cfg.Transports, err = grpctransport.DialPlain(profile.GRPC, profile.Token)
	} else {
		cfg.Transports, err = grpctransport.Dial(profile.GRPC, cfg.TLS, profile.Token)
	}
	return cfg, Usage(err)
}

// Pin notes a log in the profile, unless --endpoint has set that aside.
func (c *Connection) Pin(log api.LogID) error {
	if len(c.endpoints) > 0 {
		return nil
	}
	folder, name := filepath.Split(c.profilePath())
	if err := config.PinProfile(c.profilePath(), log); err != nil || name != layout.ProfileFile {
		return err
	}
	if err := config.PinProfile(filepath.Join(folder, layout.MerchantProfileFile), log); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Use runs use with a client for the cluster.
func (c *Connection) Use(use func(*client.Client) error) error {
	cfg, err := c.Config()
	if err != nil {
		return err
	}
	opened, err := client.New(cfg)
	if err != nil {
		return Usage(err)
	}
	defer opened.Close()
	return use(opened)
}

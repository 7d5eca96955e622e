package main

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/base/threads"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/edge"
	"github.com/weirlog/weir/internal/network/pki"
	"github.com/weirlog/weir/internal/operator/cli"
)

type edgeFlags struct {
	connection         cli.Connection
	listen, listenGRPC string
	cert, key          string
	plain, onlyListed  bool
	listenMetrics      string
	balancers          []string
	limits             config.Limits
	maxGRPC            int
}

func newEdgeCommand() *cobra.Command {
	e := edgeFlags{limits: config.Limits{BufferedBytes: config.DefaultBufferedBytes}}
	cmd := &cobra.Command{
		Use:   "edge",
		Short: "Take gateways' connections, and pass their writes on in batches",
		Long: `Run in a proxy's place, between gateways and validators. An edge serves the same API, ends TLS,
and sends the writes of many gateways to near validators in one request. It stores nothing and
needs no token, so run as many as you like behind a TCP balancer.

The profile must name the log and at least one validator. The edge finds the others.
On SIGTERM or Ctrl-C it answers the writes that it has taken, and stops.`,
		Example: `  weir edge
  weir edge --profile merchant-profile.yaml --listen :8443 --cert edge.crt --key edge.key`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return e.run(cmd) },
	}
	flags := cmd.Flags()
	e.connection.Flags(flags)
	flags.Lookup("timeout").Hidden = true // an edge's waits are fixed
	flags.StringVar(&e.listen, "listen", "127.0.0.1:7400", "the `address` for HTTP")
	flags.StringVar(&e.listenGRPC, "listen-grpc", "", "the `address` for gRPC, if any")
	flags.StringVar(&e.listenMetrics, "listen-metrics", "", "a private `address` for /metrics, which --listen serves only on loopback")
	flags.BoolVar(&e.onlyListed, "only-listed", false, "use only the profile's validators, each of which needs its grpc address there")
	flags.StringVar(&e.cert, "cert", "", "PEM `file` with the certificate for clients, which is read again when it changes")
	flags.StringVar(&e.key, "key", "", "PEM `file` with that certificate's key")
	flags.BoolVar(&e.plain, "no-tls", false, "serve plain text beyond loopback")
	flags.StringSliceVar(&e.balancers, "proxy-protocol", nil, "the `networks` of the balancers that may give a client's address, such as 10.0.0.0/24")
	flags.IntVar(&e.limits.Connections, "max-connections", 0, "refuse connections beyond so many, or beyond what the limit on open files allows (default what fits in half of the memory, up to 250000)")
	flags.IntVar(&e.maxGRPC, "max-grpc", config.DefaultConnections, "refuse gRPC connections, and gRPC calls, beyond so many of each")
	flags.IntVar(&e.limits.Readers, "max-readers", config.DefaultReaders, "refuse reads and tails with tokens, gateways' own, and other requests, beyond so many of each")
	cli.Exclusive(cmd, "no-tls", "cert")
	return cmd
}

func (e *edgeFlags) run(cmd *cobra.Command) error {
	if cmd.Flags().Changed("timeout") {
		return cli.Usagef("an edge takes no --timeout: it leaves a silent validator within a second")
	}
	if !cmd.Flags().Changed("max-connections") {
		e.limits.Connections = edge.DefaultConnections()
	}
	cfg := edge.Config{Limits: e.limits, MaxGRPC: e.maxGRPC, OnlyListed: e.onlyListed}
	if err := cmp.Or(e.towardValidators(&cfg), e.towardClients(&cfg)); err != nil {
		return cli.Usage(err)
	}
	var ports edge.Ports
	var err error
	if ports.HTTP, err = net.Listen("tcp", e.listen); err == nil && e.listenGRPC != "" {
		ports.GRPC, err = net.Listen("tcp", e.listenGRPC)
	}
	if err == nil && e.listenMetrics != "" {
		ports.Metrics, err = net.Listen("tcp", e.listenMetrics)
	}
	if err != nil {
		return err
	}
	lines := queueStderr(cmd)
	defer lines.Flush()
	cfg.Log = slog.New(slog.NewTextHandler(lines, nil))
	slog.SetDefault(cfg.Log)
	aimCollector(edgeHeap)
	go threads.FollowLoad(cmd.Context())
	return edge.Run(cmd.Context(), cfg, ports)
}

func (e *edgeFlags) towardValidators(cfg *edge.Config) error {
	profile, err := e.connection.Profile()
	if err != nil {
		return err
	}
	if cfg.LogID, err = e.connection.LogID(); err != nil {
		return err
	}
	cfg.Endpoints, cfg.GRPC = profile.Endpoints, profile.GRPC
	if e.onlyListed && len(cfg.GRPC) != len(cfg.Endpoints) {
		return errors.New("with --only-listed, the profile must list a grpc address for each endpoint, in the same order")
	}
	secure := func(url string) bool { return strings.HasPrefix(strings.ToLower(url), "https://") }
	for _, url := range cfg.Endpoints {
		if secure(url) != secure(cfg.Endpoints[0]) {
			return errors.New("the endpoints must all use https://, or all http://")
		}
	}
	if secure(cfg.Endpoints[0]) {
		if cfg.ValidatorTLS = new(tls.Config); profile.CA != "" {
			cfg.ValidatorTLS.RootCAs, err = pki.LoadBundle(profile.CA)
		}
	}
	return err
}

func (e *edgeFlags) towardClients(cfg *edge.Config) (err error) {
	if e.limits.Connections < 1 || e.maxGRPC < 1 || e.limits.Readers < 1 {
		return errors.New("--max-connections, --max-grpc and --max-readers must be above zero")
	}
	for _, text := range e.balancers {
		network, err := netip.ParsePrefix(text)
		if err != nil {
			return fmt.Errorf("--proxy-protocol takes networks such as 10.0.0.0/24 or 10.0.0.7/32, not %q", text)
		}
		cfg.Balancers = append(cfg.Balancers, network)
	}
	for i, address := range []string{e.listen, cmp.Or(e.listenGRPC, e.listen)} {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return fmt.Errorf("%s takes HOST:PORT or :PORT, not %q", [...]string{"--listen", "--listen-grpc"}[i], address)
		}
		if !config.IsLoopback(host) && e.cert == "" && !e.plain {
			return fmt.Errorf("other machines could reach %s, so give --cert and --key, or --no-tls if the network is private", address)
		}
	}
	switch {
	case (e.cert == "") != (e.key == ""):
		return errors.New("give both --cert and --key")
	case e.cert != "":
		cfg.ClientTLS, err = pki.ServerConfig(e.cert, e.key)
	}
	return err
}

package main

import (
	"net"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/lab/proxy"
)

func newProxyCommand() *cobra.Command {
	var listen string
	var upstreams []string
	var threads int
	cmd := &cobra.Command{
		Use:    "proxy --upstreams HOST:PORT,...",
		Short:  "Run the lab's reverse proxy",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			return proxy.Serve(cmd.Context(), listener.(*net.TCPListener), upstreams, threads)
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:7400", "address to listen on")
	cmd.Flags().StringSliceVar(&upstreams, "upstreams", nil, "the validators' plain-text HTTP addresses")
	cmd.Flags().IntVar(&threads, "threads", 1, "how many loops share the clients")
	return cmd
}

package main

import (
	"fmt"
	"net"
	"net/http"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/admin/statuspage"
	"github.com/blindfs/blindfs/internal/base/httpserver"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

func newStatusPageCommand(app *application) *cobra.Command {
	var address string
	var allowsRemote bool
	command := &cobra.Command{
		Use:   "status-page [--listen HOST:PORT]",
		Short: "Serve a web page with the cluster's nodes, capacity, traffic and backlogs",
		Long: `Status-page serves a read-only web page until SIGINT or SIGTERM. It runs wherever a client can, and
reads the cluster with that client's certificate. The page itself has no authentication.`,
		Example: "  blindfs status-page --listen 127.0.0.1:7080",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			if !allowsRemote && !httpserver.IsLoopback(address) {
				return errcode.New(errcode.InvalidArgument, "--listen is %q, expected a loopback address such as 127.0.0.1:7080, or --allow-remote", address)
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "http://%s/\n", listener.Addr())
			pool := rpc.NewPool(c.config.Network)
			defer pool.Close()
			page, mux := statuspage.New(pool, c.Meta()), http.NewServeMux()
			mux.Handle("GET /{$}", page)
			tasks, ctx := errgroup.WithContext(command.Context())
			tasks.Go(func() error { return httpserver.Serve(ctx, listener, mux) })
			page.Run(ctx)
			return tasks.Wait()
		}),
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:7080", "`host:port` to listen on")
	command.Flags().BoolVar(&allowsRemote, "allow-remote", false, "accept a --listen address that other machines can reach")
	return command
}

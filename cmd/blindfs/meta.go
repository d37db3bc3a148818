package main

import (
	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/server/process"
)

func newMetaCommand(app *application) *cobra.Command {
	flags := &serverFlags{app: app, role: process.RoleMeta}
	command := &cobra.Command{
		Use:   "meta --config server.toml",
		Short: "Run a metadata server",
		Long: `Meta runs a metadata server in the foreground, until SIGINT or SIGTERM. On an empty or outdated data
directory it catches up from the other metadata servers before it votes.`,
		Example: `  blindfs meta init --config nodes/meta-1/server.toml   # only for a new cluster
  blindfs meta --config nodes/meta-1/server.toml`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.runServer(command, metaMemoryLimit) },
	}
	flags.addTo(command)
	command.AddCommand(&cobra.Command{
		Use:   "init --config server.toml",
		Short: "Prepare the data directory of a metadata server of a new cluster",
		Long: `Init prepares the data directory of a metadata server, once, before the cluster first starts. Never run
it for a server that has lost its disk: the server would claim that it had never stored anything.`,
		Example: "  blindfs meta init --config nodes/meta-1/server.toml",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			server, err := flags.loadServer()
			if err != nil {
				return err
			}
			return server.InitializeMeta()
		},
	})
	return command
}

package main

import (
	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/server/process"
)

func newStorageCommand(app *application) *cobra.Command {
	flags := &serverFlags{app: app, role: process.RoleStorage}
	command := &cobra.Command{
		Use:     "storage --config server.toml",
		Short:   "Run a storage server",
		Long:    "Storage runs a storage server in the foreground, until SIGINT or SIGTERM. It registers itself with the cluster.",
		Example: "  blindfs storage --config nodes/storage-1/server.toml --data-dir /srv/blindfs",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return flags.runServer(command, storageMemoryLimit) },
	}
	flags.addTo(command)
	command.Flags().StringVar(&flags.overrides.FailureDomain, "failure-domain", "", "`name` of the rack or machine (default: as configured)")
	command.Flags().Var((*sizeFlag)(&flags.overrides.CapacityBytes), "capacity", "limit of the disk use (default: as configured, else the disk)")
	command.Flags().StringArrayVar(&flags.overrides.ExtraDrives, "extra-drive", nil, "data `directory` on a further drive; repeat it for each (default: as configured)")
	return command
}

package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/server/process"
)

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	// withCluster runs a subcommand on the existing cluster in --dir.
	withCluster := func(run func(*cobra.Command, *devcluster.Cluster, []string) error) func(*cobra.Command, []string) error {
		return func(command *cobra.Command, arguments []string) error {
			cluster, err := devcluster.Open(options)
			if err != nil {
				return err
			}
			return run(command, cluster, arguments)
		}
	}
	up := &cobra.Command{
		Use:   "up --dir D",
		Short: "Create or restart a cluster, and wait until it accepts writes",
		Example: `  blindfs dev up --dir cluster
  export BLINDFS_CONFIG=cluster/client.toml`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := devcluster.Up(command.Context(), options)
			if err != nil {
				return err
			}
			table := newTable(command.OutOrStdout())
			fmt.Fprintln(table, "NODE\tPID\tADDRESS")
			for _, node := range cluster.Nodes() {
				fmt.Fprintf(table, "%s\t%d\t%s\n", node.ID, node.PID, node.Address)
			}
			fmt.Fprintf(table, "\nThe cluster is up. Set BLINDFS_CONFIG to %s\n", cluster.ConfigPath())
			return table.Flush()
		},
	}
	up.Flags().IntVar(&options.MetaCount, "meta", 0, "number of metadata servers of a new cluster (default 3)")
	up.Flags().IntVar(&options.StorageCount, "storage", 0, "number of storage servers of a new cluster (default 6)")
	addStandbyFlag(up, &options.PrimaryDirectory)
	addLayoutFlags(up, &options.Layout)

	start := &cobra.Command{
		Use:     "start --dir D NODE_ID",
		Short:   "Restart one node, also on an emptied or older data directory",
		Example: "  blindfs dev start --dir cluster storage-2",
		Args:    cobra.ExactArgs(1),
		RunE: withCluster(func(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
			return cluster.Restart(command.Context(), arguments[0])
		}),
	}
	newAddCommand := func(role, description string, add func(*devcluster.Cluster, context.Context) (devcluster.Node, error)) *cobra.Command {
		return &cobra.Command{
			Use:     "add-" + role + " --dir D",
			Short:   "Start an additional " + description + " and print its ID",
			Example: "  blindfs dev add-" + role + " --dir cluster",
			Args:    cobra.NoArgs,
			RunE: withCluster(func(command *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
				node, err := add(cluster, command.Context())
				if err == nil {
					_, err = fmt.Fprintln(command.OutOrStdout(), node.ID)
				}
				return err
			}),
		}
	}
	addStorage := newAddCommand(process.RoleStorage, "storage server", (*devcluster.Cluster).AddStorage)
	addMeta := newAddCommand(process.RoleMeta, "metadata server", (*devcluster.Cluster).AddMeta)
	down := &cobra.Command{
		Use:     "down --dir D",
		Short:   "Stop the cluster and keep its data",
		Example: "  blindfs dev down --dir cluster",
		Args:    cobra.NoArgs,
		RunE: withCluster(func(_ *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
			return cluster.Down()
		}),
	}
	for _, command := range []*cobra.Command{up, start, addStorage, addMeta, down} {
		command.Flags().StringVar(&options.Directory, "dir", "", "the cluster's `directory`")
		command.PreRunE = func(*cobra.Command, []string) (err error) {
			options.Executable, err = os.Executable()
			return err
		}
		requireFlags(command, "dir")
	}
	return newParentCommand("dev", "Run a cluster of processes on this machine", up, start, addStorage, addMeta, down)
}

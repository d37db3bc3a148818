package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newAddMetaCommand(app *application) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "add-meta --dir D HOST:PORT",
		Short: "Add a metadata server to the running cluster, and generate its directory",
		Long: `Add-meta admits another metadata server and prints its directory. Start it on an empty data directory,
without 'meta init'. Shards then move to it while the cluster serves clients.`,
		Example: "  blindfs cluster add-meta --dir cluster d:7000",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			ctx, cancel := c.WithTimeout(command.Context())
			defer cancel()
			server, err := deployment.AddMeta(ctx, c.Meta(), c.config.Credentials, directory, deployment.NodePlan{Address: arguments[0]})
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), deployment.GetNodeDirectory(directory, server.Name))
			}
			return err
		}),
	}
	command.Flags().StringVar(&directory, "dir", "", "the `directory` that cluster init wrote")
	requireFlags(command, "dir")
	return command
}

func newRemoveMetaCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "remove-meta NODE_ID",
		Short: "Remove a drained and stopped metadata server",
		Long: `Remove-meta takes a metadata server out of the cluster for good. It refuses one that runs or still holds a
Raft group. Each client.toml and storage server's server.toml must list a remaining server by its next start.`,
		Example: "  blindfs cluster remove-meta meta-4",
		Args:    cobra.ExactArgs(1),
		RunE:    app.withConnection(removeServer),
	}
}

func newMoveShardCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "move-shard SHARD FROM_NODE_ID TO_NODE_ID",
		Short: "Move a replica of a shard to another metadata server",
		Long: `Move-shard starts to move one replica while the cluster serves clients; 'status --wait' waits for the end.
Shard 0 is the cluster group. The cluster keeps the number of replicas per server even, so it may move
another shard the other way.`,
		Example: "  blindfs cluster move-shard 3 meta-1 meta-6",
		Args:    cobra.ExactArgs(3),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			shard, err := strconv.ParseUint(arguments[0], 10, 32)
			if err != nil {
				return errcode.New(errcode.InvalidArgument, "shard is %q, expected a number", arguments[0])
			}
			_, err = callCluster(command.Context(), c, wire.MoveShard, &wire.MoveShardRequest{Shard: uint32(shard), Source: arguments[1], Target: arguments[2]})
			return err
		}),
	}
}

func newResizeCommand(app *application) *cobra.Command {
	var request wire.ResizeMetadataRequest
	command := &cobra.Command{
		Use:   "resize [--shards N] [--replicas 3|5]",
		Short: "Add metadata shards, or change their number of replicas",
		Long: `Resize starts the change while the cluster serves clients; 'status --wait' waits for the end. Added shards
take their share of new files, and existing files stay in theirs. Shards cannot be removed.`,
		Example: "  blindfs cluster resize --shards 29",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			_, err := callCluster(command.Context(), c, wire.ResizeMetadata, &request)
			return err
		}),
	}
	command.Flags().Uint32Var(&request.ShardCount, "shards", 0, "new total number of shards, at most 256")
	command.Flags().Uint32Var(&request.ReplicaCount, "replicas", 0, "number of metadata servers that hold each shard: 3 or 5")
	command.MarkFlagsOneRequired("shards", "replicas")
	return command
}

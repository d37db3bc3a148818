package main

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/process"
)

func newClusterCommand(app *application) *cobra.Command {
	return newParentCommand("cluster", "Set up a cluster on several machines, and change its servers",
		newClusterInitCommand(), newIssueCommand(), newClusterJoinCommand(), newAddStorageCommand(), newRemoveStorageCommand(app), newAddOperatorCommand(),
		newAddMetaCommand(app), newRemoveMetaCommand(app), newMoveShardCommand(app), newResizeCommand(app),
		newReplaceMetaCommand(app), newResumeCommand(app), newForceRejoinCommand(app), newRenewCommand(app), newRevokeServerCommand(app), newRevokeAdministratorCommand(app))
}

func addLayoutFlags(command *cobra.Command, layout *deployment.Layout) {
	flags := command.Flags()
	flags.Uint32Var(&layout.ShardCount, "shards", 0, "number of metadata shards; 'cluster resize' adds more (default 4, or about 2 per metadata server)")
	flags.Uint32Var(&layout.ReplicaCount, "replicas", 0, "number of metadata servers that hold each shard: 3 or 5 (default 5, if there are as many)")
	flags.Uint32Var(&layout.PlacementGroupCount, "placement-groups", 0, "number of placement groups; never changes (default: 25 to 50 per storage server, and at least 256)")
	flags.Var((*sizeFlag)(&layout.CapacityBytes), "capacity", "limit of each storage server's disk use (default: the disk)")
	flags.DurationVar(&layout.SessionTimeout, "session-timeout", 0, "time after which a silent client's session ends (default 15s)")
	flags.DurationVar(&layout.EvictionDelay, "eviction-delay", 0, "time after which the data of a storage server that is down is copied elsewhere (default 1m)")
}

func newClusterInitCommand() *cobra.Command {
	var (
		directory                       string
		metaAddresses, storageAddresses []string
		plan                            deployment.Plan
	)
	command := &cobra.Command{
		Use:   "init --dir D --meta HOST:PORT,... --storage HOST:PORT,...",
		Short: "Generate the certificates, keys and configuration files of a new cluster",
		Long: `Init generates a certificate authority, the administrator's keys and client.toml, and a directory
D/nodes/NAME for each server, which 'cluster issue' and 'cluster join' bring to its machine. It contacts no server.`,
		Example: "  blindfs cluster init --dir cluster --meta a:7000,b:7000,c:7000 --storage a:7100,b:7100,c:7100",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, address := range metaAddresses {
				plan.Meta = append(plan.Meta, deployment.NodePlan{Address: address})
			}
			for _, address := range storageAddresses {
				plan.Storage = append(plan.Storage, deployment.NodePlan{Address: address})
			}
			plan.UseHostsAsFailureDomains()
			servers, err := deployment.Create(directory, plan)
			if err != nil {
				return err
			}
			table := newTable(command.OutOrStdout())
			fmt.Fprintln(table, "NODE_ID\tADDRESS")
			for _, server := range servers {
				fmt.Fprintf(table, "%s\t%s\n", server.Name, server.Address)
			}
			fmt.Fprintf(table, `
For each server, run:
  blindfs cluster issue --dir %s NODE_ID | ssh HOST blindfs cluster join --dir NODE_ID
Then, on its machine:
  blindfs meta init --config NODE_ID/server.toml      (once, on each metadata server)
  blindfs meta --config NODE_ID/server.toml
  blindfs storage --config NODE_ID/server.toml
`, directory)
			if plan.PrimaryDirectory != "" {
				fmt.Fprintf(table, "Then start the mirror:\n  blindfs --config %s mirror run --standby %s\n", deployment.GetClientConfigPath(plan.PrimaryDirectory), deployment.GetClientConfigPath(directory))
			} else {
				fmt.Fprintf(table, "Then create the first volume, and move %s offline:\n  blindfs --config %s volume create default\n",
					filepath.Join(directory, "admin", "recovery-identity.txt"), deployment.GetClientConfigPath(directory))
			}
			return table.Flush()
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "output `directory`")
	command.Flags().StringSliceVar(&metaAddresses, "meta", nil, "`addresses` of at least 3 metadata servers, or of 1")
	command.Flags().StringSliceVar(&storageAddresses, "storage", nil, "`addresses` of at least 3 storage servers")
	addStandbyFlag(command, &plan.PrimaryDirectory)
	addLayoutFlags(command, &plan.Layout)
	requireFlags(command, "dir", "meta", "storage")
	return command
}

func newAddStorageCommand() *cobra.Command {
	var directory string
	var node deployment.NodePlan
	command := &cobra.Command{
		Use:     "add-storage --dir D HOST:PORT",
		Short:   "Generate the directory of another storage server, which joins when it starts",
		Example: "  blindfs cluster add-storage --dir cluster d:7100",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			node.Address = arguments[0]
			server, err := deployment.AddStorage(directory, node)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), deployment.GetNodeDirectory(directory, server.Name))
			}
			return err
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "the `directory` that cluster init wrote")
	command.Flags().StringVar(&node.FailureDomain, "failure-domain", "", "`name` of the rack or machine (default: the host)")
	requireFlags(command, "dir")
	return command
}

func newRemoveStorageCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "remove-storage NODE_ID",
		Short: "Remove a drained and stopped storage server",
		Long: `Remove-storage takes a storage server out of the status and the metrics. It refuses one that runs or
still holds data. If the server starts again, it reappears as drained.`,
		Example: "  blindfs cluster remove-storage storage-4",
		Args:    cobra.ExactArgs(1),
		RunE:    app.withConnection(removeServer),
	}
}

func removeServer(command *cobra.Command, c *connection, arguments []string) error {
	_, err := callCluster(command.Context(), c, wire.RemoveServer, &wire.RemoveServerRequest{Name: arguments[0]})
	return err
}

func newReplaceMetaCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "replace-meta NODE_ID HOST:PORT",
		Short: "Move a lost metadata server to a new address",
		Long: `Replace-meta gives a stopped or lost metadata server a new address. Start the new server there with
the old one's directory, an empty data directory and --address; it catches up before it votes. The
old server must never run again. A replacement at the same address needs no command.`,
		Example: `  blindfs cluster replace-meta meta-2 e:7000
  blindfs meta --config server.toml --address e:7000   # on host e`,
		Args: cobra.ExactArgs(2),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if err := process.ValidateAddress(arguments[1]); err != nil {
				return err
			}
			_, err := callCluster(command.Context(), c, wire.ReplaceMember, &wire.MetaMember{Name: arguments[0], Address: arguments[1]})
			return err
		}),
	}
}

func newResumeCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "resume",
		Short: "Resume service after a power cut, while a minority of the metadata servers stays down",
		Long: `After a power cut nothing proves that a metadata server's disk is current, so each waits for all the
others. Resume attests that no running one has a disk that was restored from a backup or an image. A
majority then suffices. If the attestation is false, acknowledged changes can be lost without any error.
It is refused if another server knows of later writes. A majority of the witnesses, which are up to nine
of the storage servers, must run.`,
		Example: "  blindfs cluster resume --yes",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, clientConfig, err := app.loadClientConfig()
			if err != nil {
				return err
			}
			if err := confirmDestruction(command, "losing acknowledged changes if a running metadata server's disk was restored", "yes"); err != nil {
				return err
			}
			pool := rpc.NewPool(clientConfig.Network)
			defer pool.Close()
			ctx, cancel := context.WithTimeout(command.Context(), defaultTimeout)
			defer cancel()
			names, err := deployment.Resume(ctx, pool, app.recordEffect, clientConfig.MetaAddresses)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "service runs on %s\n", strings.Join(names, ", "))
			}
			return err
		},
	}
	addConfirmationFlag(command)
	return command
}

func newForceRejoinCommand(app *application) *cobra.Command {
	var request wire.ForceRejoinRequest
	var lostShards []uint
	command := &cobra.Command{
		Use:   "force-rejoin --lost NODE_ID,... HOST:PORT...",
		Short: "Make metadata servers stop waiting for others whose data is lost for good",
		Long: `If 'blindfs cluster resume' cannot, because a majority or its disks are lost, force-rejoin
makes the servers at the given addresses go on without the lost ones. Changes that only the lost
servers had stored are lost. Give the address of every metadata server that runs. If a majority is
lost, first start its replacements on empty data directories, and give their addresses too. A majority
of the storage servers must run. Afterwards, run 'blindfs fsck', and 'blindfs backup confirm' for each volume.`,
		Example: `  blindfs cluster force-rejoin --lost meta-3 a:7000 b:7000
  blindfs cluster force-rejoin --lost meta-2,meta-3 a:7000 b:7000 c:7000`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, addresses []string) error {
			_, clientConfig, err := app.loadClientConfig()
			if err != nil {
				return err
			}
			for _, shard := range lostShards {
				if shard == 0 || shard > math.MaxUint32 {
					return errcode.New(errcode.InvalidArgument, "--lost-shards has %d, which is not the number of a shard", shard)
				}
				request.LostShards = append(request.LostShards, uint32(shard))
			}
			if err := confirmDestruction(command, fmt.Sprintf("discarding the changes that only %q had stored", request.LostMembers), "yes"); err != nil {
				return err
			}
			pool := rpc.NewPool(clientConfig.Network)
			defer pool.Close()
			ctx, cancel := context.WithTimeout(command.Context(), defaultTimeout)
			defer cancel()
			return deployment.ForceRejoin(ctx, pool, app.recordEffect, addresses, request.LostMembers, request.LostStorageServers, request.LostShards...)
		},
	}
	command.Flags().StringSliceVar(&request.LostMembers, "lost", nil, "`names` of the lost metadata servers")
	command.Flags().StringSliceVar(&request.LostStorageServers, "lost-storage", nil, "`names` of storage servers that cannot run, if they are half or more")
	command.Flags().UintSliceVar(&lostShards, "lost-shards", nil, "`numbers` of shards that restart empty, and lose their files, if no server has their log")
	addConfirmationFlag(command)
	requireFlags(command, "lost")
	return command
}

package main

import (
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/server/process"
)

func newFusedCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "fused META_CONFIG STORAGE_CONFIG",
		Short: "Run a metadata and a storage server in one process",
		Long: `Fused is a prototype for measurements, and can lose data. It needs a cluster with --replicas 3 and as many
metadata as storage servers, and BLINDFS_FUSED_SHARDS set to the shard count in every server and client.`,
		Example: "  blindfs fused nodes/meta-1/server.toml nodes/storage-1/server.toml",
		Hidden:  true,
		Args:    cobra.ExactArgs(2),
		RunE:    runFusedServers,
	}
}

func runFusedServers(command *cobra.Command, paths []string) error {
	metaConfig, metaErr := process.LoadConfig(paths[0])
	storageConfig, storageErr := process.LoadConfig(paths[1])
	if err := errors.Join(metaErr, storageErr); err != nil {
		return err
	}
	configureGarbageCollector(metaMemoryLimit + storageMemoryLimit)
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	storageServer, err := storageConfig.Start(logger.With("node", storageConfig.Name), getVersion())
	if err != nil {
		return err
	}
	metaConfig.SetLocalStore(storageServer)
	metaServer, err := metaConfig.Start(logger.With("node", metaConfig.Name), getVersion())
	if err != nil {
		return errors.Join(err, storageServer.Close())
	}
	select {
	case err = <-metaServer.Failed():
	case err = <-storageServer.Failed():
	case <-command.Context().Done():
	}
	return errors.Join(err, metaServer.Close(), storageServer.Close())
}

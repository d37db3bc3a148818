package main

import (
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

func newRootCommand() *cobra.Command {
	app := &application{}
	app.connector = app
	return buildCommandTree(app)
}

func buildCommandTree(app *application) *cobra.Command {
	root := &cobra.Command{
		Use:   "blindfs",
		Short: "A distributed file system whose servers never see plaintext, keys or true file lengths",
		Long: `blindfs is a distributed file system whose servers never see plaintext, keys or true file lengths.

PATH is /dir/file in the configured volume, or VOLUME:/dir/file. [VOLUME:]@SNAPSHOT/dir/file is in a snapshot.

Exit codes: 0 success, 1 other failure, 2 invalid argument, 3 not found, 4 permission denied,
5 cluster unavailable, 6 outcome of a mutation unknown, 7 damaged data, 8 no space, 130 interrupted.`,
		Example: `  blindfs demo
  blindfs dev up --dir cluster && export BLINDFS_CONFIG=cluster/client.toml
  blindfs put report.pdf /report.pdf`,
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().StringVar(&app.configPath, "config", "",
		"configuration `file` (default: $BLINDFS_CONFIG, else blindfs/client.toml in the user's configuration directory)")
	root.PersistentFlags().DurationVar(&app.timeout, "timeout", 0,
		"how long a call to the cluster retries before it fails (default: as configured, else 30s)")
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
		}
		root.AddCommand(commands...)
	}
	addGroup("Local cluster", newDemoCommand(), newDevCommand(), newChaosCommand(app))
	addGroup("Files",
		newPutCommand(app), newGetCommand(app), newCatCommand(app), newWriteCommand(app), newAppendCommand(app),
		newTruncateCommand(app), newDefragCommand(app), newStatCommand(app), newLsCommand(app), newMkdirCommand(app), newCpCommand(app), newMvCommand(app),
		newRmCommand(app), newTailCommand(app), newDuCommand(app), discardBrokenPipe(newMountCommand(app)), discardBrokenPipe(newServeCommand(app)))
	addGroup("Administration",
		newStatusCommand(app), discardBrokenPipe(newStatusPageCommand(app)), newFsckCommand(app), newBenchCommand(app), newVolumeCommand(app), newDrainCommand(app),
		newClusterCommand(app), newQuotaCommand(app), newBackupCommand(app), newMirrorCommand(app), newAuditCommand(app))
	addGroup("Trash and snapshots", newTrashCommand(app), newSnapshotCommand(app), newVersionsCommand(app), newHoldCommand(app))
	addGroup("Members", newPersonCommand(app), newGroupCommand(app), newMemberCommand(app), newDevicesCommand(app), newJoinCommand(app), newIdentityCommand(app), newRecoverCommand(app))
	addGroup("Servers", discardBrokenPipe(newMetaCommand(app)), discardBrokenPipe(newStorageCommand(app)))
	app.addPathCompletion(root)
	app.reportPartialEffects(root)
	return root
}

// newParentCommand returns a command that only groups subcommands, and rejects an unknown one.
func newParentCommand(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

func getVersion() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return "unknown"
	}
	return fmt.Sprintf("%s (format %d, %s)", info.Main.Version, format.Version, info.GoVersion)
}

// requireFlags marks flags that command has defined as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

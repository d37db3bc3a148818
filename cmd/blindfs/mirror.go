package main

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func newMirrorCommand(app *application) *cobra.Command {
	return newParentCommand("mirror", "Keep a standby cluster up to date, and fail over to it",
		discardBrokenPipe(newMirrorRunCommand(app)), newMirrorStatusCommand(app), newMirrorSwitchCommand(app),
		newMirrorPromoteCommand(app), newMirrorConfirmCommand(app), newMirrorDetachCommand(app))
}

func addStandbyFlag(command *cobra.Command, primaryDirectory *string) {
	command.Flags().StringVar(primaryDirectory, "standby-of", "", "share the authority and the administrator of the cluster in this `directory`, for 'mirror run'")
}

// connectStandby uses the global configuration if path is empty.
func (app *application) connectStandby(ctx context.Context, path string) (*connection, error) {
	if path == "" {
		return app.openConnection(ctx)
	}
	c, err := (&application{configPath: path, timeout: app.timeout}).connect(ctx)
	if err != nil {
		return nil, fmt.Errorf("standby: %w", err)
	}
	return c, nil
}

// runWithPair defines --standby, and runs the command with connections to both clusters.
func (app *application) runWithPair(command *cobra.Command, options *mirror.Options, run func(primary, standby *connection) error) {
	path := command.Flags().String("standby", "", "the configuration `file` of an operator of the standby")
	command.Flags().Var((*sizeFlag)(&options.BytesPerSecond), "bandwidth", "bytes of blocks to copy per second (default: no limit)")
	command.Flags().StringVar(&options.BackupDirectory, "backup-dir", "", "at a failback, the `directory` for unmirrored changes that no snapshot can keep")
	requireFlags(command, "standby")
	command.RunE = app.withConnection(func(command *cobra.Command, primary *connection, _ []string) error {
		standby, err := app.connectStandby(command.Context(), *path)
		if err != nil {
			return err
		}
		defer standby.Close()
		options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		return run(primary, standby)
	})
}

func newMirrorRunCommand(app *application) *cobra.Command {
	var options mirror.Options
	command := &cobra.Command{
		Use:   "run --standby CONFIG",
		Short: "Copy this cluster's changes to a standby, until SIGINT or SIGTERM",
		Long: `Run needs an operator's configuration of each cluster, and no key. The standby is an empty cluster that was
created with --standby-of, or the former primary of this one. That one first keeps its unmirrored changes
in a snapshot called unmirrored-N, which needs an administrator's configuration of it.`,
		Example: "  blindfs --config primary.toml mirror run --standby standby.toml --bandwidth 100MiB",
		Args:    cobra.NoArgs,
	}
	command.Flags().StringArrayVar(&options.Volumes, "volume", nil, "copy only the files of this `volume`; repeat it for several (default: all)")
	command.Flags().DurationVar(&options.Interval, "interval", mirror.DefaultInterval, "the least time between two copies of a volume")
	app.runWithPair(command, &options, func(primary, standby *connection) error {
		if options.Interval <= 0 {
			return errcode.New(errcode.InvalidArgument, "--interval is %v, expected more than 0", options.Interval)
		}
		return mirror.Run(command.Context(), primary.Client, standby.Client, options)
	})
	return command
}

func newMirrorSwitchCommand(app *application) *cobra.Command {
	var options mirror.Options
	command := &cobra.Command{
		Use:   "switch --standby CONFIG",
		Short: "Fence this cluster and promote its standby, without losing a change of a file",
		Long: `Switch takes over from a running mirror, copies every volume, and compares the files and snapshots of both clusters.
Unless they differ, it stops this cluster's service, copies the rest and promotes the standby. If it is
interrupted, run it again. Then give the clients the standby's meta_addresses. The entries of the trash, the
file audit and locks stay in this cluster.`,
		Example: "  blindfs --config primary.toml mirror switch --standby standby.toml --yes",
		Args:    cobra.NoArgs,
	}
	addConfirmationFlag(command)
	command.Flags().BoolVar(&options.AllowsDifferences, "allow-differences", false, "switch although the standby lacks snapshots, files or blocks")
	app.runWithPair(command, &options, func(primary, standby *connection) error {
		if err := confirmDestruction(command, "ending this cluster's service", "switch"); err != nil {
			return err
		}
		downtime, err := mirror.Switch(command.Context(), primary.Client, standby.Client, options)
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "The standby is the primary, after %v without service. Give the clients its meta_addresses, and restart them.\n"+
				"The entries of the trash, the file audit and the snapshots called unmirrored-* stay in this cluster.\n", downtime.Round(time.Millisecond))
		}
		return err
	})
	return command
}

func newMirrorPromoteCommand(app *application) *cobra.Command {
	var isFenced bool
	command := &cobra.Command{
		Use:   "promote",
		Short: "Make this standby the primary, after the loss of the primary",
		Long: `Promote gives each volume the last whole instant that the standby has of it, and prints those. It removes a
volume whose first copy is unfinished. If it is interrupted, run it again. Then run 'blindfs mirror confirm'.
While the primary runs, use 'blindfs mirror switch', which loses nothing.`,
		Example: "  blindfs --config standby.toml mirror promote --yes",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			if err := confirmDestruction(command, "giving up the changes that are not mirrored", "promote"); err != nil {
				return err
			}
			if isFenced {
				if err := mirror.PromoteFenced(command.Context(), c.Client); err != nil {
					return err
				}
			} else if volumes, err := mirror.Promote(command.Context(), c.Client); err != nil {
				return err
			} else if err := printInstants(command.OutOrStdout(), describeMirrored(volumes, time.Now()), "removed: it had no whole copy"); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.ErrOrStderr(), "This cluster is the primary. It admits members after 'blindfs mirror confirm'.")
			return err
		}),
	}
	addConfirmationFlag(command)
	command.Flags().BoolVar(&isFenced, "fenced", false, "make a fenced former primary the primary again, because its successor is lost")
	return command
}

func newMirrorDetachCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "detach",
		Short: "Forget this primary's standby, and release what is kept for it",
		Long: `A primary keeps one hidden snapshot of each volume, and a log of the changes of members, until its standby has
later ones. Stop the mirror first. Afterwards the primary does not learn of a promotion of that standby.`,
		Example: "  blindfs mirror detach",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			return mirror.Detach(command.Context(), c.Client)
		}),
	}
}

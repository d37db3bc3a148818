package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/mount"
)

const allVolumesUsage = "show each volume that this device can access as a directory"

func newMountCommand(app *application) *cobra.Command {
	var options mount.Options
	var profileAddress string
	var hasAllVolumes bool
	command := &cobra.Command{
		Use:   "mount MOUNTPOINT",
		Short: "Mount a volume with FUSE (Linux)",
		Long: `Mount a volume and stay in the foreground. SIGINT or SIGTERM unmounts it.

By default, every write is durable when it returns and visible on all mounts at once. While the cluster is
unreachable, calls block. With --timeout or a configured timeout, they fail with EIO after that time.

The mount reads the size and flags of each call from its caller. If it may not trace callers, as for a user other than
root under Yama, it does not start, and prints the command that does. The unit blindfs-mount@USER has that right too.`,
		Example: "  blindfs mount /mnt/blindfs &\n  blindfs mount --volume matter-17 --allow-other /mnt/matter-17\n  blindfs mount --all-volumes --write-back ~/matters",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			configureGarbageCollector(mountMemoryLimit)
			if profileAddress != "" {
				if err := serveProfiles(command.Context(), profileAddress, options.Logger); err != nil {
					return err
				}
			}
			return runMount(command.Context(), app, arguments[0], options, hasAllVolumes)
		},
	}
	command.Flags().StringVar(&options.VolumeName, "volume", "", "`name` of the volume (default: as configured)")
	command.Flags().BoolVar(&hasAllVolumes, "all-volumes", false, allVolumesUsage)
	command.MarkFlagsMutuallyExclusive("volume", "all-volumes")
	command.Flags().BoolVar(&options.AllowOther, "allow-other", false, "let other users access the mount, subject to file modes")
	command.Flags().Func("owner", "show every file as owned by this `UID:GID`, for machines whose users have different IDs", func(text string) (err error) {
		options.Owner, err = mount.ParseOwner(text)
		return err
	})
	command.Flags().BoolVar(&options.WriteBack, "write-back", false, "buffer writes in memory until fsync, close or unlock")
	command.Flags().Func("leases", "`MODE` of read leases, which make repeated reads free: on, off, or auto for on unless the machine is virtual (default auto)", func(text string) (err error) {
		options.Leases, err = mount.ParseLeaseMode(text)
		return err
	})
	command.Flags().BoolVar(&options.Debug, "debug", false, "log every FUSE request, with file names and the start of the data")
	command.Flags().StringVar(&profileAddress, "pprof", "", "serve Go profiles on this loopback `address`")
	return command
}

// configureFileSystem adapts config to a client that serves other programs, and returns the context of its start.
func configureFileSystem(ctx context.Context, config *client.Config, logger *slog.Logger) (context.Context, context.CancelFunc) {
	config.Logger, config.IsYieldDisabled = logger, true
	if config.Timeout != 0 {
		return ctx, func() {}
	}
	// Programs do not expect a file system to time out, but one that cannot start must fail.
	config.Timeout = -1
	return context.WithTimeout(ctx, defaultTimeout)
}

func runMount(ctx context.Context, app *application, mountpoint string, options mount.Options, hasAllVolumes bool) error {
	file, config, err := app.loadClientConfig()
	if err != nil {
		return err
	}
	if err := mount.CheckTraceRight(options); err != nil {
		return err
	}
	startupContext, cancel := configureFileSystem(ctx, &config, options.Logger)
	defer cancel()
	session, err := vfs.Dial(startupContext, config, "")
	if err != nil {
		return err
	}
	defer session.Close()

	var server *mount.Server
	if hasAllVolumes {
		options.VolumeName = "all-volumes"
		server, err = mount.AttachDrive(startupContext, session, mountpoint, options)
	} else {
		options.VolumeName = cmp.Or(options.VolumeName, file.Volume)
		var volume *vfs.Volume
		if volume, err = session.Volume(startupContext, options.VolumeName); err == nil {
			server, err = mount.Mount(startupContext, volume.Inodes(), mountpoint, options)
		}
	}
	if err != nil {
		return err
	}
	options.Logger.Info("mounted", "volume", options.VolumeName, "mountpoint", mountpoint)
	if err := server.Serve(ctx); err != nil {
		return fmt.Errorf("%w: %w", errShutdownFailed, err)
	}
	return nil
}

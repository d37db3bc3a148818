package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

var errNotConfirmed = errcode.New(errcode.InvalidArgument, "nothing was confirmed; repeat each 'member revoke' and 'person disable' that the list lacks, then pass --yes")

func newMirrorConfirmCommand(app *application) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "confirm [--yes]",
		Short: "List the devices of all volumes after a promotion, and admit them",
		Long: `A promotion can lose the last revocations, so a promoted standby admits no member. Confirm lists the devices, and
names each volume of which this device has seen a later key. Repeat what the list lacks, then pass --yes.
That opens each volume and group that this device administers, under a new key. The others admit only their
own administrators, who repeat their revocations and walls, and then run this command too.`,
		Example: "  blindfs mirror confirm\n  blindfs mirror confirm --yes",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			site, err := mirror.GetSite(command.Context(), c.Client)
			if err != nil {
				return err
			}
			if site.Role != wire.Site_PRIMARY || site.Epoch == 0 {
				return errcode.New(errcode.InvalidArgument, "the cluster is not a promoted standby")
			}
			config, warn := c.config, newWarningPrinter(command)
			var rolledBack sync.Map
			config.Trust.Promotion = keyring.Promotion{SiteEpoch: site.Epoch, ReportRollback: func(name string) {
				if _, isReported := rolledBack.LoadOrStore(name, true); !isReported {
					warn(fmt.Errorf("the promotion has lost a key epoch of %q that this device has seen; repeat the revocation that started it", name))
				}
			}}
			accepting, err := client.Dial(command.Context(), config)
			if err != nil {
				return err
			}
			defer accepting.Close()
			if !isConfirmed {
				return listUnconfirmedDevices(command, accepting)
			}
			app.trackEffects(accepting.Meta().HasMutated)
			return mirror.VisitVolumes(command.Context(), accepting, func(ctx context.Context, name string) error {
				isWritable, err := mirror.ConfirmVolume(ctx, accepting, name)
				if err == nil && !isWritable {
					warn(fmt.Errorf("%q stays closed to its members until an administrator of the cluster, and then one of its own, has run this command", name))
				}
				return err
			})
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "yes", false, "admit the listed devices")
	return command
}

// listUnconfirmedDevices also opens each keyring, so that this device can then repeat a revocation that it has seen.
func listUnconfirmedDevices(command *cobra.Command, c *client.Client) error {
	var mutex sync.Mutex
	volumeCounts := map[string]int{}
	err := mirror.VisitVolumes(command.Context(), c, func(ctx context.Context, name string) error {
		_, _ = c.OpenKeyring(ctx, name) // The device need not be a member.
		err := backup.ConfirmMembers(ctx, c, name, func(approvals []*wire.Approval) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, approval := range approvals {
				volumeCounts[escapeText(approval.MemberName)+"\t"+escapeText(approval.DeviceName)]++
			}
			return errNotConfirmed
		})
		if errors.Is(err, errcode.InvalidArgument) || errors.Is(err, errcode.PermissionDenied) {
			return nil
		}
		return err
	})
	table := newTable(command.OutOrStdout())
	fmt.Fprintln(table, "NAME\tDEVICE\tVOLUMES")
	for _, device := range slices.Sorted(maps.Keys(volumeCounts)) {
		fmt.Fprintf(table, "%s\t%d\n", device, volumeCounts[device])
	}
	if err := errors.Join(err, table.Flush()); err != nil {
		return err
	}
	return errNotConfirmed
}

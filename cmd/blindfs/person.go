package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newPersonCommand(app *application) *cobra.Command {
	return newParentCommand("person", "Enrol people and their devices once for all volumes, and disable them",
		newPersonInviteCommand(app), newPersonApproveCommand(app), newPersonShowCommand(app), newPersonDisableCommand(app))
}

func newPersonInviteCommand(app *application) *cobra.Command {
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "invite NAME",
		Short: "Print a single-use invitation for a person's device",
		Long: `Invite prints an invitation, which the person passes to 'blindfs join'. An administrator of the cluster
invites the first device. For each further one, the person runs this on a device that is enrolled.`,
		Example: "  blindfs person invite alice > invitation.txt",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			return app.printInvitation(command, lifetime, func() (*wire.InvitationSecret, error) {
				return c.InvitePerson(command.Context(), arguments[0], lifetime)
			})
		}),
	}
	addLifetimeFlag(command, &lifetime)
	return command
}

func newPersonApproveCommand(app *application) *cobra.Command {
	var fingerprintText string
	command := &cobra.Command{
		Use:   "approve NAME --fingerprint F",
		Short: "Enrol a device that has joined",
		Long: `Approve runs where 'person invite' did. A first device has no access until it is granted some, and a further
one gets that of the approving device. The fingerprint is the only proof that the device is the person's.`,
		Example: "  blindfs person approve alice --fingerprint 5d1c09ab-7e02f6c4-91b83d57-c0a4e612-38f97b0d",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			fingerprint, err := keyring.ParseFingerprint(fingerprintText)
			if err != nil {
				return err
			}
			device, err := c.ApprovePerson(command.Context(), arguments[0], fingerprint)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Device %q of %q is enrolled.\n", device.Name, device.MemberName)
			}
			return err
		}),
	}
	command.Flags().StringVar(&fingerprintText, "fingerprint", "", "the `fingerprint` that the person's 'blindfs join' printed")
	requireFlags(command, "fingerprint")
	return command
}

// accessRow is a device, group or volume of a person.
type accessRow struct {
	Kind        string `json:"kind"`
	Name        string `json:"name"`
	Role        string `json:"role,omitempty"`
	State       string `json:"state,omitempty"`
	Fingerprint string `json:"fingerprint,omitempty"`
}

func newAccessRows(access member.Access) (rows []accessRow) {
	for _, device := range access.Devices {
		rows = append(rows, accessRow{Kind: "device", Name: device.Name, State: formatDeviceState(device), Fingerprint: device.Fingerprint().String()})
	}
	for _, name := range access.Names {
		row := accessRow{Kind: "volume", Name: name, Role: chain.FormatRole(access.Roles[name])}
		if group, isGroup := strings.CutPrefix(name, chain.GroupPrefix); isGroup {
			row.Kind, row.Name, row.Role = "group", group, formatGroupRole(access.Roles[name])
		}
		rows = append(rows, row)
	}
	slices.SortStableFunc(rows, func(a, b accessRow) int { return strings.Compare(a.Kind, b.Kind) })
	return rows
}

func newPersonShowCommand(app *application) *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:     "show NAME [--json]",
		Short:   "Print a person's devices, groups and volumes; needs no key",
		Example: "  blindfs person show alice",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			access, err := c.DescribeAccess(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(command.OutOrStdout(), newAccessRows(access))
			}
			table := newTable(command.OutOrStdout())
			fmt.Fprintln(table, "KIND\tNAME\tROLE OR STATE\tFINGERPRINT")
			for _, row := range newAccessRows(access) {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", row.Kind, escapeText(row.Name), row.Role+row.State, cmp.Or(row.Fingerprint, "-"))
			}
			return table.Flush()
		}),
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func newPersonDisableCommand(app *application) *cobra.Command {
	var options member.DisableOptions
	var approved approvedDeviceCheck
	command := &cobra.Command{
		Use:   "disable NAME [--device D [--keep D]...]",
		Short: "End the access of a person or of one device to every volume, for good; needs no key",
		Long: `Disable acts on each device that has this member name in any volume. It returns once every server refuses
them, and refuses new data under each key that they hold. The next writer of each volume replaces its key.
With --device, it also disables the devices that this one has enrolled, except the caller's and those in --keep.`,
		Example: "  blindfs person disable alice\n  blindfs person disable bob --device laptop",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if err := checkDeviceFlag(command, options.Device); err != nil {
				return err
			}
			if options.Device == "" && len(options.KeptDevices) > 0 {
				return errcode.New(errcode.InvalidArgument, "--keep needs --device")
			}
			devices, err := c.Disable(command.Context(), arguments[0], options)
			for _, device := range devices {
				fmt.Fprintf(command.OutOrStdout(), "Device %q of %q is disabled: %v\n", device.Name, device.MemberName, device.Fingerprint())
			}
			hiddenCount, visitErr := c.VisitApprovedDevices(command.Context(), devices, func(device keyring.Device, volume string) {
				approved.reportDevice(command, arguments[0], device, volume)
			})
			return errors.Join(err, visitErr, approved.checkKept(arguments[0]), approved.checkHidden(arguments[0], hiddenCount))
		}),
	}
	command.Flags().StringVar(&options.Device, "device", "", "`name` or fingerprint of the one device to disable (default: all, and open invitations)")
	command.Flags().StringArrayVar(&options.KeptDevices, "keep", nil, "`name` or fingerprint of a device that --device has enrolled, and that stays")
	approved.addFlag(command)
	return command
}

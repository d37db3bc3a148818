package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	defaultInvitationLifetime = 7 * 24 * time.Hour
	maxInvitationLifetime     = 90 * 24 * time.Hour
)

func newMemberCommand(app *application) *cobra.Command {
	return newParentCommand("member", "Give people access to a volume, and take it away",
		newInviteCommand(app), newApproveCommand(app), newGrantCommand(app), newRevokeCommand(app), newDenyCommand(app), newAllowCommand(app), newSetRoleCommand(app), newMemberListCommand(app))
}

func addVolumeFlag(command *cobra.Command, volume *string) {
	command.Flags().StringVar(volume, "volume", "", "`name` of the volume")
}

func addLifetimeFlag(command *cobra.Command, lifetime *time.Duration) {
	command.Flags().DurationVar(lifetime, "expires", defaultInvitationLifetime, "time within which the device must join and be approved")
}

func (app *application) printInvitation(command *cobra.Command, lifetime time.Duration, invite func() (*wire.InvitationSecret, error)) error {
	if lifetime < time.Second || lifetime > maxInvitationLifetime {
		return errcode.New(errcode.InvalidArgument, "--expires is %v, expected 1s to %v", lifetime, maxInvitationLifetime)
	}
	file, err := app.loadConfig()
	if err != nil {
		return err
	}
	secret, err := invite()
	if err != nil {
		return err
	}
	text, err := file.FormatInvitation(secret)
	if err == nil {
		_, err = fmt.Fprintln(command.OutOrStdout(), text)
	}
	return err
}

func newInviteCommand(app *application) *cobra.Command {
	var volume, roleName string
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "invite NAME --volume V --role reader|writer|admin",
		Short: "Print a single-use invitation for one device",
		Long: `Invite prints an invitation, which the member passes to 'blindfs join'. It holds no key to the volume:
access begins with 'member approve'. Invite the same NAME again for each further device.`,
		Example: "  blindfs member invite alice --volume legal --role writer > invitation.txt",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			role, err := chain.ParseRole(roleName)
			if err != nil {
				return err
			}
			return app.printInvitation(command, lifetime, func() (*wire.InvitationSecret, error) {
				return c.Invite(command.Context(), volume, arguments[0], role, lifetime)
			})
		}),
	}
	addVolumeFlag(command, &volume)
	command.Flags().StringVar(&roleName, "role", "", "reader, writer or admin")
	addLifetimeFlag(command, &lifetime)
	requireFlags(command, "volume", "role")
	return command
}

func newApproveCommand(app *application) *cobra.Command {
	var volume, fingerprintText string
	command := &cobra.Command{
		Use:   "approve NAME --volume V --fingerprint F",
		Short: "Wrap the volume's keys to a device that has joined",
		Long: `Approve gives the device the role of its invitation. Get the fingerprint from the member, by a channel
that you trust: it is the only proof that the device is theirs.`,
		Example: "  blindfs member approve alice --volume legal --fingerprint 5d1c09ab-7e02f6c4-91b83d57-c0a4e612-38f97b0d",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			fingerprint, err := keyring.ParseFingerprint(fingerprintText)
			if err != nil {
				return err
			}
			device, err := c.Approve(command.Context(), volume, arguments[0], fingerprint)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Device %q of %q has role %s in volume %q.\n", device.Name, device.MemberName, chain.FormatRole(device.Role), volume)
			}
			return err
		}),
	}
	addVolumeFlag(command, &volume)
	command.Flags().StringVar(&fingerprintText, "fingerprint", "", "the `fingerprint` that the member's 'blindfs join' printed")
	requireFlags(command, "volume", "fingerprint")
	return command
}

// checkDeviceFlag refuses an empty --device, as from an unset shell variable, which would select every device.
func checkDeviceFlag(command *cobra.Command, device string) error {
	if command.Flags().Changed("device") && device == "" {
		return errcode.New(errcode.InvalidArgument, "--device is empty, expected a name or fingerprint")
	}
	return nil
}

func newRevokeCommand(app *application) *cobra.Command {
	var volume, device string
	var inAllVolumes bool
	command := &cobra.Command{
		Use:   "revoke NAME --volume V [--device D]",
		Short: "End the access of a member or of one device, and start a new key epoch",
		Long: `Revoke returns once every server refuses the member, and accepts new data only under a key that the
member never had. Data written earlier stays under the old keys until 'volume rekey'. NAME can be
group:G. For a lost device of an enrolled person, use 'person disable': revoke fails while it is enrolled.`,
		Example: "  blindfs member revoke alice --volume legal\n  blindfs member revoke bob --all-volumes",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if err := checkDeviceFlag(command, device); err != nil {
				return err
			}
			report := func(volume string) { fmt.Fprintf(command.OutOrStdout(), "Revoked in volume %q.\n", volume) }
			if inAllVolumes {
				return c.RevokeInAllVolumes(command.Context(), arguments[0], device, report)
			}
			err := c.Revoke(command.Context(), volume, arguments[0], device)
			if err == nil {
				report(volume)
			}
			return err
		}),
	}
	addVolumeFlag(command, &volume)
	command.Flags().StringVar(&device, "device", "", "`name` or fingerprint of the one device to revoke (default: all, and open invitations)")
	command.Flags().BoolVar(&inAllVolumes, "all-volumes", false, "revoke in every volume, deleted ones included, and fail if one is left")
	command.MarkFlagsOneRequired("volume", "all-volumes")
	command.MarkFlagsMutuallyExclusive("volume", "all-volumes")
	return command
}

func newSetRoleCommand(app *application) *cobra.Command {
	var volume, device, roleName string
	command := &cobra.Command{
		Use:     "set-role NAME --volume V --role reader|writer|admin [--device D]",
		Short:   "Change the role of a member or of one device, and start a new key epoch",
		Long:    "If an open invitation of the member or device offers a higher role, all of their invitations are cancelled.",
		Example: "  blindfs member set-role alice --volume legal --role reader",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			role, err := chain.ParseRole(roleName)
			if err := cmp.Or(err, checkDeviceFlag(command, device)); err != nil {
				return err
			}
			return c.SetRole(command.Context(), volume, arguments[0], device, role)
		}),
	}
	addVolumeFlag(command, &volume)
	command.Flags().StringVar(&roleName, "role", "", "reader, writer or admin")
	command.Flags().StringVar(&device, "device", "", "`name` or fingerprint of one device (default: all)")
	requireFlags(command, "volume", "role")
	return command
}

// memberRow is a device or an open invitation.
type memberRow struct {
	Name   string `json:"name"`
	Device string `json:"device,omitempty"`
	Role   string `json:"role"`
	State  string `json:"state"`
	// Fingerprint is left out until the approval, so that nobody copies it from a server instead of
	// asking the member.
	Fingerprint string    `json:"fingerprint,omitempty"`
	Expiry      time.Time `json:"expires,omitzero"`
}

func formatDeviceState(device keyring.Device) string {
	if device.IsDisabled {
		return "disabled"
	}
	return "approved"
}

func newMemberRows(devices []keyring.Device, applicants []keyring.Applicant, deniedNames []string) []memberRow {
	var rows []memberRow
	for _, d := range devices {
		row := memberRow{Name: d.MemberName, Device: d.Name, Role: chain.FormatRole(d.Role), State: formatDeviceState(d)}
		if !d.IsGroup {
			row.Fingerprint = d.Fingerprint().String()
		}
		rows = append(rows, row)
	}
	for _, name := range deniedNames {
		rows = append(rows, memberRow{Name: name, Role: chain.FormatRole(wire.Role_NONE), State: "denied"})
	}
	for _, a := range applicants {
		row := memberRow{Name: a.MemberName, Device: a.Name, Role: chain.FormatRole(a.Role), State: "invited", Expiry: a.Expiry.UTC()}
		if a.HasJoined {
			row.State = "joined"
		}
		rows = append(rows, row)
	}
	slices.SortStableFunc(rows, func(a, b memberRow) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Device, b.Device)) })
	return rows
}

func printMemberRows(output io.Writer, rows []memberRow, asJSON bool) error {
	if asJSON {
		return printJSON(output, rows)
	}
	table := newTable(output)
	fmt.Fprintln(table, "NAME\tDEVICE\tROLE\tSTATE\tFINGERPRINT")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", escapeText(row.Name), escapeText(cmp.Or(row.Device, "-")), row.Role, row.State, cmp.Or(row.Fingerprint, "-"))
	}
	return table.Flush()
}

func newMemberListCommand(app *application) *cobra.Command {
	var volume string
	var asJSON bool
	command := &cobra.Command{
		Use:     "list [--volume V] [--json]",
		Short:   "Print the devices, groups, walls and open invitations of a volume, verified against its keyring",
		Example: "  blindfs member list --volume legal",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			devices, applicants, err := c.ListMembers(command.Context(), cmp.Or(volume, c.defaultVolume))
			if err != nil {
				return err
			}
			deniedNames, err := c.ListDeniedNames(command.Context(), cmp.Or(volume, c.defaultVolume))
			if err != nil {
				return err
			}
			return printMemberRows(command.OutOrStdout(), newMemberRows(devices, applicants, deniedNames), asJSON)
		}),
	}
	addVolumeFlag(command, &volume)
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

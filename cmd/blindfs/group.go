package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newGroupCommand(app *application) *cobra.Command {
	create := &cobra.Command{
		Use:     "create G",
		Short:   "Create a group, which this device administers",
		Example: "  blindfs group create litigation",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			return c.CreateGroup(command.Context(), arguments[0])
		}),
	}
	var isAdministrator, isWithdrawal bool
	add := &cobra.Command{
		Use:     "add G NAME... [--admin]",
		Short:   "Give enrolled people all volumes of a group",
		Example: "  blindfs group add litigation alice bob",
		Args:    cobra.MinimumNArgs(2),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			return c.AddToGroup(command.Context(), arguments[0], arguments[1:], isAdministrator)
		}),
	}
	add.Flags().BoolVar(&isAdministrator, "admin", false, "also let them add and remove people")
	remove := &cobra.Command{
		Use:   "remove G NAME...",
		Short: "Take the volumes of a group from people",
		Long: `Remove returns once every server refuses the people, and refuses new data under each key that the group
gave them. The next writer of each volume replaces its key.`,
		Example: "  blindfs group remove litigation bob",
		Args:    cobra.MinimumNArgs(2),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			return c.RemoveFromGroup(command.Context(), arguments[0], arguments[1:])
		}),
	}
	allowCreate := &cobra.Command{
		Use:     "allow-create G [--withdraw]",
		Short:   "Let the people of a group create volumes, which they then administer",
		Example: "  blindfs group allow-create partners",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			return c.SetCreationAllowed(command.Context(), arguments[0], !isWithdrawal)
		}),
	}
	allowCreate.Flags().BoolVar(&isWithdrawal, "withdraw", false, "end the permission")
	return newParentCommand("group", "Give many people many volumes at once", create, add, remove, newGroupListCommand(app), newGroupSyncCommand(app), allowCreate)
}

func formatGroupRole(role wire.Role) string {
	if role == wire.Role_ADMIN {
		return "admin"
	}
	return "member"
}

func newGroupListCommand(app *application) *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:     "list [G] [--json]",
		Short:   "Print the devices of a group; or this device's groups, or all for an administrator of the cluster",
		Example: "  blindfs group list\n  blindfs group list litigation",
		Args:    cobra.MaximumNArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if len(arguments) == 0 {
				names, err := c.ListGroups(command.Context())
				if err != nil {
					return err
				}
				return printGroupNames(command.OutOrStdout(), names, asJSON)
			}
			devices, err := c.ListGroupDevices(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			rows := newMemberRows(devices, nil, nil)
			for index := range rows {
				role, _ := chain.ParseRole(rows[index].Role)
				rows[index].Role = formatGroupRole(role)
			}
			return printMemberRows(command.OutOrStdout(), rows, asJSON)
		}),
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func printGroupNames(output io.Writer, names []string, asJSON bool) error {
	reports := []map[string]string{}
	for _, name := range names {
		if reports = append(reports, map[string]string{"name": name}); !asJSON {
			fmt.Fprintln(output, escapeText(name))
		}
	}
	if asJSON {
		return printJSON(output, reports)
	}
	return nil
}

func newGroupSyncCommand(app *application) *cobra.Command {
	var options member.SyncOptions
	var isDryRun bool
	command := &cobra.Command{
		Use:   "sync FILE [--dry-run]",
		Short: "Make groups match a CSV export of the firm's directory",
		Long: `Sync reads FILE, or standard input for -. Its first row names the columns "person" and "group", and each other
row is one membership. Each group in it is created if needed, and then has exactly those people and its
administrators. A row without a person empties its group. Other groups do not change, and sync names those
that have people. If any row is bad, sync names its line and changes nothing.`,
		Example: "  blindfs group sync directory.csv --dry-run\n  blindfs group sync directory.csv",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			rows, err := readDirectory(arguments[0], command.InOrStdin())
			if err != nil {
				return err
			}
			changes, remainder, err := c.PlanSync(command.Context(), rows, options)
			if err != nil {
				return err
			}
			for _, name := range remainder.SkippedNames {
				fmt.Fprintf(command.ErrOrStderr(), "Skipped %q, who is not enrolled or is disabled.\n", name)
			}
			for _, group := range remainder.UnlistedGroups {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: group %q is not in the file, so its people keep their access. A row with the group and no person empties it.\n", group)
			}
			printGroupChanges(command.OutOrStdout(), changes)
			if isDryRun {
				return remainder.Err
			}
			return errors.Join(c.ApplySync(command.Context(), changes), remainder.Err)
		}),
	}
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only print the changes")
	command.Flags().BoolVar(&options.SkipsUnenrolled, "skip-unenrolled", false, "leave out people who are not enrolled or are disabled, instead of failing")
	command.Flags().StringArrayVar(&options.AcceptedNames, "accept", nil, "add the person with this `name`, who was enrolled again")
	return command
}

func readDirectory(path string, standardInput io.Reader) ([]member.Membership, error) {
	if path == "-" {
		return member.ParseDirectory(standardInput)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return member.ParseDirectory(file)
}

func printGroupChanges(output io.Writer, changes []member.GroupChange) {
	for _, change := range changes {
		if change.IsNew {
			fmt.Fprintf(output, "create %q\n", change.Group)
		}
		for _, name := range change.Removed {
			fmt.Fprintf(output, "remove %q from %q\n", name, change.Group)
		}
		for _, name := range change.Added {
			fmt.Fprintf(output, "add %q to %q\n", name, change.Group)
		}
	}
}

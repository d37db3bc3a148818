package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newRecoverCommand(app *application) *cobra.Command {
	var directory, recoveryPath, repairedVolume string
	command := &cobra.Command{
		Use:   "recover NAME --dir D --recovery-identity FILE --config FILE",
		Short: "Create an administrator of the cluster and of every volume, with the offline recovery identity",
		Long: `Recover needs no existing administrator. It writes a configuration with a new identity and certificate,
and approves that identity in every volume. It stores no copy of the recovery identity. If it is
interrupted, run it again.`,
		Example: `  blindfs recover carol --dir cluster --recovery-identity /media/usb/recovery-identity.txt --config carol.toml
  blindfs --config carol.toml cluster revoke-admin admin
  blindfs --config carol.toml member revoke admin --all-volumes`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if app.configPath == "" {
				return errcode.New(errcode.InvalidArgument, "--config is missing, expected the path of the new configuration")
			}
			recovery, err := config.LoadIdentity(recoveryPath)
			if err != nil {
				return err
			}
			file, err := deployment.AddAdministrator(command.Context(), directory, app.configPath, arguments[0], recovery, newWarningPrinter(command))
			if err != nil {
				return err
			}
			c := &connection{}
			if c.config, err = file.ClientConfig(); err != nil {
				return err
			}
			if c.config.Identity == nil || c.config.Trust.Root != recovery.VerifyingKey() {
				return errcode.New(errcode.Exists, "%s was not written with this recovery identity; give the path of a new file", app.configPath)
			}
			device := keyring.NewDevice(arguments[0], wire.Role_ADMIN, c.config.Identity)
			c.config.Identity, c.config.Timeout = recovery, app.timeout
			if c.Client, err = client.Dial(command.Context(), c.config); err != nil {
				return err
			}
			app.trackEffects(c.Meta().HasMutated)
			defer c.Close()
			if repairedVolume != "" {
				if err := c.RepairKeyring(command.Context(), repairedVolume); err != nil {
					return err
				}
			}
			var failures []error
			recoveredCount := 0
			err = c.VisitStoredVolumes(command.Context(), func(volume *wire.Volume) error {
				if err := c.AddDevices(command.Context(), volume.Name, device); err != nil {
					failures = append(failures, err)
				} else if len(volume.GroupKey) == 0 {
					recoveredCount++
				}
				return command.Context().Err()
			})
			fmt.Fprintf(command.OutOrStdout(), "%q administers %d volumes.\n", arguments[0], recoveredCount)
			return errors.Join(append(failures, err)...)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "the `directory` that cluster init wrote, with the certificate authority")
	command.Flags().StringVar(&recoveryPath, "recovery-identity", "", "the recovery identity `file`")
	command.Flags().StringVar(&repairedVolume, "repair-keyring", "", "first do what 'volume repair-keyring' does, for this `volume`")
	requireFlags(command, "dir", "recovery-identity")
	return command
}

func newRevokeAdministratorCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "revoke-admin NAME",
		Short:   "Disable the certificate of an administrator of the cluster, for good",
		Long:    "Revoke-admin ends the connections of the certificate. To retire its holder's keys as well, run 'member revoke NAME --all-volumes'.",
		Example: "  blindfs cluster revoke-admin bob",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			name := arguments[0]
			response, err := callCluster(command.Context(), c, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: name})
			switch {
			case err != nil:
				return err
			case response.IsUnknown:
				fmt.Fprintf(command.ErrOrStderr(), "Warning: no client has connected as %q, so check the name. These administrators keep their access: %q.\n", name, response.KnownNames)
			}
			if len(response.UnconfirmedServers) > 0 {
				return errcode.New(errcode.Unavailable, "%q is revoked, but the servers %q have not confirmed it; one that is running accepts rescue commands from that certificate until it reaches the metadata servers",
					name, response.UnconfirmedServers)
			}
			if len(response.UnconfirmedShards) > 0 {
				return errcode.New(errcode.Unavailable, "%q is revoked, but its earlier changes can still commit in the shards %v; repeat the command once they accept writes",
					name, response.UnconfirmedShards)
			}
			return nil
		}),
	}
}

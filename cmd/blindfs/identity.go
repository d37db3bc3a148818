package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/client/keyring"
)

func newJoinCommand(app *application) *cobra.Command {
	var options config.JoinOptions
	var hasPassphrase bool
	command := &cobra.Command{
		Use:   "join [--config FILE] < INVITATION",
		Short: "Redeem an invitation, and print this device's fingerprint",
		Long: `Join creates an identity, writes the configuration, and prints the fingerprint that the administrator
needs for 'person approve' or 'member approve'. With an existing configuration, its identity joins one more volume.`,
		Example: "  blindfs join --device laptop --passphrase < invitation.txt",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			path, err := config.ResolvePath(app.configPath)
			if err != nil {
				return err
			}
			invitation, err := config.ReadInvitation(command.InOrStdin())
			if err != nil {
				return err
			}
			if hasPassphrase {
				if options.Passphrase, err = config.ReadNewPassphrase(os.Getenv(config.PassphraseVariable)); err != nil {
					return err
				}
			}
			hostName, _ := os.Hostname()
			options.DeviceName, options.Timeout = cmp.Or(options.DeviceName, hostName, "device"), cmp.Or(max(app.timeout, 0), defaultTimeout)
			identity, err := config.Join(command.Context(), path, invitation, options)
			if err == nil {
				app.recordEffect()
				target := fmt.Sprintf("volume %q", invitation.VolumeName)
				if invitation.VolumeId == 0 {
					target = "the organization"
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "Joined %s as %q. To be approved, give the inviter this fingerprint:\n%v\n", target, invitation.MemberName, identity.Fingerprint())
			}
			return err
		},
	}
	command.Flags().StringVar(&options.DeviceName, "device", "", "`name` of this device (default: the host name)")
	command.Flags().BoolVar(&hasPassphrase, "passphrase", false, "protect the identity with a passphrase, from the terminal or $"+config.PassphraseVariable)
	return command
}

func newIdentityCommand(app *application) *cobra.Command {
	var path, newPassphrasePath string
	var isRemoval bool
	loadIdentity := func() (*keyring.Identity, error) {
		if path == "" {
			file, err := app.loadConfig()
			if err != nil {
				return nil, err
			}
			path = file.Keys.Identity
		}
		return config.LoadIdentity(path)
	}
	fingerprint := &cobra.Command{
		Use:     "fingerprint",
		Short:   "Print the fingerprint of this device",
		Example: "  blindfs identity fingerprint",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			identity, err := loadIdentity()
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), identity.Fingerprint())
			}
			return err
		},
	}
	passphrase := &cobra.Command{
		Use:     "passphrase [--remove]",
		Short:   "Set, change or remove the passphrase of the identity",
		Example: "  blindfs identity passphrase\n  blindfs identity passphrase --remove",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			identity, err := loadIdentity()
			var passphrase string
			if err == nil && !isRemoval {
				passphrase, err = config.ReadNewPassphrase(newPassphrasePath)
			}
			if err != nil {
				return err
			}
			return config.WriteIdentity(path, identity, passphrase)
		},
	}
	passphrase.Flags().BoolVar(&isRemoval, "remove", false, "store the identity unprotected")
	passphrase.Flags().StringVar(&newPassphrasePath, "new-passphrase-file", "", "`file` with the new passphrase (default: the terminal)")
	passphrase.MarkFlagsMutuallyExclusive("remove", "new-passphrase-file")
	command := newParentCommand("identity", "Show and protect this device's identity", fingerprint, passphrase)
	command.PersistentFlags().StringVar(&path, "file", "", "identity `file` (default: the configured one)")
	return command
}

package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/deployment"
)

func newRenewCommand(app *application) *cobra.Command {
	return app.withIssuer(&cobra.Command{
		Use:   "renew --dir D",
		Short: "Renew the certificates of all running servers, and the caller's",
		Long: `Renew certifies each server's present key again, over the cluster's own connections. No server restarts
and no connection closes. Members' devices then renew their certificates by themselves. The exit code
is not 0 if a server was not reached. The unit blindfs-renew@.timer runs this command every week.`,
		Example: "  blindfs cluster renew --dir cluster",
		Args:    cobra.NoArgs,
	}, "Renewed the certificates of %d of %d servers.\n", func(ctx context.Context, issuer *deployment.Issuer, _ []string) ([]deployment.Outcome, error) {
		return issuer.RenewCertificates(ctx)
	})
}

func newRevokeServerCommand(app *application) *cobra.Command {
	return app.withIssuer(&cobra.Command{
		Use:   "revoke-server --dir D NODE_ID",
		Short: "Disable every certificate that a server has been issued so far",
		Long: `Revoke-server makes the other servers close their connections with the server and refuse new ones, so
it counts as down. Clients follow within a minute. A server that was not reached learns of the revocation
once it reaches a metadata server. 'cluster issue' and 'cluster join' give the server a valid key again.`,
		Example: "  blindfs cluster revoke-server --dir cluster storage-1",
		Args:    cobra.ExactArgs(1),
	}, "The revocation is in force on %d of %d other servers.\n", func(ctx context.Context, issuer *deployment.Issuer, arguments []string) ([]deployment.Outcome, error) {
		return issuer.RevokeServer(ctx, arguments[0])
	})
}

// withIssuer completes a command that changes every server. summaryFormat takes the numbers of changed and of all servers.
func (app *application) withIssuer(command *cobra.Command, summaryFormat string, run func(context.Context, *deployment.Issuer, []string) ([]deployment.Outcome, error)) *cobra.Command {
	directory := command.Flags().String("dir", "", "the `directory` that cluster init wrote, with the certificate authority")
	requireFlags(command, "dir")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		_, clientConfig, err := app.loadClientConfig()
		if err != nil {
			return err
		}
		issuer, err := deployment.OpenIssuer(*directory, clientConfig.Credentials, clientConfig.MetaAddresses)
		if err != nil {
			return err
		}
		app.trackEffects(issuer.HasEffect)
		defer issuer.Close()
		ctx, cancel := context.WithTimeout(command.Context(), (&connection{config: clientConfig}).getTimeout())
		defer cancel()
		outcomes, err := run(ctx, issuer, arguments)
		if err != nil && len(outcomes) == 0 {
			return err
		}
		var failures []error
		for _, outcome := range outcomes {
			if outcome.Err != nil {
				failures = append(failures, fmt.Errorf("server %s: %w", outcome.ServerName, outcome.Err))
			}
		}
		fmt.Fprintf(command.OutOrStdout(), summaryFormat, len(outcomes)-len(failures), len(outcomes))
		return errors.Join(append(failures, err)...)
	}
	return command
}

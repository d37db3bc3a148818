package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/process"
)

const joinExample = "  blindfs cluster issue --dir cluster storage-1 | ssh a sudo -u blindfs blindfs cluster join --dir /var/lib/blindfs/storage-1"

func newIssueCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "issue --dir D NODE_ID",
		Short: "Print a server's configuration with a new key and certificate, for cluster join",
		Long: `Issue prints the input of 'cluster join' for one server. It includes that server's private key, so
pipe it. The key of the certificate authority never leaves D.`,
		Example: joinExample,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if isTerminal(command.OutOrStdout()) {
				return errcode.New(errcode.InvalidArgument, "the output holds a private key; pipe it to 'blindfs cluster join'")
			}
			text, err := deployment.IssueBundle(directory, arguments[0])
			if err == nil {
				_, err = command.OutOrStdout().Write(text)
			}
			return err
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "the `directory` that cluster init wrote")
	requireFlags(command, "dir")
	return command
}

func newClusterJoinCommand() *cobra.Command {
	var directory string
	var overrides process.Config
	command := &cobra.Command{
		Use:   "join --dir D",
		Short: "Set up a server's directory, or renew its certificate, from the output of cluster issue",
		Long: `Join reads the output of 'cluster issue' from standard input, and writes the server's server.toml, key
and certificate to D. If D holds that server already, it replaces only the key and the certificate,
which a running server starts to use within 5 s.`,
		Example: joinExample,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if overrides.DataDirectory != "" {
				if overrides.DataDirectory, err = filepath.Abs(overrides.DataDirectory); err != nil {
					return err
				}
			}
			for index, path := range overrides.ExtraDrives {
				if path == "" {
					return errcode.New(errcode.InvalidArgument, "--extra-drive is empty, expected a directory")
				}
				if overrides.ExtraDrives[index], err = filepath.Abs(path); err != nil {
					return err
				}
			}
			server, err := deployment.Join(directory, command.InOrStdin(), overrides)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "%s has a new certificate in %s\n", escapeText(server.Name), directory)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "the server's `directory`")
	flags.StringVar(&overrides.DataDirectory, "data-dir", "", "data `directory` (default: D/data)")
	flags.StringArrayVar(&overrides.ExtraDrives, "extra-drive", nil, "data `directory` on a further drive of a storage server; repeat it for each")
	flags.StringVar(&overrides.Address, "address", "", "`host:port` that other nodes dial (default: as issued)")
	flags.StringVar(&overrides.ListenAddress, "listen", "", "`host:port` to listen on (default: the address)")
	flags.StringVar(&overrides.MetricsAddress, "metrics", "", "serve /metrics to Prometheus on this `host:port`")
	flags.StringVar(&overrides.FailureDomain, "failure-domain", "", "`name` of the server's rack (default: as issued)")
	flags.Var((*sizeFlag)(&overrides.CacheBytes), "cache", "memory for caches")
	requireFlags(command, "dir")
	return command
}

func newAddOperatorCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "add-operator --dir D NAME OUTPUT_DIRECTORY",
		Short: "Generate a configuration that administers the cluster but holds no key to any volume",
		Long: `Add-operator writes a client.toml and a certificate to OUTPUT_DIRECTORY. An operator can read the status,
drain servers, set quotas, and back up, restore and delete volumes, but cannot decrypt or add members.
NAME should be that of the enrolled person who holds it: no other can approve the release of a legal hold.
'cluster revoke-admin NAME' ends its access.`,
		Example: "  blindfs cluster add-operator --dir cluster olga olga",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := deployment.AddOperator(command.Context(), directory, arguments[0], arguments[1], newWarningPrinter(command)); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), deployment.GetClientConfigPath(arguments[1]))
			return err
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "the `directory` that cluster init wrote")
	requireFlags(command, "dir")
	return command
}

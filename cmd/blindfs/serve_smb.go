package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/base/httpserver"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/frontend/smb"
	"github.com/blindfs/blindfs/internal/frontend/smb/ntlm"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// smbName is that of the user, and of the share of all volumes.
const smbName = "blindfs"

type smbFlags struct {
	address, volumeName   string
	hasAllVolumes, asJSON bool
}

func newSMBCommand(app *application) *cobra.Command {
	var flags smbFlags
	command := &cobra.Command{
		Use:   "smb [--volume V | --all-volumes] [--listen 127.0.0.1:PORT]",
		Short: "Serve a volume over SMB as a drive of this Windows or macOS machine",
		Long: `Smb serves a volume on a loopback address until SIGINT or SIGTERM. It prints the port, the share, the
user name and the password, which it generates once and keeps beside the configuration.

Every write is durable when it returns. While the cluster is unreachable, calls block. With --timeout or a
configured timeout, they fail after that time.`,
		Example: "  blindfs serve smb --all-volumes\n  blindfs serve smb --volume legal --listen 127.0.0.1:0 --json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runSMB(command, app, flags) },
	}
	command.Flags().StringVar(&flags.address, "listen", "127.0.0.1:7445", "loopback `address:port` to listen on")
	command.Flags().StringVar(&flags.volumeName, "volume", "", "`name` of the volume (default: as configured)")
	command.Flags().BoolVar(&flags.hasAllVolumes, "all-volumes", false, allVolumesUsage)
	command.MarkFlagsMutuallyExclusive("volume", "all-volumes")
	command.Flags().BoolVar(&flags.asJSON, "json", false, "print the port, the share and the credential as JSON")
	return command
}

func runSMB(command *cobra.Command, app *application, flags smbFlags) error {
	if !httpserver.IsLoopback(flags.address) {
		return errcode.New(errcode.InvalidArgument, "--listen is %q, expected a loopback address such as 127.0.0.1:7445", flags.address)
	}
	options := smb.Options{Logger: slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))}
	file, clientConfig, err := app.loadClientConfig()
	if err != nil {
		return err
	}
	configureGarbageCollector(mountMemoryLimit)
	startupContext, cancel := configureFileSystem(command.Context(), &clientConfig, options.Logger)
	defer cancel()
	session, err := vfs.Dial(startupContext, clientConfig, "")
	if err != nil {
		return err
	}
	defer session.Close()
	credential := ntlm.Credential{User: smbName}
	if credential.Password, err = config.LoadOrCreateSMBPassword(app.configPath); err != nil {
		return err
	}
	options.Authenticator, options.ShareName = credential, cmp.Or(flags.volumeName, file.Volume)
	if flags.hasAllVolumes {
		options.ShareName = smbName
	}
	if options.Share, err = openShare(startupContext, session, options.ShareName, flags.hasAllVolumes); err != nil {
		return err
	}
	defer options.Share.Close()
	listener, err := net.Listen("tcp", flags.address)
	if err != nil {
		return err
	}
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	if flags.asJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"port": port, "share": options.ShareName, "user": credential.User, "password": credential.Password})
	} else {
		_, err = fmt.Fprintf(command.OutOrStdout(), "Port:      %d\nShare:     %s\nUser:      %s\nPassword:  %s\n", port, options.ShareName, credential.User, credential.Password)
	}
	if err != nil {
		return err
	}
	return smb.Serve(command.Context(), listener, options)
}

func openShare(ctx context.Context, session *vfs.Client, volumeName string, hasAllVolumes bool) (*winfs.Share, error) {
	if hasAllVolumes {
		set := session.NewVolumeSet(nil)
		_, err := set.List(ctx)
		return winfs.NewShareOfAllVolumes(set), err
	}
	volume, err := session.Volume(ctx, volumeName)
	if err != nil {
		return nil, err
	}
	return winfs.NewShare(volumeName, volume), nil
}

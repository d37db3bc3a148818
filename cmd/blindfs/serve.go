package main

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/base/httpserver"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/dav"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func newServeCommand(app *application) *cobra.Command {
	var address, volumeName string
	var asJSON, hasAllVolumes bool
	command := &cobra.Command{
		Use:   "webdav [--volume V | --all-volumes] [--listen 127.0.0.1:PORT]",
		Short: "Serve a volume over WebDAV to this machine's file manager",
		Long: `Webdav serves a volume on a loopback address until SIGINT or SIGTERM, for systems without FUSE. It
prints the URL, the user name and a password that is generated at each start.`,
		Example: "  blindfs serve webdav\n  blindfs serve webdav --volume legal --listen 127.0.0.1:0 --json",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			if !httpserver.IsLoopback(address) {
				return errcode.New(errcode.InvalidArgument, "--listen is %q, expected a loopback address such as 127.0.0.1:7090", address)
			}
			password, logger := rand.Text(), slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			var handler http.Handler
			var err error
			if hasAllVolumes {
				set := vfs.NewClient(c.Client, "").NewVolumeSet(nil)
				handler = dav.NewDriveHandler(set, password, logger)
				_, err = set.List(command.Context())
			} else {
				var volume *vfs.Volume
				volume, err = c.openVolume(command.Context(), volumeName)
				handler = dav.NewHandler(volume, password, logger)
			}
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			defer listener.Close()
			url := fmt.Sprintf("http://%s/", listener.Addr())
			if asJSON {
				err = printJSON(command.OutOrStdout(), map[string]string{"url": url, "user": dav.UserName, "password": password})
			} else {
				_, err = fmt.Fprintf(command.OutOrStdout(), "URL:       %s\nUser:      %s\nPassword:  %s\n", url, dav.UserName, password)
			}
			if err != nil {
				return err
			}
			return httpserver.Serve(command.Context(), listener, httpserver.CrashOnPanic(handler))
		}),
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:7090", "loopback `address:port` to listen on")
	command.Flags().StringVar(&volumeName, "volume", "", "`name` of the volume (default: as configured)")
	command.Flags().BoolVar(&hasAllVolumes, "all-volumes", false, allVolumesUsage)
	command.MarkFlagsMutuallyExclusive("volume", "all-volumes")
	command.Flags().BoolVar(&asJSON, "json", false, "print the URL and the credential as JSON")
	return newParentCommand("serve", "Serve a volume to local programs", command, newSMBCommand(app))
}

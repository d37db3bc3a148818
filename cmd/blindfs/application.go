package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/client/sdkclient"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// defaultTimeout is the client's default, for the administrative calls that bypass it.
const defaultTimeout = 30 * time.Second

// application holds the global flags.
type application struct {
	configPath string
	timeout    time.Duration
}

func (app *application) loadConfig() (*config.File, error) {
	file, err := config.Load(app.configPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; pass --config or set %s ('blindfs dev up' creates a cluster and its client.toml)", err, config.EnvironmentVariable)
	} else if err != nil {
		return nil, err
	}
	if app.timeout != 0 {
		file.Timeout.Duration = app.timeout
	}
	return file, nil
}

// loadClientConfig is loadConfig, and also loads the keys and certificates that the file names.
func (app *application) loadClientConfig() (*config.File, client.Config, error) {
	file, err := app.loadConfig()
	if err != nil {
		return nil, client.Config{}, err
	}
	clientConfig, err := file.ClientConfig()
	return file, clientConfig, err
}

// connection is the client of one command.
type connection struct {
	*client.Client
	config        client.Config
	sdk           *blindfs.Client
	defaultVolume string
}

// withConnection adapts a command body that needs a client.
func (app *application) withConnection(run func(*cobra.Command, *connection, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		c, err := app.connect(command.Context())
		if err != nil {
			return err
		}
		defer c.Close()
		return run(command, c, arguments)
	}
}

func (app *application) connect(ctx context.Context) (*connection, error) {
	file, clientConfig, err := app.loadClientConfig()
	if err != nil {
		return nil, err
	}
	c := &connection{config: clientConfig, defaultVolume: file.Volume}
	if c.Client, err = client.Dial(ctx, c.config); err != nil {
		return nil, err
	}
	c.sdk = (*blindfs.Client)(sdkclient.New(c.Client, file.Volume))
	return c, nil
}

// getTimeout returns the limit of an administrative call.
func (c *connection) getTimeout() time.Duration {
	if c.config.Timeout > 0 {
		return c.config.Timeout
	}
	return defaultTimeout
}

// callCluster makes an administrative call to the leader of the cluster group.
func callCluster[Request, Response any](ctx context.Context, c *connection, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout())
	defer cancel()
	return metaclient.Call(ctx, c.Meta(), format.ClusterGroup, method, request)
}

// location is a parsed PATH argument.
type location struct {
	volume     *blindfs.Volume
	volumeName string
	// snapshotName is empty for the live volume.
	snapshotName string
	path         string
}

// locationPattern matches [VOLUME:][@SNAPSHOT][/dir/file]. Neither name can contain ':' or '/'.
var locationPattern = regexp.MustCompile(`(?s)^(?:([^:/]+):)?(?:@([^:/]+))?(/.*)?$`)

// parseLocation leaves the names that argument omits empty. Only a snapshot can omit the path, which is then its root.
func parseLocation(argument string) (location, error) {
	match := locationPattern.FindStringSubmatch(argument)
	if match == nil || match[2]+match[3] == "" {
		return location{}, errcode.New(errcode.InvalidArgument, "path is %q, expected /dir/file or VOLUME:/dir/file", argument)
	}
	return location{volumeName: match[1], snapshotName: match[2], path: cmp.Or(match[3], "/")}, nil
}

func (c *connection) openLocation(ctx context.Context, argument string) (l location, err error) {
	if l, err = parseLocation(argument); err != nil {
		return l, err
	}
	if l.volumeName == "" {
		l.volumeName = c.defaultVolume
	}
	if l.volume, err = c.sdk.Volume(ctx, l.volumeName); err == nil && l.snapshotName != "" {
		l.volume, err = l.volume.OpenSnapshot(ctx, l.snapshotName)
	}
	return l, err
}

// withLocations adapts a command body that is run for each PATH argument. As in coreutils, a
// failure does not keep the remaining arguments from being processed.
func (app *application) withLocations(run func(*cobra.Command, location) error) func(*cobra.Command, []string) error {
	return app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
		var failures []error
		for _, argument := range arguments {
			target, err := c.openLocation(command.Context(), argument)
			if err == nil {
				err = run(command, target)
			}
			failures = append(failures, err)
		}
		return errors.Join(failures...)
	})
}

// isDirectory reports whether l is an existing directory. A path that ends in a slash must be one.
func (l location) isDirectory(ctx context.Context) (bool, error) {
	info, err := l.volume.Stat(ctx, l.path)
	switch mustBeDirectory := strings.HasSuffix(l.path, "/"); {
	case errors.Is(err, fs.ErrNotExist) && !mustBeDirectory:
		return false, nil
	case err != nil:
		return false, err
	case mustBeDirectory && !info.IsDir():
		return false, errcode.New(errcode.NotDirectory, "%s", l.path)
	}
	return info.IsDir(), nil
}

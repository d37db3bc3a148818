package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/client/vfs"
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
	// These belong to the goroutine of the command. See partial_effect.go.
	effectSources     []func() bool
	hasRecordedEffect bool
	// connector is the application itself, except in tests with a simulated cluster.
	connector interface {
		connect(context.Context) (*connection, error)
	}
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
	defaultVolume string
}

// withConnection adapts a command body that needs a connection.
func (app *application) withConnection(run func(*cobra.Command, *connection, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		c, err := app.openConnection(command.Context())
		if err != nil {
			return err
		}
		defer c.Close()
		return run(command, c, arguments)
	}
}

// openConnection returns a connection whose mutations of the cluster count as effects of the command.
func (app *application) openConnection(ctx context.Context) (*connection, error) {
	c, err := app.connector.connect(ctx)
	if err == nil {
		app.trackEffects(c.Meta().HasMutated)
	}
	return c, err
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
	return c, nil
}

// openVolume opens a volume for a command on files. An empty name selects the configured volume.
func (c *connection) openVolume(ctx context.Context, name string) (*vfs.Volume, error) {
	return vfs.NewClient(c.Client, c.defaultVolume).Volume(ctx, name)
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

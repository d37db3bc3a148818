package vfs

import (
	"cmp"
	"context"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/client/naming"
)

// Client is one session with a cluster. All of its volumes share its connections and caches.
type Client struct {
	session       *client.Client
	defaultVolume string
}

// NewClient wraps session. defaultVolume is the volume that an empty name selects.
func NewClient(session *client.Client, defaultVolume string) *Client {
	return &Client{session: session, defaultVolume: defaultVolume}
}

// Connect is Dial with the settings of the client.toml that config.Load finds for configPath.
func Connect(ctx context.Context, configPath string) (*Client, error) {
	file, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	clientConfig, err := file.ClientConfig()
	if err != nil {
		return nil, err
	}
	return Dial(ctx, clientConfig, file.Volume)
}

// Dial connects to a cluster.
func Dial(ctx context.Context, clientConfig client.Config, defaultVolume string) (*Client, error) {
	session, err := client.Dial(ctx, clientConfig)
	if err != nil {
		return nil, addContextError(ctx, err)
	}
	return NewClient(session, defaultVolume), nil
}

// Volume verifies the keyring of a volume and opens it.
func (c *Client) Volume(ctx context.Context, name string) (*Volume, error) {
	tree, err := c.session.OpenVolume(ctx, cmp.Or(name, c.defaultVolume))
	if err != nil {
		return nil, addContextError(ctx, err)
	}
	return &Volume{tree: tree}, nil
}

// CreateVolume creates an empty volume with new keys.
func (c *Client) CreateVolume(ctx context.Context, name string) error {
	return c.CreateVolumeWithFolding(ctx, name, naming.Exact)
}

// CreateVolumeWithFolding is CreateVolume for a volume that compares names by folding.
func (c *Client) CreateVolumeWithFolding(ctx context.Context, name string, folding naming.Folding) (err error) {
	defer wrapPathError(ctx, "create volume", name, &err)
	return c.session.CreateVolumeWithFolding(ctx, name, folding)
}

// Close ends the session.
func (c *Client) Close() error { return c.session.Close() }

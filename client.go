package blindfs

import (
	"cmp"
	"context"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/config"
	"github.com/blindfs/blindfs/internal/format"
)

// Size limits in bytes.
const (
	// MaxFileSize is the largest length of a file.
	MaxFileSize = format.MaxFileSize
	// MaxWriteSize is the most that one write or append can carry.
	MaxWriteSize = format.MaxWriteSize
)

// Client is a session with a cluster. One is enough for a process.
type Client struct {
	session       *client.Client
	defaultVolume string
}

// Connect reads the client.toml at configPath and connects to its cluster. An empty configPath
// selects $BLINDFS_CONFIG, or else blindfs/client.toml in [os.UserConfigDir]. ctx bounds only this call.
func Connect(ctx context.Context, configPath string) (*Client, error) {
	file, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	clientConfig, err := file.ClientConfig()
	if err != nil {
		return nil, err
	}
	session, err := client.Dial(ctx, clientConfig)
	if err != nil {
		return nil, addContextError(ctx, err)
	}
	return NewClient(session, file.Volume), nil
}

// NewClient wraps a session that a command of this module has dialled. Applications use [Connect].
func NewClient(session *client.Client, defaultVolume string) *Client {
	return &Client{session: session, defaultVolume: defaultVolume}
}

// Volume verifies the keyring of a volume and opens it. An empty name selects the configured volume.
func (c *Client) Volume(ctx context.Context, name string) (*Volume, error) {
	name = cmp.Or(name, c.defaultVolume)
	tree, err := c.session.OpenVolume(ctx, name)
	if err != nil {
		return nil, addContextError(ctx, err)
	}
	return &Volume{tree: tree}, nil
}

// CreateVolume creates an empty volume with new keys. It needs the administrator's identity.
func (c *Client) CreateVolume(ctx context.Context, name string) (err error) {
	defer wrapPathError(ctx, "create volume", name, &err)
	return c.session.CreateVolume(ctx, name)
}

// Close ends the session. Its volumes, files and snapshots become unusable.
func (c *Client) Close() error { return c.session.Close() }

package blindfs

import (
	"cmp"
	"context"

	"github.com/blindfs/blindfs/internal/client/sdkclient"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Size limits in bytes.
const (
	// MaxFileSize is the largest length of a file.
	MaxFileSize = format.MaxFileSize
	// MaxWriteSize is the most that one write or append can carry.
	MaxWriteSize = format.MaxWriteSize
)

// Client is a session with a cluster. One is enough for a process.
type Client sdkclient.Client

func (c *Client) unwrap() *sdkclient.Client { return (*sdkclient.Client)(c) }

// Volume verifies the keyring of a volume and opens it. An empty name selects the configured volume.
func (c *Client) Volume(ctx context.Context, name string) (*Volume, error) {
	name = cmp.Or(name, c.unwrap().DefaultVolume())
	tree, err := c.unwrap().Session().OpenVolume(ctx, name)
	if err != nil {
		return nil, addContextError(ctx, err)
	}
	return &Volume{tree: tree}, nil
}

// CreateVolume creates an empty volume with new keys. It needs the administrator's identity.
func (c *Client) CreateVolume(ctx context.Context, name string) (err error) {
	defer wrapPathError(ctx, "create volume", name, &err)
	return c.unwrap().Session().CreateVolume(ctx, name)
}

// Close ends the session. Its volumes, files and snapshots become unusable.
func (c *Client) Close() error { return c.unwrap().Session().Close() }

package blindfs

import (
	"context"

	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/vfs"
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
type Client vfs.Client

func (c *Client) unwrap() *vfs.Client { return (*vfs.Client)(c) }

// Volume verifies the keyring of a volume and opens it. An empty name selects the configured volume.
func (c *Client) Volume(ctx context.Context, name string) (*Volume, error) {
	volume, err := c.unwrap().Volume(ctx, name)
	return (*Volume)(volume), err
}

// CreateVolume creates an empty volume with new keys. It needs the identity of an administrator of the
// cluster, or of a member of a group that may create volumes.
func (c *Client) CreateVolume(ctx context.Context, name string) error {
	return c.unwrap().CreateVolume(ctx, name)
}

// CreateCaseInsensitiveVolume is like CreateVolume, but the volume's names keep their spelling and match regardless of
// case and Unicode normalization. That cannot be changed later, and earlier releases cannot open the volume.
func (c *Client) CreateCaseInsensitiveVolume(ctx context.Context, name string) error {
	return c.unwrap().CreateVolumeWithFolding(ctx, name, naming.Unicode15)
}

// Close ends the session. Its volumes, files and snapshots become unusable.
func (c *Client) Close() error { return c.unwrap().Close() }

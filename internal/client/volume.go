package client

import (
	"context"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/readlease"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Volume is an open volume: its directory tree, and the contents and locks of its files.
type Volume struct {
	*namespace.Tree
	*content.Store
	*lock.Manager
	client *Client
	opened *session.Volume
	leases *readlease.Cache
	// lockScope and firstSessionID determine the guard of Tree and Store. See preconditions.go.
	lockScope      lock.Scope
	firstSessionID uint64
}

// OpenVolume returns a volume with its verified keys.
func (c *Client) OpenVolume(ctx context.Context, name string) (*Volume, error) {
	opened, err := c.Client.OpenVolume(ctx, name)
	if err != nil {
		return nil, err
	}
	return c.newVolume(opened), nil
}

// NewVolumeFromKeyring returns a volume with the keys of opened, which can decrypt a backup even if the cluster lacks it.
func (c *Client) NewVolumeFromKeyring(name string, opened *keyring.Keyring) *Volume {
	return c.newVolume(c.Client.NewVolumeFromKeyring(name, opened))
}

func (c *Client) newVolume(opened *session.Volume) *Volume {
	leases, guard := readlease.New(opened), c.locks.NewGuard(nil)
	contents, locks := content.NewStore(c.engine, opened, leases, guard), lock.NewManager(c.locks, opened)
	return &Volume{Tree: namespace.NewTree(opened, contents, locks, leases, guard), Store: contents, Manager: locks, client: c, opened: opened, leases: leases}
}

// CheckWritable fails with PermissionDenied if v is a snapshot or the member is a reader.
func (v *Volume) CheckWritable(ctx context.Context) error { return v.opened.CheckWritable(ctx) }

// WaitForAborts is that of the volume's client.
func (v *Volume) WaitForAborts(ctx context.Context) { v.client.WaitForAborts(ctx) }

// EnsureSession opens a session for the client, unless it has one that was renewed lately.
func (v *Volume) EnsureSession(ctx context.Context) error {
	_, err := v.opened.Client.GetSessionID(ctx)
	return err
}

// EnableSessionRecovery lets the volume's state outlast a session that expires, as during a laptop's
// suspension (journal/session-recovery.md). The locks on a file pass to the next session unless another
// client has locked that file meanwhile, and open files are kept for wire.HoldRetention. It is for
// long-lived clients, because a crash then delays the deletion of their open files.
//
// The caller calls disable before it closes the client.
func (v *Volume) EnableSessionRecovery() (disable func()) {
	v.opened.SetRecoveryEnabled(true)
	return v.DisableSessionRecovery
}

// DisableSessionRecovery is the result of EnableSessionRecovery.
func (v *Volume) DisableSessionRecovery() {
	v.opened.SetRecoveryEnabled(false)
	v.ReleaseRetention()
}

// EnableReadLeases lets repeated reads of names, attributes and cached blocks go without a request. They stay
// linearizable as long as clock counts every pause of this process. It is for long-lived clients, because another
// client's change of what this one has read then waits for a recall (journal/read-leases.md).
func (v *Volume) EnableReadLeases(clock readlease.Clock) { v.leases.Enable(clock) }

// EnableLeasePins allows PinLease, as EnableReadLeases does, but lets no read go without a request.
func (v *Volume) EnableLeasePins(clock readlease.Clock) { v.leases.EnablePins(clock) }

// ReleaseReadLeases ends the leases in the background, for a volume that is no longer used while its client stays open.
func (v *Volume) ReleaseReadLeases() { v.leases.Close() }

// GetID returns the ID of the volume.
func (v *Volume) GetID() format.VolumeID { return v.opened.ID }

// TrimCaches frees all but the most used blocks, files and leases, for a client that has become idle.
func (v *Volume) TrimCaches() {
	v.Store.TrimCaches()
	v.leases.Trim()
}

// HasReadLeases reports whether read leases are enabled.
func (v *Volume) HasReadLeases() bool { return v.leases.IsEnabled() }

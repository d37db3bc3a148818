package namespace

// A device that was revoked or disabled cannot return for the files that its expired session retains, so that retention ends early.

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
)

// accessPageSize is the number of entries of the access log that one read takes.
const accessPageSize = 1024

// retainedHolds describes the retention of an expired session.
type retainedHolds struct {
	// taggedVolume is the owner's tag, XOR the volume of its last request.
	taggedVolume uint64
	// volumes are those in which the session has holds.
	volumes []uint64
}

func describeRetention(r kv.Reader, sessionID uint64) *retainedHolds {
	retention := &retainedHolds{taggedVolume: binary.BigEndian.Uint64(r.Get(encodeRetentionKey(sessionID)))}
	for volume, isFound := format.VolumeID(0), true; isFound; {
		isFound = false
		r.Scan(kv.GetPrefixEnd(GetHoldPrefix(sessionID, volume)), kv.GetPrefixEnd(encodeHoldPrefix(sessionID)), func(key, _ []byte) bool {
			volume, isFound = decodeHold(key).target.volume, true
			retention.volumes = append(retention.volumes, uint64(volume))
			return false
		})
	}
	return retention
}

// removedOwners has, by their tags, the certificate names of the devices whose roles the access log has changed through accessVersion.
type removedOwners struct {
	names         map[uint64]string
	accessVersion uint64
}

// isOwnerRemoved reads the cluster group. It reports whether the owner of retention has lost its role in all of its volumes.
func (o *removedOwners) isOwnerRemoved(r kv.Reader, retention *retainedHolds) bool {
	if o.names == nil {
		o.names = map[uint64]string{}
	}
	for _, change := range cluster.ListAccessChanges(r, o.accessVersion, accessPageSize) {
		if o.accessVersion = change.Version; change.Volume == 0 {
			change.Principals = nil // They are administrators of the cluster, whose names identify no device.
		}
		for _, name := range slices.Concat(change.Principals, change.Devices) {
			o.names[computeOwnerTag(name)] = name
		}
	}
	for _, volume := range retention.volumes {
		if name, isFound := o.names[retention.taggedVolume^volume]; isFound {
			return !slices.ContainsFunc(retention.volumes, func(volume uint64) bool { return cluster.MayHaveRole(r, name, volume) })
		}
	}
	return false
}

func (c *cleaner) releaseIfOwnerIsRemoved(ctx context.Context, sessionID uint64, retention *retainedHolds) error {
	var isRemoved bool
	checkOwner := func(r kv.Reader) error {
		isRemoved = c.removedOwners.isOwnerRemoved(r, retention)
		return nil
	}
	group := c.node.Group(format.ClusterGroup)
	if err := group.ReadLocal(checkOwner); err != nil || !isRemoved || !c.features.HasLevel(format.FeatureLevel4) {
		return err
	}
	readContext, cancel := context.WithTimeout(ctx, c.Router.ExtendTimeout(deliveryTimeout))
	defer cancel()
	if err := group.Read(readContext, checkOwner); err != nil || !isRemoved { // The device may have been added again.
		return err
	}
	return c.proposeUntilDone(ctx, &wire.NamespaceCommand{Command: &wire.NamespaceCommand_ReleaseSession{ReleaseSession: sessionID}, EndsRetention: true})
}

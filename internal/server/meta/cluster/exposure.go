package cluster

// A key is exposed once a device that holds it has lost its access. Servers then refuse new ciphertext under it until
// a renewal. A device can have 100,000 volumes, so their keys are exposed in bounded steps, which any leader resumes.

import (
	"context"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// exposureStepSize is the number of volumes that one command visits.
const exposureStepSize = 1024

// beginExposure schedules the exposure of the key of each volume in which a device or group has a role.
func beginExposure(tx kv.Writer, holder []byte) {
	tx.Set(append([]byte{prefixPendingExposure}, holder...), nil)
}

// findPendingExposure returns a nil holder if none is pending.
func findPendingExposure(reader kv.Reader) (holder []byte, lastName string) {
	scanPrefix(reader, []byte{prefixPendingExposure}, nil, func(key, value []byte) bool {
		holder, lastName = key, string(value)
		return false
	})
	return holder, lastName
}

func applyExposeKeys(tx kv.Writer) {
	for remainingCount := exposureStepSize; remainingCount > 0; remainingCount-- {
		holder, lastName := findPendingExposure(tx)
		if holder == nil {
			return
		}
		var names []string
		scanPrefix(tx, encodeRoleKey(holder, ""), []byte(lastName+"\x00"), func(name, _ []byte) bool {
			names = append(names, string(name))
			return len(names) < remainingCount
		})
		if key := append([]byte{prefixPendingExposure}, holder...); len(names) < remainingCount {
			tx.Delete(key)
		} else {
			tx.Set(key, []byte(names[len(names)-1]))
		}
		for _, name := range names {
			exposeKey(tx, findVolumeByName(tx, name))
		}
		remainingCount -= len(names)
	}
}

// exposeKey adds at most one entry to the access log for each epoch. A group's volumes are exposed each time, because
// an expansion since the last may have granted their keys to the same device.
func exposeKey(tx kv.Writer, volume *wire.Volume) {
	if len(volume.GroupKey) > 0 {
		beginExposure(tx, volume.GroupKey)
	}
	if getStoredEpoch(tx, prefixExposedEpoch, volume.Id) < volume.KeyEpoch {
		tx.Set(encodeIDKey(prefixExposedEpoch, volume.Id), binary.BigEndian.AppendUint32(nil, volume.KeyEpoch))
		appendAccessChange(tx, &wire.AccessChange{Volume: volume.Id, ExposedKeyEpoch: volume.KeyEpoch})
	}
}

// listExposureJobs returns the next step, if an exposure is pending.
func (s *service) listExposureJobs(reader kv.Reader) []snapshotJob {
	if holder, _ := findPendingExposure(reader); holder == nil {
		return nil
	}
	return []snapshotJob{func(ctx context.Context) error {
		return s.proposeMemberCommand(ctx, rpc.NoMutation, rpc.Peer{}, &wire.MemberCommand{ExposeKeys: true})
	}}
}

// finishExposures returns once no exposure is pending on this server.
func (s *service) finishExposures(ctx context.Context) error {
	for {
		var jobs []snapshotJob
		err := s.group.ReadLocal(func(reader kv.Reader) error {
			jobs = s.listExposureJobs(reader)
			return nil
		})
		if err != nil || len(jobs) == 0 {
			return err
		}
		if err := jobs[0](ctx); err != nil {
			return err
		}
	}
}

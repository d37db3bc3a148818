package cluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// describeStalledSchedules returns a problem for each volume at MaxSnapshots whose next scheduled snapshot is due
// within minIntervalSeconds. One that was refused always is.
func describeStalledSchedules(reader kv.Reader, now time.Time) (problems []string) {
	volumes := map[uint64]bool{}
	end := encodeIDKey(prefixDueSchedule, uint64(now.Unix())+minIntervalSeconds+1)
	reader.Scan([]byte{prefixDueSchedule}, end, func(_, value []byte) bool {
		volumes[wire.DecodeStored[wire.SnapshotSchedule](value).Volume] = true
		return true
	})
	for id := range volumes {
		if !isAtSnapshotLimit(reader, id) {
			continue
		}
		if volume, err := loadVolume(reader, id); err == nil {
			problems = append(problems, fmt.Sprintf("the schedules of volume %q have stopped at the limit of %d snapshots; delete snapshots or the schedules", volume.Name, MaxSnapshots))
		}
	}
	slices.Sort(problems)
	return problems
}

func isAtSnapshotLimit(reader kv.Reader, volume uint64) bool {
	return len(listKeys(reader, encodeSnapshotKey(volume, ""))) >= MaxSnapshots
}

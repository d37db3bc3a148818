package cluster

import (
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/server/kv"
)

// describeStalledSchedules returns a problem for each of s.fullVolumes whose schedules still cannot create a snapshot.
func (s *service) describeStalledSchedules(reader kv.Reader) (problems []string) {
	for key := range s.fullVolumes.Range {
		id := key.(uint64)
		volume, err := loadVolume(reader, id)
		if err != nil || !isAtSnapshotLimit(reader, id) || len(listSchedules(reader, id)) == 0 {
			s.fullVolumes.Delete(id)
			continue
		}
		problems = append(problems, fmt.Sprintf("the schedules of volume %q have stopped at the limit of %d snapshots; delete snapshots or the schedules", volume.Name, MaxSnapshots))
	}
	slices.Sort(problems)
	return problems
}

func isAtSnapshotLimit(reader kv.Reader, volume uint64) bool {
	return len(listKeys(reader, encodeSnapshotKey(volume, ""))) >= MaxSnapshots
}

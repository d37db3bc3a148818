package meta_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRestoreSkipsIncompleteFileAndFails(t *testing.T) {
	runWithLaggingShard(t, func(s *laggingShardScenario) {
		s.createInOtherShard(simcluster.VolumeName, "intact", []byte("intact"))
		id := s.createInOtherShard(simcluster.VolumeName, "temporary", []byte("first"))
		s.isolateReplica()
		require.NoError(s, s.volume.WriteAt(s.Context(), id, []byte("second"), 5))
		require.NoError(s, s.volume.Rename(s.Context(), format.RootID, "temporary", format.RootID, "file", 0))
		s.loseMajority()
		s.createSnapshot(s.volume, "old")
		s.removeFile("intact")
		s.removeFile("file")
		s.createInOtherShard(simcluster.VolumeName, "file", []byte("replacement"))

		volume, err := (*blindfs.Client)(vfs.NewClient(s.admin, simcluster.VolumeName)).Volume(s.Context(), "")
		require.NoError(s, err)
		snapshot, err := volume.OpenSnapshot(s.Context(), "old")
		require.NoError(s, err)
		require.ErrorIs(s, volume.Restore(s.Context(), snapshot, "/", "/"), errcode.DataMissing)
		s.requireFiles(s.volume, map[string][]byte{"file": []byte("replacement"), "intact": []byte("intact")})
	})
}

package meta_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// callbackReader is empty, and calls its function when it is read.
type callbackReader func()

func (callback callbackReader) Read([]byte) (int, error) {
	callback()
	return 0, io.EOF
}

// newInterruptedReader reads data. A recovery loses what is committed while its middle third is read.
func (s *recoveryScenario) newInterruptedReader(data []byte) io.Reader {
	crashSurvivor := func() {
		time.Sleep(5 * time.Second)
		s.cluster.Meta[0].Crash()
	}
	loseMajority := func() {
		time.Sleep(10 * time.Second)
		s.cluster.Meta[1].Crash()
		s.cluster.Meta[2].Crash()
		s.forceRejoin(s.cluster.Meta[1:])
	}
	third := len(data) / 3
	return io.MultiReader(bytes.NewReader(data[:third]), callbackReader(crashSurvivor),
		bytes.NewReader(data[third:2*third]), callbackReader(loseMajority), bytes.NewReader(data[2*third:]))
}

func TestPutFailsAcrossRecovery(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newRecoveryScenario(t, cluster, 0)
		s.connect()
		volume, err := (*blindfs.Client)(vfs.NewClient(s.admin, simcluster.VolumeName)).Volume(t.Context(), "")
		require.NoError(t, err)
		data := clienttest.NewRandomBytes(1, 6*content.ChunkSize)
		_, err = volume.Put(t.Context(), "file", s.newInterruptedReader(data), blindfs.PutOptions{})
		require.ErrorContains(t, err, "force-rejoin may have lost")
		_, err = volume.Put(t.Context(), "file", bytes.NewReader(data), blindfs.PutOptions{NoReplace: true})
		require.NoError(t, err)
	})
}

func TestRestoreFailsAcrossRecoveryAndResumes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	var stream bytes.Buffer
	var expectedBytes uint64
	getStoredBytes := func(s *recoveryScenario) (storedBytes uint64) {
		time.Sleep(2 * time.Minute)
		s.waitForStatus("the cluster is healthy", func(status *wire.ClusterStatus) bool {
			storedBytes = status.StoredBytes
			return status.Healthy
		})
		return storedBytes
	}
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newRecoveryScenario(t, cluster, 0)
		s.connect()
		require.NoError(t, s.admin.CreateVolume(t.Context(), otherVolumeName))
		s.volume = s.openVolume(otherVolumeName)
		for range 60 {
			_, err := s.volume.Create(t.Context(), format.RootID, s.newName("file"), namespace.NewInode{Data: make([]byte, 100_000)})
			require.NoError(t, err)
			expectedBytes += 3 * format.GetBlockCount(100_000) * format.SealedBlockSize
		}
		_, err := backup.Write(t.Context(), s.admin, backup.Source{VolumeName: otherVolumeName}, &stream)
		require.NoError(t, err)
	})
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newRecoveryScenario(t, cluster, 0)
		s.connect()
		restorer := s.admin
		_, err := backup.Restore(t.Context(), restorer, s.newInterruptedReader(stream.Bytes()))
		require.ErrorContains(t, err, "force-rejoin may have lost")
		_, err = backup.Restore(t.Context(), restorer, &stream)
		require.NoError(t, err)
		require.Equal(t, expectedBytes, getStoredBytes(s))
	})
}

package buffered

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func (f *fixture) setQuota(limitBlocks uint64) {
	meta := f.cluster.Dial("operator", nil).Meta()
	volume, err := metaclient.Call(f.Context(), meta, format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: simcluster.VolumeName})
	require.NoError(f, err)
	_, err = metaclient.Call(f.Context(), meta, format.ClusterGroup, wire.SetQuota, &wire.Quota{Volume: volume.Id, LimitBlocks: limitBlocks})
	require.NoError(f, err)
	time.Sleep(quotaLifetime)
}

func TestWriteThatExceedsQuotaFails(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewAppend([]byte("old")))
		require.NoError(f, f.file.Sync(f.Context()))
		f.setQuota(100)
		f.apply(content.NewTruncate(0))
		f.apply(content.NewAppend(f.drawBytes(60 * format.BlockSize)))
		f.requireCommitted([]byte("old"))
		require.ErrorIs(f, f.file.Apply(f.Context(), content.NewAppend(f.drawBytes(60*format.BlockSize))), errcode.NoSpace)
		f.requireCommitted([]byte("old"))
		require.False(f, f.file.HasUnreportedLoss())
	})
}

func TestOverwritesSucceedAtFullQuota(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		data := f.drawBytes(10 * format.BlockSize)
		f.apply(content.NewAppend(data))
		require.NoError(f, f.file.Sync(f.Context()))
		f.setQuota(1)
		data = f.drawBytes(len(data))
		f.apply(content.NewWrite(data, 0))
		f.requireCommitted(data)

		f.setQuota(0)
		time.Sleep(capacityLifetime / 10)
		f.apply(content.NewAppend([]byte("buffered")))
		f.requireCommitted(data)
	})
}

func TestWriteFailsIfHolesOrAnotherClientHaveUsedTheQuota(t *testing.T) {
	const limitBlocks = 100
	for name, useQuota := range map[string]func(*fixture) (offset int64){
		"hole": func(*fixture) int64 { return limitBlocks * format.BlockSize },
		"other client": func(f *fixture) int64 {
			_, err := f.other.Create(f.Context(), format.RootID, "other", namespace.NewInode{Data: f.drawBytes(60 * format.BlockSize)})
			require.NoError(f, err)
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, simcluster.Options{}, true, func(f *fixture) {
				f.apply(content.NewAppend([]byte("fetches the capacity")))
				f.setQuota(limitBlocks)
				f.apply(content.NewAppend([]byte("fetches the free quota")))
				writeErr := f.file.Apply(f.Context(), content.NewWrite(f.drawBytes(60*format.BlockSize), useQuota(f)))
				require.ErrorIs(f, errors.Join(writeErr, f.file.Sync(f.Context())), errcode.NoSpace)
				knownbug.ExpectFailure(f, "fuse6", func(t require.TestingT) { require.ErrorIs(t, writeErr, errcode.NoSpace) })
			})
		})
	}
}

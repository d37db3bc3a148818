package buffered

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRewriteInPartsKeepsItsQuota(t *testing.T) {
	const size = 30 * format.BlockSize
	for name, call := range map[string]func(*fixture, *File) error{
		"write": func(f *fixture, other *File) error {
			return other.Apply(f.Context(), content.NewAppend(f.drawBytes(size)))
		},
		"creation": func(f *fixture, _ *File) error {
			_, err := f.volume.Create(f.Context(), format.RootID, "new", namespace.NewInode{Data: f.drawBytes(size)})
			return err
		},
	} {
		// The two files use 32 blocks. With a quota of 47, the first part fits into the free quota.
		for _, quotaBlocks := range []uint64{1, 32, 47} {
			t.Run(fmt.Sprint(name, quotaBlocks), func(t *testing.T) {
				runFixture(t, simcluster.Options{}, true, func(f *fixture) {
					other := f.createOtherFile(nil)
					defer other.Close()
					oldData, newData := f.drawBytes(size), f.drawBytes(size)
					f.apply(content.NewAppend(oldData))
					require.NoError(f, f.file.Sync(f.Context()))
					f.setQuota(quotaBlocks)
					f.apply(content.NewTruncate(0))
					for part := range slices.Chunk(newData, size/3) {
						f.apply(content.NewAppend(part))
						require.ErrorIs(f, call(f, other), errcode.NoSpace)
						f.requireCommitted(oldData)
					}
					require.NoError(f, f.file.Sync(f.Context()))
					f.requireCommitted(newData)
				})
			})
		}
	}
}

func TestWriteOfRewriteFailsPastCommittedSize(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewAppend(f.drawBytes(30 * format.BlockSize)))
		require.NoError(f, f.file.Sync(f.Context()))
		f.setQuota(1)
		f.apply(content.NewTruncate(0))
		f.apply(content.NewAppend(f.drawBytes(10 * format.BlockSize)))
		require.NoError(f, f.other.Truncate(f.Context(), f.id, 15*format.BlockSize))
		f.requireRefusedAlone(f.Context(), content.NewAppend(f.drawBytes(6*format.BlockSize)))
	})
}

package buffered

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestCommitKeepsReportedTimes(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		var previous namespace.Info
		for range 2 {
			f.apply(content.NewWrite([]byte("record"), 0))
			expected, err := f.volume.Stat(f.Context(), f.id)
			require.NoError(f, err)
			require.True(f, expected.ModifyTime.After(previous.ModifyTime), "the times hide an overwrite")
			time.Sleep(time.Second)
			require.NoError(f, f.file.Sync(f.Context()))
			previous, err = f.other.Stat(f.Context(), f.id)
			require.NoError(f, err)
			require.WithinDuration(f, expected.ModifyTime, previous.ModifyTime, 0)
			require.WithinDuration(f, expected.ChangeTime, previous.ChangeTime, 0)
		}
	})
}

func TestObservedAppendKeepsItsOffset(t *testing.T) {
	getSize := func(info namespace.Info, err error) (int, error) { return int(info.Size), err }
	for name, observeSize := range map[string]func(*fixture) (int, error){
		"read":   func(f *fixture) (int, error) { return f.file.ReadAt(f.Context(), make([]byte, 100), 0) },
		"stat":   func(f *fixture) (int, error) { return getSize(f.volume.Stat(f.Context(), f.id)) },
		"lookup": func(f *fixture) (int, error) { return getSize(f.volume.Lookup(f.Context(), format.RootID, fileName)) },
		"chown": func(f *fixture) (int, error) {
			return getSize(f.volume.SetAttributes(f.Context(), nil, f.id, namespace.AttributeChange{UID: new(uint32(1))}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, simcluster.Options{}, true, func(f *fixture) {
				f.apply(content.NewAppend([]byte("local")))
				f.requireCommitted(nil)
				size, err := observeSize(f)
				require.NoError(f, err)
				require.Equal(f, len("local"), size)
				_, err = f.other.Append(f.Context(), f.id, []byte("remote"))
				require.NoError(f, err)
				require.NoError(f, f.file.Sync(f.Context()))
				f.requireCommitted([]byte("localremote"))
			})
		})
	}
}

func TestNothingIsBufferedWhileSecondFileIsOpen(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewAppend([]byte("1")))
		second := f.volume.OpenFile(f.id, true)
		require.NoError(f, second.Buffer(f.Context(), Origin{}, content.NewAppend([]byte("2"))))
		f.apply(content.NewAppend([]byte("3")))
		f.requireCommitted([]byte("123"))
		require.NoError(f, second.Close())
		f.apply(content.NewAppend([]byte("4")))
		f.requireCommitted([]byte("123"))
	})
}

func TestReadLeavesFailureOfItsCommitToWriter(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		f.apply(content.NewAppend(f.drawBytes(60 * format.BlockSize)))
		f.loseQuota()
		f.requireWindow(nil, 0, 1)
		require.ErrorIs(f, f.volume.checkComplete(f.Context(), f.id), errcode.NoSpace)
		require.ErrorIs(f, f.file.Sync(f.Context()), errcode.NoSpace)
	})
}

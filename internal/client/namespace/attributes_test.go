package namespace_test

import (
	"fmt"
	"io/fs"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestExplicitModifyTimeHoldsUntilContentsChange(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, v := t.Context(), cluster.OpenVolume("client")
		file := clienttest.CreateInode(t, v, format.RootID, "file", namespace.NewInode{Mode: 0o644}).ID
		explicit := time.Date(2400, 1, 2, 3, 4, 5, 6, time.UTC) // beyond the range of UnixNano
		for id, changeContents := range map[format.FileID]func(){
			file:          func() { require.NoError(t, v.WriteAt(ctx, file, []byte("x"), 0)) },
			format.RootID: func() { clienttest.CreateInode(t, v, format.RootID, "other", namespace.NewInode{}) },
		} {
			_, err := v.SetAttributes(ctx, id, namespace.AttributeChange{ModifyTime: &explicit, AccessTime: &explicit})
			require.NoError(t, err)
			time.Sleep(time.Second)
			info, err := v.SetAttributes(ctx, id, namespace.AttributeChange{Mode: new(fs.ModeSymlink | fs.ModeSticky | 0o700), UID: new(uint32(7))})
			require.NoError(t, err)
			require.True(t, explicit.Equal(info.ModifyTime))
			require.Equal(t, fs.ModeSticky|0o700, info.Mode&^fs.ModeDir)
			require.EqualValues(t, 7, info.UID)
			require.WithinDuration(t, time.Now(), info.ChangeTime, 500*time.Millisecond)

			time.Sleep(time.Second)
			start := time.Now()
			changeContents()
			info, err = v.Stat(ctx, id)
			require.NoError(t, err)
			require.WithinRange(t, info.ModifyTime, start, time.Now())
			require.Equal(t, info.ModifyTime, info.ChangeTime)
			require.True(t, explicit.Equal(info.AccessTime))
		}
	})
}

func TestConcurrentExtendedAttributesAreAllKept(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, v := t.Context(), cluster.OpenVolume("client")
		cluster.Net.SetFaults(simnet.Faults{MaxDelay: time.Millisecond})
		expected := map[string][]byte{}
		var writers sync.WaitGroup
		for i := range 8 {
			name := fmt.Sprint("user.", i)
			expected[name] = []byte(name)
			writers.Go(func() {
				assert.NoError(t, v.SetExtendedAttribute(ctx, format.RootID, name, []byte(name), namespace.ExtendedAttributeCreate))
			})
		}
		writers.Wait()
		require.ErrorIs(t, v.SetExtendedAttribute(ctx, format.RootID, "user.0", nil, namespace.ExtendedAttributeCreate), errcode.Exists)
		require.NoError(t, v.RemoveExtendedAttribute(ctx, format.RootID, "user.0"))
		delete(expected, "user.0")
		require.ErrorIs(t, v.RemoveExtendedAttribute(ctx, format.RootID, "user.0"), errcode.NotFound)
		require.ErrorIs(t, v.SetExtendedAttribute(ctx, format.RootID, "user.0", nil, namespace.ExtendedAttributeReplace), errcode.NotFound)

		large := make([]byte, 64<<10)
		for _, name := range []string{"user.1", "user.2", "user.3"} {
			expected[name] = large
			require.NoError(t, v.SetExtendedAttribute(ctx, format.RootID, name, large, 0))
		}
		require.ErrorIs(t, v.SetExtendedAttribute(ctx, format.RootID, "user.4", large, 0), errcode.TooLarge)
		actual, err := v.GetExtendedAttributes(ctx, format.RootID)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestRekeyKeepsTheModifyTimeOfANewFile(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, v := t.Context(), cluster.OpenVolume("client")
		v.EnableSpareFiles()
		clienttest.CreateFile(t, v, nil)
		time.Sleep(time.Second)
		file := clienttest.CreateFile(t, v, nil) // Its contents are a second older than its inode.
		before, err := v.Stat(ctx, file)
		require.NoError(t, err)

		require.NoError(t, cluster.Dial("administrator", nil).RotateKey(ctx, simcluster.VolumeName))
		_, err = v.Rekey(ctx, &namespace.RekeyProgress{})
		require.NoError(t, err)
		after, err := v.Stat(ctx, file)
		require.NoError(t, err)
		require.Greater(t, after.Generation, before.Generation)
		require.Equal(t, before.ModifyTime, after.ModifyTime)
	})
}

package readlease_test

import (
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// These are the calls that a mount makes for open(O_CREAT), fstat, write and close.
func TestCreateAndWriteTakeTwoRoundTrips(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.holder.EnableSpareFiles()
		for index := range 20 {
			duration := measureDuration(func() {
				_, err := f.holder.Stat(f.Context(), format.RootID)
				require.NoError(f, err)
				_, err = f.holder.Lookup(f.Context(), format.RootID, fmt.Sprint(index))
				require.ErrorIs(f, err, errcode.NotFound)
				created := clienttest.CreateInode(f.T, f.holder, format.RootID, fmt.Sprint(index), namespace.NewInode{})
				info, err := f.holder.Stat(f.Context(), created.ID)
				require.NoError(f, err)
				require.Equal(f, created, info)
				require.NoError(f, f.holder.WriteAt(f.Context(), created.ID, []byte("data"), 0))
			})
			if index >= 4 {
				require.Equal(f, 2*roundTrip, duration, "file %d", index)
			}
		}
	})
}

// The writer is near, so it sees the directory before the reply to its creation has reached the holder.
func TestLeaseOfCreationIsRecalled(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.createLeasedFile()
		clienttest.CreateFile(f.T, f.holder, nil) // This opens its session.
		for _, delay := range []time.Duration{roundTrip/2 + time.Millisecond, roundTrip, 2 * roundTrip} {
			var change errgroup.Group
			change.Go(func() error {
				time.Sleep(delay)
				directory, err := f.writer.Lookup(f.Context(), format.RootID, delay.String())
				if err == nil {
					_, err = f.writer.Create(f.Context(), directory.ID, "child", namespace.NewInode{})
				}
				return err
			})
			directory := clienttest.CreateInode(f.T, f.holder, format.RootID, delay.String(), namespace.NewInode{Mode: fs.ModeDir})
			require.NoError(f, change.Wait())
			_, err := f.holder.Lookup(f.Context(), directory.ID, "child")
			require.NoError(f, err)
		}
	})
}

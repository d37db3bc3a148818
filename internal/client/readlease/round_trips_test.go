package readlease_test

import (
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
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

// createLeasedDirectory returns a new directory with files called "0" to "9", which the holder has listed.
func (f *fixture) createLeasedDirectory(parent format.FileID, name string) format.FileID {
	id := clienttest.CreateInode(f.T, f.writer, parent, name, namespace.NewInode{Mode: fs.ModeDir}).ID
	for index := range 10 {
		clienttest.CreateInode(f.T, f.writer, id, fmt.Sprint(index), namespace.NewInode{})
	}
	f.acquireLeases(func() { f.listDirectory(f.holder, id) })
	return id
}

func (f *fixture) listDirectory(volume *client.Volume, id format.FileID) []namespace.Entry {
	entries, _, err := volume.ReadDirectory(f.Context(), id, nil)
	require.NoError(f, err)
	return entries
}

func TestRemovalsFromOneDirectoryWaitForOneRecall(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		directory := clienttest.CreateInode(f.T, f.writer, format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir}).ID
		subdirectory := f.createLeasedDirectory(directory, "subdirectory")
		for index := range 10 {
			clienttest.CreateInode(f.T, f.writer, directory, fmt.Sprint(index), namespace.NewInode{})
		}
		time.Sleep(4 * time.Second) // The directory is no longer contended.
		f.acquireLeases(func() { f.listDirectory(f.holder, directory) })
		require.Equal(f, roundTrip, measureDuration(func() {
			for index := range 10 {
				require.NoError(f, f.writer.Unlink(f.Context(), directory, fmt.Sprint(index)))
			}
		}))
		require.Zero(f, measureDuration(func() { f.listDirectory(f.holder, subdirectory) }))
		require.Len(f, f.listDirectory(f.holder, directory), 1)
	})
}

func TestRevocationOfSuspendedLeaseIsNoContention(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.createLeasedFile() // It keeps the holder's record.
		id := f.createLeasedFile()
		time.Sleep(10 * time.Second)
		require.Zero(f, f.overwriteFile(id))
		f.requireContents(id, "new") // This resumes the leases.
		time.Sleep(4 * roundTrip)
		f.acquireLeases(func() { f.requireContents(id, "new") })
	})
}

package mount_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestTruncateByPathBesideConditionalChange(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFixture(t)
	client, err := blindfs.Connect(f.Context(), f.cluster.ConfigPath())
	require.NoError(f, err)
	defer client.Close()
	volume, err := client.Volume(f.Context(), "")
	require.NoError(f, err)
	checkTruncateBesideOneChange(f, volume, "/traced")
	checkTruncateBesideRepeatedChanges(f, volume)
	f.rootA = startMount(t, f.cluster, "--write-back").path
	checkOpenTruncateBesideChange(f, volume)
}

func checkOpenTruncateBesideChange(f *fixture, volume *blindfs.Volume) {
	f.writeFile(f.onB("buffered"), "original")
	info, err := volume.Stat(f.Context(), "/buffered")
	require.NoError(f, err)
	file := f.openFile(f.onA("buffered"), os.O_WRONLY|os.O_TRUNC)
	renameErr := volume.RenameIfUnchanged(f.Context(), "/buffered", "/buffered.saved", blindfs.Preconditions{"/buffered": info})
	f.writeString(file, "new")
	require.NoError(f, file.Close())
	require.ErrorIs(f, renameErr, blindfs.ErrModified)
}

func checkTruncateBesideOneChange(f *fixture, volume *blindfs.Volume, namePrefix string) {
	createFile := func(name string) blindfs.Preconditions {
		f.writeFile(f.onA(name), "original")
		info, err := volume.Stat(f.Context(), name)
		require.NoError(f, err)
		return blindfs.Preconditions{name: info}
	}

	// The truncate starts at each tenth of the duration of the previous rename.
	var duration time.Duration
	renameCounts := map[bool]int{}
	for index := range 80 {
		name, isOpen := fmt.Sprint(namePrefix, index), index%2 == 0
		preconditions, result := createFile(name), make(chan error)
		time.AfterFunc(duration*time.Duration(index/2%10)/10, func() {
			if isOpen {
				result <- os.WriteFile(f.onA(name), []byte("new"), 0o644)
			} else {
				result <- os.Truncate(f.onA(name), 3)
			}
		})
		startTime := time.Now()
		renameErr := volume.RenameIfUnchanged(f.Context(), name, name+".saved", preconditions)
		duration = time.Since(startTime)
		truncateErr := <-result
		if renameErr != nil {
			require.ErrorIs(f, renameErr, blindfs.ErrModified)
			require.NoError(f, truncateErr)
			continue
		}
		renameCounts[isOpen]++
		require.Equal(f, "original", readFile(f.T, f.onB(name+".saved")), name)
		if isOpen {
			require.NoError(f, truncateErr)
			require.Equal(f, "new", readFile(f.T, f.onB(name)))
		} else {
			require.ErrorIs(f, truncateErr, fs.ErrNotExist)
		}
	}
	require.Len(f, renameCounts, 2, "a rename must succeed beside each kind of truncate")

	// A path through /proc does not depend on the name that the thread has looked up before.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	preconditions := createFile("/reopened")
	file := f.openFile(f.onA("reopened"), os.O_RDONLY)
	require.NoError(f, volume.RemoveIfUnchanged(f.Context(), "/reopened", preconditions))
	descriptorPath := fmt.Sprint("/proc/self/fd/", file.Fd())
	f.writeFile(descriptorPath, "new")
	require.Equal(f, "new", readFile(f.T, descriptorPath))
}

// checkTruncateBesideRepeatedChanges runs for 2 s, and then until a call has lost two races.
func checkTruncateBesideRepeatedChanges(f *fixture, volume *blindfs.Volume) {
	ctx, cancel := context.WithTimeout(f.Context(), 2*time.Minute)
	var replacer sync.WaitGroup
	defer replacer.Wait()
	defer cancel()
	replacer.Go(func() {
		for ctx.Err() == nil {
			if info, err := volume.Stat(ctx, "/busy"); err == nil {
				_ = volume.WriteFile(ctx, "/replacement", nil, 0o644)
				_ = volume.RenameIfUnchanged(ctx, "/replacement", "/busy", blindfs.Preconditions{"/busy": info})
			}
		}
	})
	staleCount := 0
	for startTime := time.Now(); ctx.Err() == nil && (staleCount == 0 || time.Since(startTime) < 2*time.Second); time.Sleep(20 * time.Millisecond) {
		if err := os.WriteFile(f.onA("busy"), nil, 0o644); errors.Is(err, unix.ESTALE) {
			staleCount++
		} else {
			require.NoError(f, err)
		}
	}
	knownbug.ExpectFailure(f, "trace3", func(t require.TestingT) { require.Zero(t, staleCount) })
}

package main

import (
	"context"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestFsckCoversUndeletedVolume(t *testing.T) {
	const deletion, undeletion, check = "volume delete old --yes", "volume undelete old", "fsck --checkpoint DIR/checkpoint"
	for name, test := range map[string]struct {
		before, during, after string
		isInterrupted         bool
	}{
		"undeleted during the check":   {before: deletion, during: undeletion, after: "ls old:/"},
		"undeleted before it resumes":  {before: deletion, during: "ls /", after: undeletion, isInterrupted: true},
		"deleted during its first run": {before: "ls /", during: deletion, after: undeletion, isInterrupted: true},
	} {
		t.Run(name, func(t *testing.T) {
			var listingCount atomic.Int64
			observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
				if _, isListing := request.(*wire.ListDirectoryRequest); isListing {
					listingCount.Add(1)
				}
			}
			simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
				runCommand := func(line string) {
					_, err := simulatedHost{cluster: cluster, name: "operator", directory: t.TempDir()}.runCommand(t.Context(), line)
					require.NoError(t, err, line)
				}
				time.Sleep(10 * time.Second) // The cluster reaches its feature level.
				runCommand("volume create old")
				runCommand("snapshot create kept --volume old")
				for _, name := range []string{simcluster.VolumeName, "old"} {
					volume, err := cluster.Dial(name, nil).OpenVolume(t.Context(), name)
					require.NoError(t, err)
					for parent, depth := format.RootID, 0; depth < 100; depth++ {
						directory, err := volume.Create(t.Context(), parent, "directory", namespace.NewInode{Mode: fs.ModeDir})
						require.NoError(t, err)
						parent = directory.ID
					}
				}
				runCommand(test.before)

				checker := simulatedHost{cluster: cluster, name: "checker", directory: t.TempDir()}
				cluster.Net.SetHostFaults(checker.name, simnet.Faults{MinDelay: 50 * time.Millisecond, MaxDelay: 50 * time.Millisecond})
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				result := make(chan error, 1)
				listingCount.Store(0)
				go func() {
					_, err := checker.runCommand(ctx, check)
					result <- err
				}()
				for listingCount.Load() == 0 && len(result) == 0 {
					time.Sleep(10 * time.Millisecond)
				}
				runCommand(test.during)
				time.Sleep(time.Second)
				if test.isInterrupted {
					cancel()
					require.Error(t, <-result)
				} else {
					require.ErrorIs(t, <-result, errcode.Conflict)
				}

				runCommand(test.after)
				output, err := checker.runCommand(t.Context(), check)
				require.NoError(t, err)
				require.Contains(t, output, "Checked 200 directory entries")
			})
		})
	}
}

func TestFsckNeverSkipsUndeletedVolumeSilently(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		operator, checker := simulatedHost{cluster: cluster, name: "operator", directory: t.TempDir()}, simulatedHost{cluster: cluster, name: "checker", directory: t.TempDir()}
		runCommands := func(lines ...string) {
			for _, line := range lines {
				_, err := operator.runCommand(t.Context(), line)
				require.NoError(t, err, line)
			}
		}
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		runCommands("volume create old", "mkdir old:/directory", "snapshot create kept --volume old")
		const linkDelay = 100 * time.Millisecond
		cluster.Net.SetHostFaults(checker.name, simnet.Faults{MinDelay: linkDelay, MaxDelay: linkDelay})

		for delay, hasEnded := time.Duration(0), false; !hasEnded; delay += linkDelay {
			runCommands("volume delete old --yes")
			var output string
			var notes strings.Builder
			result := make(chan error, 1)
			go func() {
				var err error
				output, err = checker.runCommandWithErrorOutput(t.Context(), "fsck", &notes)
				result <- err
			}()
			time.Sleep(delay)
			hasEnded = len(result) > 0
			runCommands("volume undelete old")
			if err := <-result; err != nil {
				require.ErrorIs(t, err, errcode.Conflict)
			} else if !strings.Contains(notes.String(), `"old" is deleted`) {
				require.Contains(t, output, "Checked 1 directory entr", "undeletion after %v", delay)
			}
		}
	})
}

package vfs_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// mutationTarget is an open file at path, and an unused name beside it.
type mutationTarget struct {
	*vfs.Volume
	ctx           context.Context
	path, newPath string
	file          *vfs.File
	info          fs.FileInfo
}

func discardResult[Result any](_ Result, err error) error { return err }

func describeDirectory(t *testing.T, volume *vfs.Volume, path string) (state []string) {
	entries, err := volume.ReadDir(t.Context(), path)
	require.NoError(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		data, err := volume.ReadFile(t.Context(), path+"/"+entry.Name())
		require.True(t, err == nil || entry.IsDir(), err)
		extended, err := volume.ExtendedAttributes(t.Context(), path+"/"+entry.Name())
		require.NoError(t, err)
		attributes := info.Sys().(*vfs.Attributes)
		state = append(state, fmt.Sprint(entry.Name(), attributes.ID, attributes.UID, info.Mode(), info.ModTime(), string(data), extended))
	}
	return state
}

// Each call is cancelled, closed or cut off after every half round trip in turn.
func TestFailedCallHasNoEffect(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const oneWayDelay = 20 * time.Millisecond
	data, modifyTime := []byte("new"), time.Unix(1, 0)
	setTimeout := func(config *client.Config) { config.Timeout = 2 * time.Second }
	type m = mutationTarget
	for name, mutate := range map[string]func(m) error{
		"Append":                  func(v m) error { return discardResult(v.file.Append(data)) },
		"WriteAt":                 func(v m) error { return discardResult(v.file.WriteAt(data, 1)) },
		"PunchHole":               func(v m) error { return v.file.PunchHole(0, 2) },
		"File.Truncate":           func(v m) error { return v.file.Truncate(1) },
		"File.Chmod":              func(v m) error { return v.file.Chmod(0o600) },
		"Truncate":                func(v m) error { return v.Truncate(v.ctx, v.path, 1) },
		"Chmod":                   func(v m) error { return v.Chmod(v.ctx, v.path, 0o600) },
		"Chown":                   func(v m) error { return v.Chown(v.ctx, v.path, 4321, 4321) },
		"Chtimes":                 func(v m) error { return v.Chtimes(v.ctx, v.path, modifyTime, modifyTime) },
		"SetExtendedAttribute":    func(v m) error { return v.SetExtendedAttribute(v.ctx, v.path, "user.new", data) },
		"RemoveExtendedAttribute": func(v m) error { return v.RemoveExtendedAttribute(v.ctx, v.path, "user.old") },
		"Create":                  func(v m) error { return discardResult(v.Create(v.ctx, v.newPath)) },
		"Create existing":         func(v m) error { return discardResult(v.Create(v.ctx, v.path)) },
		"WriteFile":               func(v m) error { return v.WriteFile(v.ctx, v.newPath, data, 0o644) },
		"WriteFile existing":      func(v m) error { return v.WriteFile(v.ctx, v.path, data, 0o644) },
		"WriteFileIfUnchanged":    func(v m) error { return v.WriteFileIfUnchanged(v.ctx, v.path, data, v.info) },
		"Put": func(v m) error {
			return discardResult(v.Put(v.ctx, v.path, strings.NewReader("new"), vfs.PutOptions{}))
		},
		"Mkdir":             func(v m) error { return v.Mkdir(v.ctx, v.newPath, 0o755) },
		"Link":              func(v m) error { return v.Link(v.ctx, v.path, v.newPath) },
		"Symlink":           func(v m) error { return v.Symlink(v.ctx, v.path, v.newPath) },
		"Remove":            func(v m) error { return v.Remove(v.ctx, v.path) },
		"RemoveAll":         func(v m) error { return v.RemoveAll(v.ctx, v.path) },
		"RemoveAllIfSame":   func(v m) error { return v.RemoveAllIfSame(v.ctx, v.path, v.info) },
		"RemoveIfUnchanged": func(v m) error { return v.RemoveIfUnchanged(v.ctx, v.path, vfs.Preconditions{v.path: v.info}) },
		"Rename":            func(v m) error { return v.Rename(v.ctx, v.path, v.newPath) },
		"RenameNoReplace":   func(v m) error { return v.RenameNoReplace(v.ctx, v.path, v.newPath) },
		"RenameIfUnchanged": func(v m) error {
			return v.RenameIfUnchanged(v.ctx, v.path, v.newPath, vfs.Preconditions{v.path: v.info})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithSimulatedVolume(t, func(t *testing.T, cluster *simcluster.Cluster, observer *vfs.Volume) {
				unknownCount := 0
				for _, fault := range []string{"cancel", "close", "isolate"} {
					for delay, isInterrupted := oneWayDelay/2, true; isInterrupted; delay += oneWayDelay {
						host := fmt.Sprint(fault, delay)
						target := mutationTarget{path: "/" + host + "/file", newPath: "/" + host + "/new"}
						require.NoError(t, observer.Mkdir(t.Context(), host, 0o755))
						require.NoError(t, observer.WriteFile(t.Context(), target.path, []byte("old"), 0o644))
						require.NoError(t, observer.SetExtendedAttribute(t.Context(), target.path, "user.old", data))
						before, caller := describeDirectory(t, observer, host), vfs.NewClient(cluster.Dial(host, setTimeout), simcluster.VolumeName)
						ctx, cancel := context.WithCancel(t.Context())
						volume, err := caller.Volume(ctx, "")
						require.NoError(t, err)
						target.Volume, target.ctx, target.info = volume, ctx, requireStat(t, volume, target.path)
						target.file, err = volume.OpenFile(ctx, target.path, os.O_RDWR, 0)
						require.NoError(t, err)

						cluster.Net.SetHostFaults(host, simnet.Faults{MinDelay: oneWayDelay, MaxDelay: oneWayDelay})
						timer := time.AfterFunc(delay, map[string]func(){"cancel": cancel, "close": func() { caller.Close() }, "isolate": func() { cluster.Net.Isolate(host) }}[fault])
						err = mutate(target)
						isInterrupted = !timer.Stop()
						cluster.Net.Heal()
						time.Sleep(time.Second)
						switch after := describeDirectory(t, observer, host); {
						case err == nil:
							require.NotEqual(t, before, after, host)
						case errors.Is(err, errcode.OutcomeUnknown):
							unknownCount++
						default:
							require.True(t, isInterrupted, "%s: %v", host, err)
							require.Equal(t, before, after, "%s: %v", host, err)
						}
						cancel()
						caller.Close()
					}
				}
				require.Positive(t, unknownCount)
			})
		})
	}
}

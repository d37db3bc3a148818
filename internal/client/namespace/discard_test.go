package namespace_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

var smallFile = namespace.NewInode{Data: []byte("contents")}

// requireOnlyNamedContents runs createFiles, and checks that exactly the files with a name in the root keep their contents.
func requireOnlyNamedContents(t *testing.T, options simcluster.Options, createFiles func(*testing.T, *simcluster.Cluster, *client.Volume)) {
	var committedFiles sync.Map
	options.Observe = func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, ok := request.(*wire.CommitRequest); ok && commit.Create {
			committedFiles.Store(format.FileID(commit.File), true)
		}
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		writer := cluster.OpenVolume("writer")
		clienttest.CreateFile(t, writer, smallFile.Data)
		createFiles(t, cluster, writer)
		time.Sleep(reclaimDelay)

		reader := cluster.OpenVolume("reader")
		entries, next, err := reader.ReadDirectory(t.Context(), format.RootID, nil)
		require.NoError(t, err)
		require.Nil(t, next)
		for _, entry := range entries {
			require.Equal(t, "contents", readShortFile(t, reader, entry.Info.ID))
			committedFiles.Delete(entry.Info.ID)
		}
		var unnamedCount int
		for id := range committedFiles.Range {
			_, err := reader.StatContent(t.Context(), id.(format.FileID))
			require.True(t, errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.NotFound), "contents without a name: error %v", err)
			unnamedCount++
		}
		require.NotZero(t, unnamedCount)
	})
}

// The deadlines fall into every step of a creation, including those after its link has applied.
func TestCanceledCreationLeavesNoUnnamedContents(t *testing.T) {
	requireOnlyNamedContents(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster, writer *client.Volume) {
		cluster.Net.SetHostFaults("writer", simnet.Faults{MinDelay: 10 * time.Millisecond, MaxDelay: 10 * time.Millisecond})
		var appliedFailureCount int
		for timeout := time.Millisecond; timeout < 120*time.Millisecond; timeout += 3 * time.Millisecond {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err := writer.Create(ctx, format.RootID, fmt.Sprint(timeout), smallFile)
			cancel()
			time.Sleep(100 * time.Millisecond)
			if _, lookupErr := writer.Lookup(t.Context(), format.RootID, fmt.Sprint(timeout)); err != nil && lookupErr == nil {
				appliedFailureCount++
			}
		}
		require.NotZero(t, appliedFailureCount)
	})
}

func TestCreationWithFailedConditionLeavesNoContents(t *testing.T) {
	requireOnlyNamedContents(t, simcluster.Options{}, func(t *testing.T, _ *simcluster.Cluster, writer *client.Volume) {
		clienttest.EnableReadLeases(writer)
		ancestry := namespace.Ancestry{}.AppendEntry(format.RootID, "renamed", format.NewFileID())
		require.ErrorIs(t, writer.ChangeWithin(t.Context(), ancestry, func(conditional *client.Volume) error {
			_, err := conditional.Create(t.Context(), format.RootID, "file", smallFile)
			return err
		}), errcode.Conflict)
	})
}

// The link waits at the leader for the read lease of an isolated client, and its call ends meanwhile.
func TestCreationWithPendingLinkLeavesNoUnnamedContents(t *testing.T) {
	requireOnlyNamedContents(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster, writer *client.Volume) {
		holder := cluster.OpenVolume("holder")
		clienttest.EnableReadLeases(holder)
		for range 10 {
			_, err := holder.Stat(t.Context(), format.RootID)
			require.NoError(t, err)
			time.Sleep(200 * time.Millisecond)
		}
		cluster.Net.Isolate("holder")
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, err := writer.Create(ctx, format.RootID, "file", smallFile)
		require.ErrorIs(t, err, errcode.OutcomeUnknown)
	})
}

// A creation starts spare files, which get an inode without a name when they expire.
func TestSpareFilesInheritNoCondition(t *testing.T) {
	var expiredCount atomic.Int32
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if change, ok := request.(*wire.ChangeNamespaceRequest); ok && change.GetCreate().GetHoldToken() != 0 {
			expiredCount.Add(1)
			assert.Empty(t, change.Conditions)
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		writer := cluster.OpenVolume("writer")
		writer.EnableSpareFiles()
		require.NoError(t, writer.ChangeIf(t.Context(), []namespace.EntryCondition{{Parent: format.RootID, Name: "new"}}, func(conditional *client.Volume) error {
			_, err := conditional.Create(t.Context(), format.RootID, "new", namespace.NewInode{})
			return err
		}))
		time.Sleep(2 * time.Minute)
		require.Positive(t, expiredCount.Load())
	})
}

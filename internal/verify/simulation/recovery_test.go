package simulation

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// recoveryTimeout bounds each step of the recovery after the last fault has ended.
const recoveryTimeout = 30 * time.Second

func getStatus(ctx context.Context, meta *metaclient.Client) (*wire.ClusterStatus, error) {
	return metaclient.Call(ctx, meta, format.ClusterGroup, wire.GetStatus, &wire.Empty{})
}

func waitUntilHealthy(t *testing.T, meta *metaclient.Client) {
	t.Helper()
	waitUntil(t, recoveryTimeout, "the cluster is healthy", func(ctx context.Context) error {
		status, err := getStatus(ctx, meta)
		if err == nil && !status.Healthy {
			err = fmt.Errorf("%q", status.Problems)
		}
		return err
	})
}

// getConsensusStatus returns nil if the server does not answer promptly.
func (s *simulation) getConsensusStatus(node *simcluster.Node) *wire.ConsensusStatus {
	ctx, cancel := context.WithTimeout(s.t.Context(), 50*time.Millisecond)
	defer cancel()
	status, _ := wire.GetConsensusStatus.Call(ctx, s.pool, node.GetAddress(), &wire.Empty{})
	return status
}

// requestDrain ignores errors: the drain is refused if too few servers would remain.
func (s *simulation) requestDrain(name string) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Second)
	defer cancel()
	_, _ = metaclient.Call(ctx, s.meta, format.ClusterGroup, wire.DrainServer, &wire.DrainServerRequest{Name: name})
}

// checkHealth waits for a healthy status while the clients still run.
func (s *simulation) checkHealth() {
	waitUntilHealthy(s.t, s.meta)
	for _, node := range s.cluster.GetNodes() {
		select {
		case err := <-node.Failed():
			s.t.Fatalf("%s has stopped: %v", node.Name, err)
		default:
		}
	}
}

// checkStoredBlocks requires that a healthy status means three copies of every block.
func (s *simulation) checkStoredBlocks() {
	s.checkHealth()
	report, err := fsck.Check(s.t.Context(), s.pool, s.meta, fsck.Options{})
	require.NoError(s.t, err)
	require.NotZero(s.t, report.BlockCount)
	require.Empty(s.t, report.Unreadable)
	require.Empty(s.t, report.UnderReplicated)
}

// checkNoOrphans deletes every file and empties the trash, after which the storage servers must free everything.
func (s *simulation) checkNoOrphans() {
	ctx := s.t.Context()
	entries, _, err := s.volume.ReadDirectory(ctx, format.RootID, nil)
	require.NoError(s.t, err)
	for _, entry := range entries {
		require.NoError(s.t, s.volume.Unlink(ctx, format.RootID, entry.Name))
	}
	waitUntil(s.t, recoveryTimeout, "the storage servers are empty", func(ctx context.Context) error {
		if err := s.volume.EmptyTrash(ctx); err != nil && !errors.Is(err, errcode.UnsupportedVersion) {
			return err
		}
		status, err := getStatus(ctx, s.meta)
		if err == nil && (!status.Healthy || status.StoredBytes+status.GarbageBytes > 0) {
			err = fmt.Errorf("%d bytes are stored and %d are garbage: %v", status.StoredBytes, status.GarbageBytes, status.Nodes)
		}
		return err
	})
}

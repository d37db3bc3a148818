package consensus

import (
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/disk"
)

// getStartError starts a server that is expected to refuse its directory.
func getStartError(s *testServer) error {
	node, err := Start(Config{
		Name: s.name, Members: s.members, FS: s.disk, Directory: testDirectory, Server: rpc.NewServer(nil), GroupCount: 1, NewStateMachine: func(uint32) StateMachine { return listMachine{s} },
	})
	if err == nil {
		_ = node.Close()
	}
	return err
}

// Pebble opens an empty database if its files are gone, and an older one if its manifest is damaged.
func TestSingleServerRefusesIncompleteDirectory(t *testing.T) {
	for _, removed := range []string{stateDirectoryName, logDirectoryName} {
		runCluster(t, clusterOptions{serverCount: 1}, func(t *testing.T, c *testCluster) {
			s := c.servers[0]
			c.commit(makeCommands(200, 1000)...)
			c.crash(s)
			require.NoError(t, s.disk.RemoveAll(path.Join(testDirectory, removed)))
			require.ErrorIs(t, getStartError(s), errcode.Corrupt, removed)
		})
	}
}

func TestDatabaseBehindLogCountsAsEmptyDisk(t *testing.T) {
	runCluster(t, clusterOptions{serverCount: 3}, func(t *testing.T, c *testCluster) {
		commands := makeCommands(200, 1000)
		c.commit(commands...)
		restartWithoutDatabase := func(servers ...*testServer) {
			c.crash(servers...)
			for _, s := range servers {
				require.NoError(t, s.disk.RemoveAll(path.Join(testDirectory, stateDirectoryName)))
			}
			c.start(servers...)
		}
		restartWithoutDatabase(c.servers[0])
		c.requireList(c.servers, commands...)
		for _, command := range commands {
			c.commit(command)
		}
		restartWithoutDatabase(c.servers...)
		c.requireNoLeader(c.servers)
		require.Contains(t, c.servers[0].getStatus().RejoinBlocker, "empty disks")
	})
}

func TestNewerMembershipFileIsRefused(t *testing.T) {
	s := &testServer{name: "n1", members: []Member{{Name: "n1"}}, disk: vfs.NewMem()}
	require.NoError(t, Initialize(s.disk, testDirectory, s.members, 0))
	require.NoError(t, disk.WriteFile(s.disk, testDirectory, membershipFileName, wire.MustMarshal(&wire.MembershipFile{FormatVersion: formatVersion + 1})))
	require.ErrorIs(t, getStartError(s), errcode.UnsupportedVersion)
}

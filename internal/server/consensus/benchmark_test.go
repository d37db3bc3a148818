package consensus

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// The benchmarks run three processes, with TLS over loopback and fdatasync. They load the eight groups
// that prefer the first server, so that one process leads them all.
const (
	benchmarkGroupCount  = 24
	benchmarkCommandSize = 128
	peerEnvironmentKey   = "CONSENSUS_BENCHMARK_PEER"
)

// overwriteMachine stores each command under its first 8 bytes.
type overwriteMachine struct{}

func (overwriteMachine) Apply(tx kv.Writer, _ Entry, commands [][]byte, _ []any) {
	for _, command := range commands {
		tx.Set(command[:8], slices.Clone(command[8:]))
	}
}

// newBenchmarkCommand draws from 100,000 keys, the low ones far more often.
func newBenchmarkCommand() []byte {
	command := make([]byte, benchmarkCommandSize)
	binary.BigEndian.PutUint64(command, 1<<56|rand.Uint64N(1+rand.Uint64N(100_000)))
	for offset := 8; offset < len(command); offset += 8 {
		binary.BigEndian.PutUint64(command[offset:], rand.Uint64())
	}
	return command
}

type processConfig struct {
	Directory string
	Members   []Member
	Index     int
}

func (config processConfig) getCredentialPaths() (authority, certificate, key string) {
	prefix := filepath.Join(config.Directory, config.Members[config.Index].Name)
	return prefix + ".authority", prefix + ".certificate", prefix + ".key"
}

func (config processConfig) getDataDirectory() string {
	return filepath.Join(config.Directory, config.Members[config.Index].Name)
}

func startProcessNode(t testing.TB, config processConfig) (node *Node, stop func()) {
	credentials, err := pki.LoadCredentials(config.getCredentialPaths())
	require.NoError(t, err)
	member, network := config.Members[config.Index], rpc.NewTLSNetwork(credentials.TLSConfig())
	directory, pool, server := config.getDataDirectory(), rpc.NewPool(network), rpc.NewServer(nil)
	node, err = Start(Config{
		Name: member.Name, Members: config.Members, FS: vfs.Default, Directory: directory, Pool: pool, Server: server,
		GroupCount: benchmarkGroupCount, NewStateMachine: func(uint32) StateMachine { return overwriteMachine{} },
	})
	require.NoError(t, err)
	listener, err := network.Listen(member.Address)
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	stop = sync.OnceFunc(func() {
		assert.NoError(t, node.Close())
		server.Close()
		pool.Close()
	})
	t.Cleanup(stop)
	return node, stop
}

// BenchmarkPeer is the body of the other two processes. It runs until its standard input ends.
func BenchmarkPeer(b *testing.B) {
	var config processConfig
	if json.Unmarshal([]byte(os.Getenv(peerEnvironmentKey)), &config) != nil {
		b.Skip("started only by the other benchmarks")
	}
	startProcessNode(b, config)
	_, err := io.Copy(io.Discard, os.Stdin)
	require.NoError(b, err)
}

// initializeMembers creates the credentials and data directories of three servers.
func initializeMembers(b *testing.B) processConfig {
	authority, err := pki.NewAuthority()
	require.NoError(b, err)
	config := processConfig{Directory: b.TempDir()}
	for index, name := range []string{"n1", "n2", "n3"} {
		credentials, err := authority.Issue(rpc.Peer{Role: rpc.RoleMeta, Name: name})
		require.NoError(b, err)
		listener, err := rpc.NewTLSNetwork(credentials.TLSConfig()).Listen("127.0.0.1:0")
		require.NoError(b, err)
		config.Index, config.Members = index, append(config.Members, Member{Name: name, Address: listener.Address()})
		require.NoError(b, listener.Close())
		require.NoError(b, credentials.Save(config.getCredentialPaths()))
	}
	for config.Index = range config.Members {
		require.NoError(b, Initialize(vfs.Default, config.getDataDirectory(), config.Members, 0))
	}
	return config
}

func startProcesses(b *testing.B) (node *Node, ledGroups []*Group) {
	config := initializeMembers(b)
	for config.Index = 2; config.Index > 0; config.Index-- {
		encoded, err := json.Marshal(config)
		require.NoError(b, err)
		process := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkPeer$", "-test.benchtime=1x")
		process.Env = append(os.Environ(), peerEnvironmentKey+"="+string(encoded))
		input, err := process.StdinPipe()
		require.NoError(b, err)
		require.NoError(b, process.Start())
		b.Cleanup(func() {
			_ = input.Close()
			assert.NoError(b, process.Wait())
		})
	}
	node, _ = startProcessNode(b, config)
	for index := 0; index < benchmarkGroupCount; index += 3 {
		g := node.Group(uint32(index))
		require.Eventually(b, func() bool { return g.isLeader() && node.GetStatus().CaughtUp }, time.Minute, 10*time.Millisecond)
		ledGroups = append(ledGroups, g)
	}
	// The log recycles its files only after its first truncations.
	runClosedLoop(b, ledGroups, 4096, 800_000)
	return node, ledGroups
}

// runClosedLoop commits commandCount commands with inflightCount at a time, and returns their latencies.
func runClosedLoop(b *testing.B, groups []*Group, inflightCount, commandCount int) []time.Duration {
	latencies := make([]time.Duration, commandCount)
	var nextIndex atomic.Int64
	var clients sync.WaitGroup
	for client := range inflightCount {
		clients.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(commandCount); index = nextIndex.Add(1) - 1 {
				start := time.Now()
				if _, err := groups[client%len(groups)].Propose(context.Background(), newBenchmarkCommand()); err != nil {
					b.Error(err)
					return
				}
				latencies[index] = time.Since(start)
			}
		})
	}
	clients.Wait()
	return latencies
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(len(latencies))/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
}

func BenchmarkCluster(b *testing.B) {
	node, groups := startProcesses(b)
	for _, inflightCount := range []int{1, 16, 128, 2048} {
		b.Run("commit/inflight="+strconv.Itoa(inflightCount), func(b *testing.B) {
			reportLatencies(b, runClosedLoop(b, groups, inflightCount, b.N))
		})
	}
	for index, role := range []string{"leader", "follower"} {
		b.Run("read/"+role, func(b *testing.B) {
			latencies := make([]time.Duration, b.N)
			for iteration := range latencies {
				start := time.Now()
				require.NoError(b, node.Group(uint32(index)).Read(b.Context(), func(kv.Reader) error { return nil }))
				latencies[iteration] = time.Since(start)
			}
			reportLatencies(b, latencies)
		})
	}
}

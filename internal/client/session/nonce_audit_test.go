package session_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

var auditSealCount = flag.Int("seals", 4000, "number of stored seals that TestStoredNoncesAreUnique audits")

// The layout of a sealed block, from docs/format.md.
const (
	nonceOffset = 4
	nonceSize   = 24
	tagSize     = 16
)

// storedSeal is a nonce followed by its tag. Replicas of one seal are equal, and two seals under one
// nonce differ in the tag.
type storedSeal [nonceSize + tagSize]byte

type fragmentID struct {
	volume, firstBlock uint64
	file, writeID      string
	blockCount         uint32
}

// nonceAudit notes which fragments reach the storage servers, committed or not, and reads them back.
type nonceAudit struct {
	mutex sync.Mutex
	// receivers has the servers that have received each fragment since the last collectSeals.
	receivers   map[fragmentID][]string
	resendCount int
	seals       []storedSeal
}

func (a *nonceAudit) configureStorage(config *storage.Config) {
	config.DeletionDelay, config.OrphanAge = 20*time.Second, 20*time.Second
	address := config.ListenAddress
	config.Network = rpc.ObserveRequests(config.Network, func(_ rpc.Peer, _ string, request rpc.Message) {
		put, isPut := request.(*wire.PutRequest)
		if !isPut {
			return
		}
		id := fragmentID{put.Range.Volume, put.Range.FirstBlock, string(put.Range.File), string(put.Range.WriteId), put.Range.BlockCount}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if slices.Contains(a.receivers[id], address) {
			a.resendCount++
		} else {
			a.receivers[id] = append(a.receivers[id], address)
		}
	})
}

// collectSeals reads each new fragment from the first server that has stored it.
func (a *nonceAudit) collectSeals(t *testing.T, cluster *simcluster.Cluster) {
	pool := rpc.NewPool(cluster.Net.NewHost("auditor", rpc.Peer{Role: rpc.RoleClient, Name: "auditor"}))
	defer pool.Close()
	a.mutex.Lock()
	receivers := a.receivers
	a.receivers = map[fragmentID][]string{}
	a.mutex.Unlock()

	var reads errgroup.Group
	reads.SetLimit(16)
	for id, addresses := range receivers {
		reads.Go(func() error {
			blocks := &wire.FragmentRange{Volume: id.volume, File: []byte(id.file), WriteId: []byte(id.writeID), FirstBlock: id.firstBlock, BlockCount: id.blockCount}
			for _, address := range addresses {
				response, err := wire.Get.Call(t.Context(), pool, address, &wire.GetRequest{Ranges: []*wire.FragmentRange{blocks}})
				if err == nil {
					a.addSeals(response.SealedBlocks)
				}
				if errcode.GetCode(err) != errcode.DataMissing {
					return err
				}
			}
			return fmt.Errorf("none of the servers %v has stored the fragment %v", addresses, blocks)
		})
	}
	require.NoError(t, reads.Wait())
}

func (a *nonceAudit) addSeals(sealedBlocks []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for block := range slices.Chunk(sealedBlocks, format.SealedBlockSize) {
		var seal storedSeal
		copy(seal[:nonceSize], block[nonceOffset:])
		copy(seal[nonceSize:], block[len(block)-tagSize:])
		a.seals = append(a.seals, seal)
	}
}

// countRepeatedNonces removes the duplicates of each seal, and counts the seals that reuse a nonce.
func (a *nonceAudit) countRepeatedNonces() (repeatCount int) {
	slices.SortFunc(a.seals, func(x, y storedSeal) int { return bytes.Compare(x[:], y[:]) })
	a.seals = slices.Compact(a.seals)
	for index := 1; index < len(a.seals); index++ {
		if bytes.Equal(a.seals[index][:nonceSize], a.seals[index-1][:nonceSize]) {
			repeatCount++
		}
	}
	return repeatCount
}

func runNonceAudit(t *testing.T, test func(*testing.T, *simcluster.Cluster, *nonceAudit)) {
	audit := &nonceAudit{receivers: map[fragmentID][]string{}}
	simcluster.Run(t, simcluster.Options{Seed: 1, ConfigureStorage: audit.configureStorage}, func(t *testing.T, cluster *simcluster.Cluster) {
		test(t, cluster, audit)
	})
}

// dialWriter returns a client that the caller closes, so that a long audit does not accumulate them.
func dialWriter(t *testing.T, cluster *simcluster.Cluster, host string) (*client.Client, *client.Volume) {
	config := cluster.NewClientConfig(host)
	config.Timeout = 5 * time.Second
	dialed, err := client.Dial(t.Context(), config)
	require.NoError(t, err)
	volume, err := dialed.OpenVolume(t.Context(), simcluster.VolumeName)
	require.NoError(t, err)
	return dialed, volume
}

// TestStoredNoncesAreUnique rewrites the same blocks of one file, and so under one key, with the same
// plaintext. In each round one client crashes in its write, one has its requests duplicated and its
// connections reset, and one is a clone of the fourth. journal/machine-faults.md has a run with
// -seals 10000000.
func TestStoredNoncesAreUnique(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runNonceAudit(t, func(t *testing.T, cluster *simcluster.Cluster, audit *nonceAudit) {
		const minRoundCount = 8
		data := clienttest.NewRandomBytes(1, min(max(*auditSealCount/32, 64), 4096)*format.BlockSize)
		file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), data)
		random := rand.New(rand.NewPCG(1, 1))
		var crashCount, cloneFailureCount atomic.Int64
		roundCount := 0
		for ; len(audit.seals) < *auditSealCount || roundCount < minRoundCount; roundCount++ {
			hosts := []string{"crashed", "retrying", "original", "clone"}
			clients, volumes := make([]*client.Client, len(hosts)), make([]*client.Volume, len(hosts))
			for index, host := range hosts {
				clients[index], volumes[index] = dialWriter(t, cluster, host)
				cluster.Net.SetHostFaults(host, simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
			}
			require.NoError(t, volumes[2].WriteAt(t.Context(), file, data[:1], 0))
			session.CloneSession(clients[3].Client, clients[2].Client)
			cluster.Net.SetHostFaults("retrying", simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond, DuplicationRate: 0.3, ResetRate: 0.01})

			var writers sync.WaitGroup
			for index, host := range hosts {
				writers.Go(func() {
					switch err := volumes[index].WriteAt(context.Background(), file, data, 1); {
					case err != nil && host == "crashed":
						crashCount.Add(1)
					case err != nil && host != "retrying":
						cloneFailureCount.Add(1)
					}
					_ = clients[index].Close()
				})
			}
			time.Sleep(time.Duration(5+random.IntN(15)) * time.Millisecond)
			cluster.Net.Crash("crashed")
			writers.Wait()
			for _, host := range hosts {
				cluster.Net.SetHostFaults(host, simnet.Faults{})
			}
			time.Sleep(time.Second) // Third copies may still be in flight.
			audit.collectSeals(t, cluster)
		}
		repeatCount := audit.countRepeatedNonces()
		t.Logf("%d distinct stored seals in %d rounds, with %d interrupted writes, %d repeated puts and %d refused clones: %d repeated nonces",
			len(audit.seals), roundCount, crashCount.Load(), audit.resendCount, cloneFailureCount.Load(), repeatCount)
		require.Zero(t, repeatCount)
		require.GreaterOrEqual(t, len(audit.seals), *auditSealCount)
		require.Positive(t, crashCount.Load(), "interrupted writes")
		require.Positive(t, audit.resendCount, "repeated puts")
		require.Positive(t, cloneFailureCount.Load(), "writes that failed because the session was cloned")
	})
}

// TestNonceAuditFindsRepeatedNonces is the audit's positive control: the random generator itself is
// rolled back between two writes.
func TestNonceAuditFindsRepeatedNonces(t *testing.T) {
	runNonceAudit(t, func(t *testing.T, cluster *simcluster.Cluster, audit *nonceAudit) {
		const blockCount = 64
		volume := cluster.OpenVolume("writer")
		file := clienttest.CreateFile(t, volume, nil)
		require.NoError(t, volume.Truncate(t.Context(), file, 4*format.FragmentBlocks*format.BlockSize))
		for window := range int64(2) {
			synctest.Wait()
			cryptotest.SetGlobalRandom(t, 1)
			require.NoError(t, volume.WriteAt(t.Context(), file, make([]byte, blockCount*format.BlockSize), window*format.FragmentBlocks*format.BlockSize))
		}
		audit.collectSeals(t, cluster)
		require.Equal(t, blockCount, audit.countRepeatedNonces())
	})
}

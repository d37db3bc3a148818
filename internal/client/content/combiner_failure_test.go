package content_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The clock is virtual, so the durations in this file count protocol steps and not machine speed.

// copyObserver counts the submissions of appends that have used up their copies for combiners.
type copyObserver struct{ exhaustedCount atomic.Int64 }

func (o *copyObserver) observeRequest(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
	if submit, ok := request.(*wire.SubmitRequest); ok && submit.CandidateId == 0 {
		o.exhaustedCount.Add(1)
	}
}

func TestLogOutlastsFailingCombiners(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const appenderCount, faultCount, record = 2000, 8, "record\n"
	type scenario struct {
		cluster *simcluster.Cluster
		// startNearAppend appends in the background from a new client, whose result does not count.
		startNearAppend func(host string, afterAppend func())
	}
	for name, injectFault := range map[string]func(s scenario, index int){
		"candidate without storage": func(s scenario, index int) {
			host := fmt.Sprint("near", index)
			for _, server := range s.cluster.Storage {
				s.cluster.Net.Partition([]string{host}, []string{server.Name})
			}
			s.startNearAppend(host, func() {})
			time.Sleep(1010 * time.Millisecond)
		},
		"crash after the first commit": func(s scenario, index int) {
			host := fmt.Sprint("near", index)
			s.startNearAppend(host, func() { s.cluster.Net.Crash(host) })
			time.Sleep(1200 * time.Millisecond)
		},
		"crash of a busy combiner": func(s scenario, index int) {
			host := fmt.Sprint("near", index)
			s.startNearAppend(host, func() {
				time.Sleep(time.Duration(index) * 50 * time.Millisecond)
				s.cluster.Net.Crash(host)
			})
			time.Sleep(1500 * time.Millisecond)
		},
		"crash before the backlog is served": func(s scenario, index int) {
			host := fmt.Sprint("near", index)
			s.startNearAppend(host, func() {
				time.Sleep(60 * time.Millisecond)
				s.cluster.Net.Crash(host)
			})
			time.Sleep(1500 * time.Millisecond)
		},
		"failover": func(s scenario, index int) {
			node := s.cluster.Meta[index%len(s.cluster.Meta)]
			node.Crash()
			time.Sleep(1500 * time.Millisecond)
			node.Start()
			time.Sleep(500 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var observer copyObserver
			simcluster.Run(t, simcluster.Options{Observe: observer.observeRequest}, func(t *testing.T, cluster *simcluster.Cluster) {
				file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), nil)
				setAppenderRoundTrip(cluster, 50*time.Millisecond)
				volumes := openAppenders(cluster, appenderCount)
				var appending sync.WaitGroup
				var isStopped atomic.Bool
				a := &appenders{records: map[int64][]byte{}}
				for index, volume := range volumes {
					appending.Go(func() {
						for time.Sleep(time.Duration(index) * time.Millisecond); !isStopped.Load(); time.Sleep(2 * time.Second) {
							start := time.Now()
							offset, err := volume.Append(t.Context(), file, []byte(record))
							assert.NoError(t, err)
							a.addRecord(offset, []byte(record), time.Since(start))
						}
					})
				}
				time.Sleep(time.Second)
				s := scenario{cluster: cluster, startNearAppend: func(host string, afterAppend func()) {
					volume := cluster.OpenVolume(host)
					go func() {
						_, _ = volume.Append(t.Context(), file, []byte(record))
						afterAppend()
					}()
				}}
				for index := range faultCount {
					injectFault(s, index)
				}
				isStopped.Store(true)
				appending.Wait()
				t.Logf("%d appends, longest %v, %d submissions without a copy left", len(a.records), a.longestWait, observer.exhaustedCount.Load())
				require.Less(t, a.longestWait, 10*time.Second)
			})
		})
	}
}

func TestClosingCombinersWasteNoCopies(t *testing.T) {
	var observer copyObserver
	simcluster.Run(t, simcluster.Options{Observe: observer.observeRequest}, func(t *testing.T, cluster *simcluster.Cluster) {
		reader := cluster.OpenVolume("reader")
		file, a := clienttest.CreateFile(t, reader, nil), &appenders{records: map[int64][]byte{}}
		start := make(chan struct{})
		for index := range 100 {
			connection, volume := openDistantVolume(t, cluster, fmt.Sprint("writer", index), newRoundTrip(20*time.Millisecond))
			a.running.Go(func() {
				defer connection.Close()
				<-start
				record := fmt.Appendf(nil, "record %d\n", index)
				offset, err := volume.Append(t.Context(), file, record)
				assert.NoError(t, err)
				a.addRecord(offset, record, 0)
			})
		}
		close(start)
		a.running.Wait()
		a.requireExactly(t, clienttest.ReadFile(t, reader, file))
		require.Zero(t, observer.exhaustedCount.Load())
	})
}

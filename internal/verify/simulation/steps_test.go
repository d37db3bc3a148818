package simulation

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/history"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const (
	victimHost  = "victim"
	victimDelay = time.Millisecond
	// maxWriterDelay is the goal for promise P4.
	maxWriterDelay     = 2 * time.Second
	stepSessionTimeout = 3 * time.Second
)

// frameLimit lets a number of the victim's frames arrive, and then stops the victim.
type frameLimit struct {
	rpc.Network
	stop func()

	mutex          sync.Mutex
	isArmed        bool
	remainingCount int
	// stopped is closed once stop has run.
	stopped chan struct{}
}

func (l *frameLimit) Dial(ctx context.Context, address string) (rpc.Conn, error) {
	conn, err := l.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &limitedConn{Conn: conn, limit: l}, nil
}

func (l *frameLimit) arm(frameCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isArmed, l.remainingCount = true, frameCount
}

// disarm reports whether the limit was reached.
func (l *frameLimit) disarm() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isArmed = false
	return l.remainingCount == 0
}

// admitFrame holds the frames past the limit until the victim has stopped.
func (l *frameLimit) admitFrame() {
	l.mutex.Lock()
	isHeld := l.isArmed && l.remainingCount == 0
	if l.isArmed && !isHeld {
		if l.remainingCount--; l.remainingCount == 0 {
			time.AfterFunc(victimDelay*3/2, func() { l.stop(); close(l.stopped) })
		}
	}
	l.mutex.Unlock()
	if isHeld {
		<-l.stopped
	}
}

type limitedConn struct {
	rpc.Conn
	limit *frameLimit
	// incomplete is the start of a frame. The preamble is not one.
	incomplete  []byte
	hasPreamble bool
}

func (c *limitedConn) Write(data []byte) (int, error) {
	c.incomplete = append(c.incomplete, data...)
	for {
		size := rpc.PreambleSize
		if c.hasPreamble {
			if size = rpc.GetFrameSize(c.incomplete); size == 0 {
				return len(data), nil
			}
			c.limit.admitFrame()
		}
		if _, err := c.Conn.Write(c.incomplete[:size]); err != nil {
			return 0, err
		}
		c.incomplete, c.hasPreamble = c.incomplete[size:], true
	}
}

// interruption is what happens to the victim.
type interruption struct {
	// resetsConnections is set for a killed process. A paused one is silent, like a lost machine.
	resetsConnections bool
	duration          time.Duration
}

// TestTruncateInterruptedAtEveryStep stops a truncating client after its first frame, then in a new
// cluster after its second, and so on until the truncate needs no more.
func TestTruncateInterruptedAtEveryStep(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	interruptions := map[string]interruption{
		"killed":                  {resetsConnections: true, duration: time.Second},
		"paused past its lease":   {duration: time.Second},
		"paused past its session": {duration: 3 * stepSessionTimeout},
	}
	for _, role := range []string{"cached", "uncached", "combiner"} {
		for name, interruption := range interruptions {
			for path, isRelayed := range map[string]bool{"direct": false, "relayed": true} {
				t.Run(role+"/"+path+"/"+name, func(t *testing.T) {
					t.Parallel()
					frameCount := 1
					for interruptTruncate(t, role, isRelayed, interruption, frameCount) {
						require.False(t, t.Failed(), "stopped after frame %d", frameCount)
						frameCount++
					}
					require.Greater(t, frameCount, 1, "no step was interrupted")
					t.Logf("%d steps", frameCount-1)
				})
			}
		}
	}
}

// interruptTruncate reports whether the victim sent frameCount frames.
func interruptTruncate(t *testing.T, role string, isRelayed bool, fault interruption, frameCount int) (isInterrupted bool) {
	const initialLength, truncatedLength, extendedLength = 3*format.BlockSize + 100, format.BlockSize + 900, 6 * format.BlockSize
	var combinedCount atomic.Int32
	options := simcluster.Options{
		StorageCount: 3, AreClientsDistant: isRelayed,
		ConfigureMeta: func(config *meta.Config) {
			config.Cluster.SessionTimeout, config.DisableRelay = stepSessionTimeout, !isRelayed
			config.MemoryBytes, config.LogSegmentBytes = 1<<20, 64<<10
		},
		ConfigureStorage: func(config *storage.Config) {
			config.SegmentSize, config.OrphanAge, config.DeletionDelay = 256<<10, time.Millisecond, time.Millisecond
		},
		Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
			if commit, ok := request.(*wire.CommitRequest); ok && commit.Edge.GetTruncatedBlockCount() > 0 {
				combinedCount.Add(int32(len(commit.Combined)))
			}
		},
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, recorder := t.Context(), history.NewRecorder(nil)
		limit := &frameLimit{stopped: make(chan struct{}), stop: func() {
			if fault.resetsConnections {
				cluster.Net.Crash(victimHost)
			} else {
				cluster.Net.Pause(victimHost)
			}
		}}
		id := createFile(t, cluster.OpenVolume("creator"), "file", nil)
		open := func(host string, delay time.Duration) *history.File {
			cluster.Net.SetHostFaults(host, simnet.Faults{MinDelay: delay, MaxDelay: delay})
			volume, err := cluster.Dial(host, func(config *client.Config) {
				if config.CacheBytes = format.BlockSize; host == victimHost {
					limit.Network, config.Network, config.CacheBytes = config.Network, limit, 1<<20
				}
			}).OpenVolume(ctx, simcluster.VolumeName)
			require.NoError(t, err)
			// Opens the session and finds the shard's leader.
			file := recorder.Open(host, "file", volume, id)
			require.NoError(t, file.WriteAt(ctx, bytes.Repeat([]byte(host[:1]), initialLength), 0))
			return file
		}
		victim := open(victimHost, victimDelay)
		blocker, appender, writer := open("blocker", 50*time.Millisecond), open("appender", 10*time.Millisecond), open("writer", 10*time.Millisecond)
		readFile := func(file *history.File) {
			require.NoError(t, getError(file.ReadAt(ctx, make([]byte, 2*extendedLength), 0)))
		}
		var writing, truncating sync.WaitGroup
		startWrite := func(write func() error) {
			writing.Go(func() {
				start := time.Now()
				assert.NoError(t, write())
				assert.LessOrEqual(t, time.Since(start), maxWriterDelay)
			})
		}
		startOtherWriters := func() {
			startWrite(func() error { return getError(appender.Append(ctx, []byte("appended record"))) })
			startWrite(func() error { return writer.WriteAt(ctx, []byte("in the new edge block"), truncatedLength-100) })
		}
		switch role {
		case "cached":
			readFile(victim)
			readFile(victim) // The second read finds no other writer.
		case "combiner":
			// Two concurrent appends make the victim the combiner. The others then queue behind a slow lease holder, whose
			// record is too large to be combined, and the victim's truncate is part of their batch.
			readFile(blocker)
			readFile(victim)
			for range 2 {
				startWrite(func() error { return getError(victim.Append(ctx, []byte("first records of the term"))) })
			}
			writing.Wait()
			startWrite(func() error { return getError(blocker.Append(ctx, make([]byte, 64<<10))) })
			time.Sleep(51 * time.Millisecond)
			startOtherWriters()
			time.Sleep(20 * time.Millisecond)
		}

		limit.arm(frameCount)
		truncated := make(chan struct{})
		truncating.Go(func() {
			defer close(truncated)
			err := victim.Truncate(ctx, truncatedLength)
			assert.True(t, err == nil || limit.disarm() && isTolerated(err), "truncate: %v", err)
		})
		select {
		case <-limit.stopped:
		case <-truncated:
		}
		if isInterrupted = limit.disarm(); isInterrupted {
			<-limit.stopped
		}
		writing.Wait()
		if role == "combiner" && !isInterrupted {
			require.GreaterOrEqual(t, combinedCount.Load(), int32(2), "the truncate was not combined with another operation")
		}
		startOtherWriters()
		writing.Wait()
		readFile(writer)
		require.NoError(t, writer.Truncate(ctx, extendedLength))
		readFile(appender)

		time.Sleep(fault.duration)
		cluster.Net.Resume(victimHost)
		truncating.Wait()
		time.Sleep(100 * time.Millisecond)
		readFile(blocker)
		if !fault.resetsConnections {
			require.NoError(t, getError(victim.Append(ctx, []byte("after the pause"))))
		}
		require.NoError(t, writer.Truncate(ctx, extendedLength+format.BlockSize))
		readFile(appender)
		require.NoError(t, history.Check(recorder.GetOperations(), history.Options{}), fmt.Sprint("stopped after frame ", frameCount))
	})
	return isInterrupted
}

package bench

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func newTestConfig(workload string, volume Volume) Config {
	return Config{
		Connect:  func(context.Context, int64) (Volume, func(), error) { return volume, func() {}, nil },
		Workload: workload, ClientCount: 8, Duration: 2 * time.Second, DataSize: 2 << 20, Seed: 1,
	}
}

// runInBubble runs a benchmark on simulated time, and returns its result and log.
func runInBubble(t *testing.T, config Config) (result *Result, log string) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		config.Log = &output
		var err error
		result, err = Run(t.Context(), config)
		require.NoError(t, err)
		log = output.String()
	})
	return result, log
}

func TestWorkloadsAcceptCorrectVolume(t *testing.T) {
	for _, workload := range ListWorkloads() {
		t.Run(workload, func(t *testing.T) {
			volume := newMemoryVolume(1)
			config := newTestConfig(workload, volume)
			if strings.HasPrefix(workload, "sequential") {
				config.Duration = 10 * time.Millisecond
			}
			result, log := runInBubble(t, config)
			require.Zero(t, result.WrongAnswers+result.Errors, log)
			require.Positive(t, result.Operations)
			require.Positive(t, result.VerifiedBytes)
			require.Empty(t, volume.files)
			require.Empty(t, volume.directories)
		})
	}
}

func TestKeepFilesLeavesTheDirectory(t *testing.T) {
	volume := newMemoryVolume(1)
	config := newTestConfig("shared-log", volume)
	config.KeepFiles = true
	_, log := runInBubble(t, config)
	require.Len(t, volume.files, 1)
	require.Contains(t, log, "the files are in /bench-")
}

func TestMixedProportionsAndRate(t *testing.T) {
	config := newTestConfig("mixed", newMemoryVolume(1))
	config.ClientCount, config.Rate, config.Warmup, config.Timeline = 50, 5000, 100*time.Millisecond, true
	result, _ := runInBubble(t, config)
	require.InEpsilon(t, 5000, result.OpsPerSecond, 0.01)
	require.Zero(t, result.Backlog)
	require.InEpsilon(t, 5000, result.Timeline[1].OpsPerSecond, 0.02)
	for name, share := range map[string]float64{"write": 0.75, "page_write": 0.10, "append": 0.12, "truncate": 0.03, "read": 0.5} {
		require.InDelta(t, share, result.ByType[name].OpsPerSecond/result.OpsPerSecond, 0.02, name)
	}
}

func TestOpenLoopCountsWaitingAndBacklog(t *testing.T) {
	config := newTestConfig("small-write", newMemoryVolume(1))
	config.ClientCount, config.Rate = 1, 2000 // The volume serves 500 per second.
	result, _ := runInBubble(t, config)
	require.EqualValues(t, 4000, result.Operations+result.Backlog)
	require.InEpsilon(t, 500, result.OpsPerSecond, 0.05)
	require.Greater(t, result.P50, 1000.0)
}

func TestOpenLoopDoesNotCountPauseAfterErrorAsLatency(t *testing.T) {
	refuseWrite := func(*memoryVolume, string, []byte, int64) error { return errcode.NoSpace }
	config := newTestConfig("small-write", &faultyVolume{memoryVolume: newMemoryVolume(1), period: 2, writeAt: refuseWrite})
	config.ClientCount, config.Rate = 1, 100
	result, _ := runInBubble(t, config)
	require.Positive(t, result.Errors)
	require.Zero(t, result.Backlog)
	require.Less(t, result.Max, 50.0)
}

// faultyVolume replaces every period-th call of the methods that have a replacement.
type faultyVolume struct {
	*memoryVolume
	period    int64
	callCount atomic.Int64

	readAt   func(v *memoryVolume, file string, buffer []byte, offset int64) (int, error)
	writeAt  func(v *memoryVolume, file string, data []byte, offset int64) error
	append   func(v *memoryVolume, file string, data []byte) (int64, error)
	truncate func(v *memoryVolume, file string, length int64) error
}

func (v *faultyVolume) isFaultDue() bool { return v.callCount.Add(1)%v.period == 0 }

func (v *faultyVolume) ReadAt(ctx context.Context, file string, buffer []byte, offset int64) (int, error) {
	if v.readAt != nil && v.isFaultDue() {
		return v.readAt(v.memoryVolume, file, buffer, offset)
	}
	return v.memoryVolume.ReadAt(ctx, file, buffer, offset)
}

func (v *faultyVolume) WriteAt(ctx context.Context, file string, data []byte, offset int64) error {
	if v.writeAt != nil && len(data) <= format.BlockSize && v.isFaultDue() {
		return v.writeAt(v.memoryVolume, file, data, offset)
	}
	return v.memoryVolume.WriteAt(ctx, file, data, offset)
}

func (v *faultyVolume) Append(ctx context.Context, file string, data []byte) (int64, error) {
	if v.append != nil && v.isFaultDue() {
		return v.append(v.memoryVolume, file, data)
	}
	return v.memoryVolume.Append(ctx, file, data)
}

func (v *faultyVolume) Truncate(ctx context.Context, file string, length int64) error {
	if v.truncate != nil && v.isFaultDue() {
		return v.truncate(v.memoryVolume, file, length)
	}
	return v.memoryVolume.Truncate(ctx, file, length)
}

func TestVerifierDetectsFaults(t *testing.T) {
	ctx := t.Context()
	flipBit := func(data []byte) []byte {
		data[len(data)/2] ^= 0x10
		return data
	}
	dropTruncate := func(v *memoryVolume, _ string, _ int64) error {
		v.enter()()
		return nil
	}
	tests := []struct {
		name, workload string
		volume         *faultyVolume
	}{
		{"corrupt read", "random-read", &faultyVolume{period: 5000, readAt: func(v *memoryVolume, file string, buffer []byte, offset int64) (int, error) {
			defer flipBit(buffer)
			return v.ReadAt(ctx, file, buffer, offset)
		}}},
		{"short read", "small-files", &faultyVolume{period: 5000, readAt: func(v *memoryVolume, file string, buffer []byte, offset int64) (int, error) {
			byteCount, err := v.ReadAt(ctx, file, buffer, offset)
			return byteCount - 1, err
		}}},
		{"missing data", "small-write", &faultyVolume{period: 20, readAt: func(*memoryVolume, string, []byte, int64) (int, error) {
			return 0, errcode.DataMissing
		}}},
		{"lost write", "small-write", &faultyVolume{period: 200, writeAt: func(*memoryVolume, string, []byte, int64) error { return nil }}},
		{"lost append", "shared-log", &faultyVolume{period: 5000, append: func(v *memoryVolume, file string, _ []byte) (int64, error) {
			return v.Append(ctx, file, nil)
		}}},
		{"repeated append", "shared-log", &faultyVolume{period: 5000, append: func(v *memoryVolume, file string, data []byte) (int64, error) {
			return v.Append(ctx, file, bytes.Repeat(data, 2))
		}}},
		{"corrupt append", "shared-log", &faultyVolume{period: 2000, append: func(v *memoryVolume, file string, data []byte) (int64, error) {
			return v.Append(ctx, file, flipBit(slices.Clone(data)))
		}}},
		{"wrong append offset", "shared-log", &faultyVolume{period: 5000, append: func(v *memoryVolume, file string, data []byte) (int64, error) {
			offset, err := v.Append(ctx, file, data)
			return offset + 1, err
		}}},
		{"lost log truncate", "mixed", &faultyVolume{period: 30, truncate: dropTruncate}},
		{"lost file truncate", "truncate", &faultyVolume{period: 1, truncate: dropTruncate}},
		{"extension is not zero", "mixed", &faultyVolume{period: 10, truncate: func(v *memoryVolume, file string, length int64) error {
			defer v.enter()()
			oldSize := int64(len(v.files[file]))
			if v.resize(file, length); length > oldSize {
				v.files[file][oldSize] = 1
			}
			return nil
		}}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			test.volume.memoryVolume = newMemoryVolume(1)
			result, _ := runInBubble(t, newTestConfig(test.workload, test.volume))
			require.Positive(t, result.WrongAnswers)
		})
	}
}

// newUnreliableVolume returns a volume on which some mutations report an unknown outcome, and half
// of those take effect.
func newUnreliableVolume(ctx context.Context, seed uint64, period int64) *faultyVolume {
	return &faultyVolume{
		memoryVolume: newMemoryVolume(seed), period: period,
		writeAt: func(v *memoryVolume, file string, data []byte, offset int64) error {
			if v.chooseBelow(2) == 0 {
				_ = v.WriteAt(ctx, file, data, offset)
			}
			return errcode.OutcomeUnknown
		},
		append: func(v *memoryVolume, file string, data []byte) (int64, error) {
			if v.chooseBelow(2) == 0 {
				_, _ = v.Append(ctx, file, data)
			}
			return 0, errcode.OutcomeUnknown
		},
		truncate: func(v *memoryVolume, file string, length int64) error {
			if v.chooseBelow(2) == 0 {
				_ = v.Truncate(ctx, file, length)
			}
			return errcode.OutcomeUnknown
		},
	}
}

func TestUnknownOutcomesAreErrors(t *testing.T) {
	for _, workload := range []string{"mixed", "shared-log", "truncate"} {
		t.Run(workload, func(t *testing.T) {
			config := newTestConfig(workload, newUnreliableVolume(t.Context(), 1, 20))
			config.ClientCount = 16
			result, log := runInBubble(t, config)
			require.Positive(t, result.Errors)
			require.Zero(t, result.WrongAnswers, log)
		})
	}
}

// runLogRace races appends and truncates on one log while checkpoints run.
func runLogRace(t *testing.T, volume Volume, random func(limit int64) int64) *sharedLog {
	log := newSharedLog("/log")
	var group sync.WaitGroup
	for range 6 {
		group.Go(func() {
			for range 700 {
				if random(15) == 0 {
					_ = log.truncate(t.Context(), volume, random(3000)-1000)
				} else {
					_ = log.append(t.Context(), volume, pattern(random(1<<62)+1), make([]byte, 50+random(450)))
				}
			}
		})
	}
	for range 20 {
		time.Sleep(70 * time.Millisecond)
		require.NoError(t, log.checkpoint(t.Context(), volume, 1))
	}
	group.Wait()
	return log
}

func TestLogCheckpointsAcceptRaces(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			volume := newUnreliableVolume(t.Context(), seed, 500)
			_, err := runLogRace(t, volume, volume.chooseBelow).verify(t.Context(), volume)
			require.NoError(t, err, "seed %d", seed)
		})
	}
}

func TestLogCheckpointDropsHistoryButKeepsChecksum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		volume := newMemoryVolume(1)
		log := runLogRace(t, volume, volume.chooseBelow)
		log.keptCount = 0
		require.NoError(t, log.checkpoint(t.Context(), volume, 1))
		require.Less(t, len(log.finished), 6*700/2)
		volume.files[log.path][10] ^= 1
		_, err := log.verify(t.Context(), volume)
		require.ErrorContains(t, err, "changed after they were verified")
	})
}

func TestLogHistoryRejectsReorderedAppends(t *testing.T) {
	// The slow append between them is concurrent with both, so each has a possible predecessor.
	operations := []logOperation{
		{isTruncate: true, started: 1, acknowledged: 2},
		{offset: 200, length: 100, pattern: 1, started: 4, acknowledged: 5},
		{offset: 100, length: 100, pattern: 2, started: 3, acknowledged: 8},
		{offset: 0, length: 100, pattern: 3, started: 6, acknowledged: 7},
	}
	content := make([]byte, 300)
	for _, record := range operations {
		record.pattern.fill(content[record.offset:record.getResultingSize()], 0)
	}
	require.ErrorContains(t, newLogHistory(operations, 0).check(content, true), "lies after one that started later")
}

func TestLargeFileWithConcurrentWriters(t *testing.T) {
	const prefill, first, second = pattern(1), pattern(2), pattern(3)
	// The first write covers [0, 200) and the second [100, 300). Each case lists the three 100-byte parts.
	for _, test := range []struct {
		name                  string
		isConcurrent, isValid bool
		parts                 [3]pattern
	}{
		{"first wins a race", true, true, [3]pattern{first, first, second}},
		{"second wins a race", true, true, [3]pattern{first, second, second}},
		{"second reverts the rest of the block", true, false, [3]pattern{prefill, second, second}},
		{"overlap keeps the old data", true, false, [3]pattern{first, prefill, second}},
		{"stale read", false, false, [3]pattern{first, first, second}},
	} {
		file := newLargeFile(prefill, 300)
		firstWrite := file.beginWrite(0, 200, first)
		if !test.isConcurrent {
			file.endWrite(firstWrite, 300, nil)
		}
		file.endWrite(file.beginWrite(100, 300, second), 300, nil)
		if test.isConcurrent {
			file.endWrite(firstWrite, 300, nil)
		}
		content := make([]byte, 300)
		for index, part := range test.parts {
			part.fill(content[index*100:][:100], int64(index*100))
		}
		_, isWrong := findMismatch(content, 0, file.beginRead(0, 300).versions)
		require.Equal(t, test.isValid, !isWrong, test.name)

		first.fill(content[100:150], 100)
		second.fill(content[150:200], 150)
		_, isWrong = findMismatch(content, 0, file.beginRead(0, 300).versions)
		require.True(t, isWrong, "%s, with a torn overlap", test.name)
	}
}

func TestLargeFileModelDoesNotGrowWithWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		volume, file := newMemoryVolume(1), newLargeFile(1, 2*format.BlockSize)
		require.NoError(t, file.create(t.Context(), volume, "/file"))
		for index := range 5000 {
			buffer := make([]byte, 1+volume.chooseBelow(format.BlockSize))
			require.NoError(t, file.write(t.Context(), volume, pattern(index+2), buffer, volume.chooseBelow(format.BlockSize)))
		}
		require.Less(t, len(file.blocks[0])+len(file.blocks[1]), 100)
		_, err := file.verify(t.Context(), volume)
		require.NoError(t, err)
	})
}

func TestPatternHasRandomAccess(t *testing.T) {
	whole := pattern(7).fill(make([]byte, 64), 0)
	require.NotContains(t, whole, byte(0))
	for start := range whole {
		for end := start; end <= len(whole); end++ {
			require.Equal(t, whole[start:end], pattern(7).fill(make([]byte, end-start), int64(start)))
		}
	}
}

// prepareRun returns a run of "small-write" whose files exist.
func prepareRun(t *testing.T, configure func(*Config)) *run {
	r := &run{Config: newTestConfig("small-write", newMemoryVolume(1)), directory: "/bench"}
	r.ClientCount = 25
	configure(&r.Config)
	synctest.Test(t, func(t *testing.T) {
		for index := range r.ClientCount {
			w, err := newWorker(t.Context(), r, index)
			require.NoError(t, err)
			r.workers = append(r.workers, w)
		}
		require.NoError(t, prepareLargeFiles(t.Context(), r))
	})
	return r
}

func TestSharedFractionSetsTheFilesWithSeveralWriters(t *testing.T) {
	for fraction, expected := range map[float64]int{0: 0, DefaultSharedFraction: 5, 0.2: 20, 1: 100} {
		r := prepareRun(t, func(config *Config) { config.SharedFraction = fraction })
		writerCount := 0
		for _, w := range r.workers {
			writerCount += len(w.files)
		}
		require.Equal(t, len(r.files)+expected*(sharedFileWriters-1), writerCount, "fraction %v", fraction)
	}
}

func TestUniformOffsetsHaveNoPopularBlock(t *testing.T) {
	for _, isUniform := range []bool{false, true} {
		w := prepareRun(t, func(config *Config) { config.UniformOffsets = isUniform }).workers[0]
		const blockCount, meanCount = minFileSize / format.BlockSize, 1000
		counts := make([]int, blockCount)
		for range blockCount * meanCount {
			counts[w.chooseBlockOffset(w.files[0])/format.BlockSize]++
		}
		require.Equal(t, isUniform, slices.Max(counts) < 1.2*meanCount)
	}
}

func TestStartTimeExtendsWarmup(t *testing.T) {
	for _, test := range []struct{ startDelay, expectedDelay time.Duration }{
		{startDelay: 5 * time.Second, expectedDelay: 5 * time.Second},
		{startDelay: -time.Hour, expectedDelay: 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			config, now := newTestConfig("small-write", newMemoryVolume(1)), time.Now()
			config.Rate, config.Warmup, config.StartTime = 100, 2*time.Second, now.Add(test.startDelay)
			result, err := Run(t.Context(), config)
			require.NoError(t, err)
			expected := now.Add(test.expectedDelay)
			require.WithinDuration(t, expected, result.StartTime, 100*time.Millisecond)
			require.False(t, result.StartTime.Before(config.StartTime))
		})
	}
}

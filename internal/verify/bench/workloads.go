package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	zipfExponent      = 1.05
	filesPerClient    = 4
	minFileCount      = 20
	sharedFileWriters = 4
	minFileSize       = 64 << 10
	mixedLogCount     = 100
	mutationsPerRead  = 2
	// scatterStride is a prime above any block count, so multiplying by it permutes the blocks.
	scatterStride = 4294967311
)

// operationType is a key of Result.ByType.
type operationType string

const (
	typeWrite     operationType = "write"
	typePageWrite operationType = "page_write"
	typeAppend    operationType = "append"
	typeTruncate  operationType = "truncate"
	typeRead      operationType = "read"
	typeCreate    operationType = "create"
)

type operation struct {
	operationType operationType
	execute       func(*worker, context.Context) (byteCount int, err error)
}

type workload struct {
	name            string
	prepare         func(context.Context, *run) error
	chooseOperation func(*worker) operation
	// primaryType is the type that a wrong answer in a large file counts under in the final verification.
	primaryType operationType
	// excludesReads leaves reads out of the rate and the top-level figures.
	excludesReads bool
}

func getWorkloads() []*workload {
	newUniform := func(name string, prepare func(context.Context, *run) error, only operation) *workload {
		return &workload{name, prepare, func(*worker) operation { return only }, only.operationType, false}
	}
	return []*workload{
		{"mixed", prepareMixed, chooseMixed, typeWrite, true},
		newUniform("small-write", prepareLargeFiles, operation{typeWrite, (*worker).writeSmall}),
		{"shared-log", prepareOneLog, chooseSharedLog, typeAppend, false},
		newUniform("truncate", prepareTruncate, operation{typeTruncate, (*worker).truncateOwnFile}),
		newUniform("random-read", prepareLargeFiles, operation{typeRead, (*worker).readRandomBlock}),
		newUniform("sequential-write", prepareSequentialWrite, operation{typeWrite, (*worker).writeNextChunk}),
		newUniform("sequential-read", prepareSequentialRead, operation{typeRead, (*worker).readNextChunk}),
		newUniform("small-files", prepareSmallFiles, operation{typeCreate, (*worker).createSmallFile}),
	}
}

// ListWorkloads returns the valid values of Config.Workload.
func ListWorkloads() (names []string) {
	for _, w := range getWorkloads() {
		names = append(names, w.name)
	}
	return names
}

func findWorkload(name string) *workload {
	for _, w := range getWorkloads() {
		if w.name == name {
			return w
		}
	}
	return nil
}

func chooseMixed(w *worker) operation {
	if w.operationCount%(mutationsPerRead+1) == 0 {
		return operation{typeRead, (*worker).readSmall}
	}
	switch percentile := w.random.IntN(100); {
	case percentile < 75:
		return operation{typeWrite, (*worker).writeSmall}
	case percentile < 85:
		return operation{typePageWrite, (*worker).writePages}
	case percentile < 97:
		return operation{typeAppend, (*worker).appendRecord}
	default:
		return operation{typeTruncate, (*worker).resizeLog}
	}
}

func chooseSharedLog(w *worker) operation {
	if w.run.rotation.claim() {
		return operation{typeTruncate, (*worker).rotateLog}
	}
	return operation{typeAppend, (*worker).appendRecord}
}

// rotationTimer selects one caller in each second of wall-clock time.
type rotationTimer struct{ lastSecond atomic.Int64 }

func (t *rotationTimer) claim() bool {
	last, now := t.lastSecond.Load(), time.Now().Unix()
	return now > last && t.lastSecond.CompareAndSwap(last, now)
}

// uniformRanks is a rand.Source of values below count.
type uniformRanks struct {
	random *rand.Rand
	count  uint64
}

func (u uniformRanks) Uint64() uint64 { return u.random.Uint64N(u.count) }

func (w *worker) newUniformRanks(count int) rand.Source { return uniformRanks{w.random, uint64(count)} }

func (w *worker) newZipf(count int) rand.Source {
	return rand.NewZipf(w.random, zipfExponent, 1, uint64(count-1))
}

// createLargeFiles makes fileCount prefilled files. Client i%ClientCount owns and creates file i.
func (r *run) createLargeFiles(ctx context.Context, fileCount int, size int64) error {
	for index := range fileCount {
		owner := r.workers[index%r.ClientCount]
		r.files = append(r.files, newLargeFile(owner.newPattern(), size))
		owner.files = append(owner.files, r.files[index])
	}
	return runParallel(ctx, fileCount, func(ctx context.Context, index int) error {
		return r.files[index].create(ctx, r.workers[index%r.ClientCount].volume, fmt.Sprintf("%s/file-%d", r.directory, index))
	})
}

func prepareLargeFiles(ctx context.Context, r *run) error {
	fileCount := max(filesPerClient*r.ClientCount, minFileCount)
	blockCount := max(r.DataSize/int64(fileCount), minFileSize) / format.BlockSize
	// The last block is partly filled, so some writes hit the edge block.
	if err := r.createLargeFiles(ctx, fileCount, blockCount*format.BlockSize-format.BlockSize/4); err != nil {
		return err
	}
	for index := range fileCount {
		if isShared := int(float64(index+1)*r.SharedFraction) > int(float64(index)*r.SharedFraction); !isShared {
			continue
		}
		for distance := 1; distance < min(sharedFileWriters, r.ClientCount); distance++ {
			w := r.workers[(index+distance)%r.ClientCount]
			w.files = append(w.files, r.files[index])
		}
	}
	for _, w := range r.workers {
		w.random.Shuffle(len(w.files), func(i, j int) { w.files[i], w.files[j] = w.files[j], w.files[i] })
		newRanks := w.newZipf
		if r.UniformOffsets {
			newRanks = w.newUniformRanks
		}
		w.fileRanks, w.allFileRanks, w.blockRanks = newRanks(len(w.files)), newRanks(fileCount), newRanks(int(blockCount))
	}
	return nil
}

func (r *run) createLogs(ctx context.Context, logCount int) error {
	for _, w := range r.workers {
		w.logRanks = w.newZipf(logCount)
	}
	r.logs = make([]*sharedLog, logCount)
	return runParallel(ctx, logCount, func(ctx context.Context, index int) error {
		r.logs[index] = newSharedLog(fmt.Sprintf("%s/log-%d", r.directory, index))
		return r.workers[index%r.ClientCount].volume.OpenForWriting(ctx, r.logs[index].path)
	})
}

func prepareOneLog(ctx context.Context, r *run) error { return r.createLogs(ctx, 1) }

func prepareMixed(ctx context.Context, r *run) error {
	if err := prepareLargeFiles(ctx, r); err != nil {
		return err
	}
	return r.createLogs(ctx, mixedLogCount)
}

// getSequentialSize returns one client's share of the data, in whole chunks.
func (r *run) getSequentialSize() int64 {
	return max(r.DataSize/int64(r.ClientCount)/chunkSize, 1) * chunkSize
}

func prepareSequentialWrite(ctx context.Context, r *run) error {
	return r.createLargeFiles(ctx, r.ClientCount, 0)
}

func prepareSequentialRead(ctx context.Context, r *run) error {
	return r.createLargeFiles(ctx, r.ClientCount, r.getSequentialSize())
}

func prepareTruncate(ctx context.Context, r *run) error {
	for _, w := range r.workers {
		w.offset = r.getSequentialSize()
	}
	return prepareSequentialRead(ctx, r)
}

func prepareSmallFiles(ctx context.Context, r *run) error {
	return runParallel(ctx, r.ClientCount, func(ctx context.Context, index int) error {
		w := r.workers[index]
		directory := fmt.Sprintf("%s/client-%d", r.directory, index)
		w.smallFiles = &smallFileSet{directory: directory, seed: w.newPattern(), failed: map[int]bool{}}
		return w.volume.Mkdir(ctx, directory)
	})
}

// chooseBlockOffset returns the start of a block drawn from blockRanks. The popular blocks are scattered,
// differently in each file, and are the same for all clients.
func (w *worker) chooseBlockOffset(file *largeFile) int64 {
	blockCount := format.GetBlockCount(file.prefillSize)
	scattered := w.blockRanks.Uint64() * (scatterStride % blockCount) % blockCount
	return int64((scattered+uint64(file.prefill>>1))%blockCount) * format.BlockSize
}

// chooseSmallRange returns 1 to 4,096 bytes at an unaligned offset within file.
func (w *worker) chooseSmallRange(file *largeFile) (buffer []byte, offset int64) {
	size := w.chooseBetween(1, format.BlockSize)
	offset = w.chooseBlockOffset(file) + int64(w.chooseBetween(1, format.BlockSize-1))
	return w.getBuffer(size), makeUnaligned(min(offset, file.prefillSize-int64(size)-1))
}

func (w *worker) chooseOwnFile() *largeFile { return w.files[w.fileRanks.Uint64()] }

func (w *worker) writeSmall(ctx context.Context) (int, error) {
	file := w.chooseOwnFile()
	buffer, offset := w.chooseSmallRange(file)
	return len(buffer), file.write(ctx, w.volume, w.newPattern(), buffer, offset)
}

func (w *worker) writePages(ctx context.Context) (int, error) {
	file := w.chooseOwnFile()
	buffer := w.getBuffer(w.chooseBetween(1, 4) * format.BlockSize)
	lastOffset := (file.prefillSize - int64(len(buffer))) / format.BlockSize * format.BlockSize
	return len(buffer), file.write(ctx, w.volume, w.newPattern(), buffer, min(w.chooseBlockOffset(file), lastOffset))
}

// readSmall reads from one of the client's files or, one time in four, from any file.
func (w *worker) readSmall(ctx context.Context) (int, error) {
	file := w.chooseOwnFile()
	if w.random.IntN(4) == 0 {
		file = w.run.files[w.allFileRanks.Uint64()]
	}
	buffer, offset := w.chooseSmallRange(file)
	return len(buffer), file.read(ctx, w.volume, buffer, offset)
}

func (w *worker) readRandomBlock(ctx context.Context) (int, error) {
	file := w.run.files[w.random.IntN(len(w.run.files))]
	offset := w.random.Int64N(file.prefillSize/format.BlockSize) * format.BlockSize
	return format.BlockSize, file.read(ctx, w.volume, w.getBuffer(format.BlockSize), offset)
}

func (w *worker) appendRecord(ctx context.Context) (int, error) {
	buffer := w.getBuffer(w.chooseBetween(50, 500))
	return len(buffer), w.run.logs[w.logRanks.Uint64()].append(ctx, w.volume, w.newPattern(), buffer)
}

// resizeLog shrinks a uniformly chosen log by up to 1 KiB, or extends it by up to 8 KiB. Larger truncations
// would leave few appends to verify.
func (w *worker) resizeLog(ctx context.Context) (int, error) {
	delta := w.chooseBetween(1, 8<<10)
	if w.random.IntN(2) == 0 {
		delta = -w.chooseBetween(1, 1<<10)
	}
	return 0, w.run.logs[w.random.IntN(len(w.run.logs))].truncate(ctx, w.volume, int64(delta))
}

func (w *worker) rotateLog(ctx context.Context) (int, error) {
	return 0, w.run.logs[0].truncate(ctx, w.volume, -int64(w.chooseBetween(1, 64<<10)))
}

// truncateOwnFile alternately removes up to 1 KiB of the remaining data and extends by up to 8 KiB.
func (w *worker) truncateOwnFile(ctx context.Context) (int, error) {
	delta := w.chooseBetween(1, 8<<10)
	if w.operationCount%2 == 1 {
		delta = -w.chooseBetween(1, 1<<10)
	}
	length := makeUnaligned(max(w.offset+int64(delta), 0))
	err := w.files[0].truncate(ctx, w.volume, length, w.offset)
	if err == nil {
		w.offset = min(w.offset, length)
	}
	return 0, err
}

// writeNextChunk starts over at offset 0 when the file has its share of the data, which bounds disk use.
func (w *worker) writeNextChunk(ctx context.Context) (int, error) {
	err := w.files[0].write(ctx, w.volume, w.newPattern(), w.getBuffer(chunkSize), w.offset)
	if err == nil {
		w.offset = (w.offset + chunkSize) % w.run.getSequentialSize()
	}
	return chunkSize, err
}

func (w *worker) readNextChunk(ctx context.Context) (int, error) {
	offset := w.offset
	w.offset = (w.offset + chunkSize) % w.run.getSequentialSize()
	return chunkSize, w.files[0].read(ctx, w.volume, w.getBuffer(chunkSize), offset)
}

func (w *worker) createSmallFile(ctx context.Context) (int, error) {
	return w.smallFiles.create(ctx, w.volume, w.getBuffer(maxSmallFileSize))
}

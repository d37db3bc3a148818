package mount

import (
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// maxBaselineCopies bounds the baselines of all files whose contents are kept beside their digest.
	maxBaselineCopies = 64 << 20 / format.BlockSize
	// maxBaselines bounds the baselines of a file. At that count the kernel has to drop the file's pages.
	maxBaselines = 8 << 30 / format.BlockSize
)

type (
	blockContents [format.BlockSize]byte
	blockDigest   [sha256.Size224]byte
)

func (c *blockContents) getDigest() blockDigest { return sha256.Sum224(c[:]) }

// baseline describes a block of the page cache as of its last read or writeback.
type baseline struct {
	digest blockDigest
	// generation is a plaintext generation from before the read, or 0 if no store may be committed.
	generation uint64
	// intactSize is the offset within the block from which the kernel may have replaced bytes with zeros, as
	// it does past its size of the file.
	intactSize uint16
	// cutOffset, unless 0, is the offset from which a zero can be either the kernel's or a store.
	cutOffset uint16
}

// lowerCutOffset returns the cutOffset of the block at index, if the kernel can also have zeroed it past size.
func lowerCutOffset(cutOffset uint16, index, size uint64) uint16 {
	if offset := uint16(size % format.BlockSize); size/format.BlockSize == index && offset > 0 && (cutOffset == 0 || offset < cutOffset) {
		return offset
	}
	return cutOffset
}

type baselineKey struct {
	pages *mappedPages
	index uint64
}

// mappedPages holds a baseline for every block of a file that can be in the page cache. The kernel does not
// report evictions, so it also holds some for blocks that no longer are.
type mappedPages struct {
	copies *lru.Cache[baselineKey, *blockContents]
	// failure is the last one of a deferred writeback.
	failure atomic.Pointer[storeFailure]
	// mappingTable.mutex guards the changes of these. handles tells for each whether it was open at a poisoning.
	handles    map[*openHandle]bool
	isPoisoned atomic.Bool
	// releaseFences, unless nil, must be called when the poisoning ends.
	releaseFences func()
	wasRead       bool
	// hasLoadOnlyPages is set once a baseline has had the generation 0.
	hasLoadOnlyPages atomic.Bool

	mutex     sync.Mutex
	baselines map[uint64]baseline
	// expiring holds the older baselines while the kernel drops their pages, and is nil otherwise.
	expiring map[uint64]baseline
}

// getBaseline returns nil contents if only the digest has been kept.
func (p *mappedPages) getBaseline(index uint64) (found baseline, contents *blockContents, ok bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if found, ok = p.baselines[index]; !ok {
		found, ok = p.expiring[index]
	}
	contents, _ = p.copies.Get(baselineKey{p, index})
	return found, contents, ok
}

// setBaseline keeps contents, which must not change afterwards.
func (p *mappedPages) setBaseline(index uint64, contents *blockContents, next baseline) {
	next.digest = contents.getDigest()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.baselines[index] = next
	p.copies.Add(baselineKey{p, index}, contents)
}

// pageSource describes a read into the page cache.
type pageSource struct {
	generation, kernelSize uint64
	// isSizeStale is set if the data past kernelSize can be another client's. The kernel would drop stores into it.
	isSizeStale bool
}

// recordRead precedes the reply to a read of requestSize bytes into the page cache. The kernel fills what data
// lacks with zeros, and a writeback zeroes what it has past source.kernelSize.
func (p *mappedPages) recordRead(offset uint64, requestSize int, data []byte, source pageSource) {
	for start := 0; start < requestSize; start += format.BlockSize {
		contents := new(blockContents)
		copy(contents[:], data[min(start, len(data)):])
		index := (offset + uint64(start)) / format.BlockSize
		next := baseline{intactSize: format.BlockSize, cutOffset: lowerCutOffset(0, index, source.kernelSize)}
		if !source.isSizeStale || index < source.kernelSize/format.BlockSize {
			next.generation = source.generation
		}
		if next.generation == 0 {
			p.hasLoadOnlyPages.Store(true)
		}
		p.setBaseline(index, contents, next)
	}
}

// limitBaselines discards the baselines if there are more than maxCount. dropPages makes the kernel write back and
// drop the file's pages. It runs in the background, because it waits for the reads in progress.
func (p *mappedPages) limitBaselines(maxCount int, dropPages func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.baselines) <= maxCount || p.expiring != nil {
		return
	}
	p.expiring, p.baselines = p.baselines, map[uint64]baseline{}
	go func() {
		dropPages()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.expiring = nil
	}()
}

// mappingTable holds the mappedPages of the files that are open with O_RDWR, as a writable shared mapping needs
// until it ends. Pages that were read earlier need no baseline, because the first such open empties the page cache.
type mappingTable struct {
	copies *lru.Cache[baselineKey, *blockContents]

	mutex sync.Mutex
	files map[format.FileID]*mappedPages
	// readFileCount counts the files with wasRead. updateNotice is called when it leaves or reaches 0.
	readFileCount int
	updateNotice  func(isSet bool)
}

func newMappingTable() *mappingTable {
	copies, _ := lru.New[baselineKey, *blockContents](maxBaselineCopies)
	return &mappingTable{copies: copies, files: map[format.FileID]*mappedPages{}}
}

// findPages returns nil if the file cannot have a writable shared mapping.
func (t *mappingTable) findPages(id format.FileID) *mappedPages {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.files[id]
}

// listFiles returns the files for which findPages has a result.
func (t *mappingTable) listFiles() []format.FileID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.files))
}

// recordPageRead precedes the reply to a READ into the page cache.
func (t *mappingTable) recordPageRead(id format.FileID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if pages := t.files[id]; pages != nil && !pages.wasRead {
		pages.wasRead = true
		if t.readFileCount++; t.readFileCount == 1 {
			t.updateNotice(true)
		}
	}
}

// addHandle precedes the reply to an open with O_RDWR. If isFirst is set, the cached pages have no baselines.
func (t *mappingTable) addHandle(opened *openHandle) (isFirst bool) {
	id := opened.fileID
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isFirst = t.files[id] == nil; isFirst {
		t.files[id] = &mappedPages{copies: t.copies, handles: map[*openHandle]bool{}, baselines: map[uint64]baseline{}}
	}
	t.files[id].handles[opened] = false
	return isFirst
}

// errPoisoned refuses a writable page or a writeback.
var errPoisoned = errors.New("earlier stores into a mapping of the file were lost; unmap it and close each descriptor that had O_RDWR then")

// poisonFile refuses all stores until the current handles are released, because their programs can depend on lost ones.
// It reports false if there is no handle. releaseFences may be nil.
func (t *mappingTable) poisonFile(id format.FileID, releaseFences func()) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pages := t.files[id]
	if pages == nil {
		return false
	}
	for opened := range pages.handles {
		pages.handles[opened] = true
	}
	if pages.isPoisoned.Store(true); releaseFences != nil {
		pages.releaseFences = releaseFences
	}
	return true
}

// removeHandle reverses addHandle.
func (t *mappingTable) removeHandle(opened *openHandle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pages := t.files[opened.fileID]
	delete(pages.handles, opened)
	if pages.isPoisoned.Load() && !slices.Contains(slices.Collect(maps.Values(pages.handles)), true) {
		if pages.isPoisoned.Store(false); pages.releaseFences != nil {
			go pages.releaseFences()
		}
		pages.releaseFences = nil
	}
	if len(pages.handles) > 0 {
		return
	}
	delete(t.files, opened.fileID)
	if pages.wasRead {
		if t.readFileCount--; t.readFileCount == 0 {
			t.updateNotice(false)
		}
	}
	pages.mutex.Lock()
	defer pages.mutex.Unlock()
	for index := range pages.baselines {
		t.copies.Remove(baselineKey{pages, index})
	}
}

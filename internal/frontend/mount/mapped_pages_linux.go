package mount

import (
	"crypto/sha256"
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
	// handleCount and wasRead are guarded by mappingTable.mutex.
	handleCount int
	wasRead     bool

	mutex     sync.Mutex
	baselines map[uint64]baseline
	// expiring holds the older baselines while the kernel drops their pages, and is nil otherwise.
	expiring map[uint64]baseline
	// ownership is nil while no page is cached or requested.
	ownership       *ownership
	cancelOwnership func()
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
func (p *mappedPages) setBaseline(index uint64, contents *blockContents, intactSize int, cutOffset uint16) {
	digest := contents.getDigest()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.baselines[index] = baseline{digest, uint16(intactSize), cutOffset}
	p.copies.Add(baselineKey{p, index}, contents)
}

// recordRead precedes the reply to a read of requestSize bytes into the page cache. The kernel fills what data
// lacks with zeros, and a writeback zeroes what it has past kernelSize.
func (p *mappedPages) recordRead(offset uint64, requestSize int, data []byte, kernelSize uint64) {
	for start := 0; start < requestSize; start += format.BlockSize {
		contents := new(blockContents)
		copy(contents[:], data[min(start, len(data)):])
		index := (offset + uint64(start)) / format.BlockSize
		p.setBaseline(index, contents, format.BlockSize, lowerCutOffset(0, index, kernelSize))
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
// until it ends. Pages that were read earlier need no baseline, because each open empties the page cache.
type mappingTable struct {
	copies *lru.Cache[baselineKey, *blockContents]
	// waitingReadCount counts the READs in acquirePages.
	waitingReadCount atomic.Int32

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

// addHandle precedes the reply to an open with O_RDWR.
func (t *mappingTable) addHandle(id format.FileID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files[id] == nil {
		t.files[id] = &mappedPages{copies: t.copies, baselines: map[uint64]baseline{}}
	}
	t.files[id].handleCount++
}

// removeHandle reverses addHandle.
func (t *mappingTable) removeHandle(id format.FileID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pages := t.files[id]
	if pages.handleCount--; pages.handleCount > 0 {
		return
	}
	delete(t.files, id)
	if pages.wasRead {
		if t.readFileCount--; t.readFileCount == 0 {
			t.updateNotice(false)
		}
	}
	pages.mutex.Lock()
	defer pages.mutex.Unlock()
	if pages.ownership != nil {
		pages.cancelOwnership()
	}
	for index := range pages.baselines {
		t.copies.Remove(baselineKey{pages, index})
	}
}

package main

// These workloads model programs that keep their state in files. Each job has its own files, on one of the mounts.

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
)

const (
	applicationJobCount = 16
	documentJobCount    = 32
)

// drawSize returns minSize times a factor from 1 to 2^doublingCount, of which each doubling is equally likely.
func drawSize(minSize, doublingCount int) int {
	size := minSize << rand.IntN(doublingCount)
	return size + rand.IntN(size)
}

// writeAt also applies the write, which must leave no gap, to the expected contents.
func (f *jobFile) writeAt(data []byte, offset int) error {
	f.expected = append(f.expected, data[copy(f.expected[offset:], data):]...)
	_, err := f.WriteAt(data, int64(offset))
	return err
}

func (f *jobFile) shrink(size int) error {
	f.expected = f.expected[:size]
	return f.Truncate(int64(size))
}

// measureMailboxes changes files in the mbox format: 50% of the operations overwrite the flags of a message, 35% deliver
// one, and 15% expunge a recent one, which moves the later ones. Each ends with fsync.
func (r *runner) measureMailboxes() error {
	return r.withJobFiles(applicationJobCount, r.mailboxMiB*mebibyte, func(files []jobFile) error {
		_, err := r.measureRate("Mailboxes", "operations/s", len(files), func(jobIndex, _ int) (err error) {
			mailbox := &files[jobIndex]
			switch size, choice := len(mailbox.expected), rand.IntN(100); {
			case choice < 50:
				flags := newRandomBytes(drawSize(8, 4))
				err = mailbox.writeAt(flags, rand.IntN(size-len(flags)))
			case choice < 85 || size < mebibyte/2:
				err = mailbox.writeAt(newRandomBytes(drawSize(1024, 6)), size)
			default:
				later, removedSize := make([]byte, drawSize(1024, 6)), drawSize(1024, 6)
				if _, err = mailbox.ReadAt(later, int64(size-len(later))); err == nil {
					r.checkResult(string(later) == string(mailbox.expected[size-len(later):]))
					err = errors.Join(mailbox.writeAt(later, size-len(later)-removedSize), mailbox.shrink(size-removedSize))
				}
			}
			return errors.Join(err, mailbox.Sync())
		})
		return err
	})
}

// database has a file of pages, and a log of the pages that have changed since the last checkpoint.
type database struct {
	pages, log *jobFile
	// loggedPages has the newest contents by offset.
	loggedPages map[int][]byte
}

// commitTransaction logs 1 to 4 pages, each after a header of 24 bytes as in SQLite. Low pages change most often.
func (d *database) commitTransaction() error {
	const headerSize = 24
	var frames []byte
	for range 1 + rand.IntN(4) {
		frame := newRandomBytes(headerSize + blockSize)
		pageIndex := rand.IntN(1 + rand.IntN(1+rand.IntN(len(d.pages.expected)/blockSize)))
		d.loggedPages[pageIndex*blockSize], frames = frame[headerSize:], append(frames, frame...)
	}
	return errors.Join(d.log.writeAt(frames, len(d.log.expected)), syncData(d.log.File))
}

func (d *database) writeCheckpoint() error {
	for offset, page := range d.loggedPages {
		if err := d.pages.writeAt(page, offset); err != nil {
			return err
		}
	}
	clear(d.loggedPages)
	return errors.Join(d.pages.Sync(), d.log.shrink(0), d.log.Sync())
}

// compactPages moves the last 16 pages into others and truncates them, or adds 16 to a small file.
func (d *database) compactPages() error {
	const movedSize = 16 * blockSize
	size := len(d.pages.expected)
	if size < mebibyte {
		return errors.Join(d.pages.writeAt(newRandomBytes(movedSize), size), d.pages.Sync())
	}
	moved := make([]byte, movedSize)
	if _, err := d.pages.ReadAt(moved, int64(size-movedSize)); err != nil {
		return err
	}
	return errors.Join(d.pages.writeAt(moved, rand.IntN(size/movedSize-1)*movedSize), d.pages.shrink(size-movedSize), d.pages.Sync())
}

// measureLoggedDatabases commits transactions. A checkpoint follows 1 in 32, and a compaction 1 in 4 of those.
func (r *runner) measureLoggedDatabases() error {
	return r.withJobFiles(2*applicationJobCount, r.fileMiB*mebibyte, func(files []jobFile) error {
		databases := make([]database, applicationJobCount)
		err := runJobs(len(databases), func(jobIndex int) error {
			databases[jobIndex] = database{&files[jobIndex], &files[applicationJobCount+jobIndex], map[int][]byte{}}
			return databases[jobIndex].log.shrink(0)
		})
		if err != nil {
			return err
		}
		_, err = r.measureRate("Databases", "transactions/s", len(databases), func(jobIndex, _ int) error {
			d := &databases[jobIndex]
			if err := d.commitTransaction(); err != nil || rand.IntN(32) > 0 {
				return err
			}
			if err := d.writeCheckpoint(); err != nil || rand.IntN(4) > 0 {
				return err
			}
			return d.compactPages()
		})
		return err
	})
}

// saveDocument replaces the file at path, under a lock file.
func saveDocument(path string, contents []byte) error {
	lockFile, err := os.OpenFile(path+".lock", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(lockFile, os.Getpid())
	if err = errors.Join(err, lockFile.Close(), writeDurably(path+".new", contents)); err == nil {
		err = os.Rename(path+".new", path)
	}
	return errors.Join(err, os.Remove(lockFile.Name()))
}

// measureDocuments saves documents of 2 to 256 KiB, in one directory per job.
func (r *runner) measureDocuments() error {
	documents := make([][][]byte, documentJobCount)
	getName := func(jobIndex, documentIndex int) string { return fmt.Sprint(jobIndex, "/", documentIndex) }
	forEachDocument := func(visit func(name string, contents *[]byte) error) error {
		return runJobs(documentJobCount, func(jobIndex int) (err error) {
			for index := 0; index < r.documentCount && err == nil; index++ {
				err = visit(getName(jobIndex, index), &documents[jobIndex][index])
			}
			return err
		})
	}
	for jobIndex := range documents {
		documents[jobIndex] = make([][]byte, r.documentCount)
		if err := os.Mkdir(filepath.Dir(r.getReferencePath(getName(jobIndex, 0))), 0o755); err != nil {
			return err
		}
	}
	err := forEachDocument(func(name string, contents *[]byte) error {
		*contents = newRandomBytes(drawSize(2048, 7))
		return writeDurably(r.getReferencePath(name), *contents)
	})
	if err != nil {
		return err
	}
	_, err = r.measureRate("Documents", "saves/s", documentJobCount, func(jobIndex, _ int) error {
		index := rand.IntN(1 + rand.IntN(r.documentCount))
		documents[jobIndex][index] = newRandomBytes(drawSize(2048, 7))
		return saveDocument(r.getJobPath(jobIndex, getName(jobIndex, index)), documents[jobIndex][index])
	})
	if err != nil {
		return err
	}
	return forEachDocument(func(name string, contents *[]byte) error { return r.verifyFile(name, *contents) })
}

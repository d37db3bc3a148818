package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	mebibyte         = 1 << 20
	blockSize        = 4096
	parallelJobCount = 64
)

// jobFile is a file that is open on the mount of its job.
type jobFile struct {
	*os.File
	name     string
	expected []byte
}

// withJobFiles calls measure with a new file for each job, and then verifies their expected contents.
func (r *runner) withJobFiles(jobCount, size int, measure func([]jobFile) error) error {
	files := make([]jobFile, jobCount)
	err := runJobs(jobCount, func(jobIndex int) (err error) {
		file := &files[jobIndex]
		// The kernel creates one file at a time in each directory.
		file.name, file.expected = fmt.Sprint(jobIndex/8, "/", jobIndex), newRandomBytes(size)
		if err = os.MkdirAll(filepath.Dir(r.getReferencePath(file.name)), 0o755); err != nil {
			return err
		}
		if err = writeDurably(r.getReferencePath(file.name), file.expected); err == nil {
			file.File, err = os.OpenFile(r.getJobPath(jobIndex, file.name), os.O_RDWR, 0)
		}
		return err
	})
	if err == nil {
		err = measure(files)
	}
	return errors.Join(err, runJobs(jobCount, func(jobIndex int) error {
		file := files[jobIndex]
		return errors.Join(file.Close(), r.verifyFile(file.name, file.expected), os.Truncate(r.getReferencePath(file.name), 0))
	}))
}

// syncData repeats an fdatasync that a signal of the Go runtime has interrupted.
func syncData(file *os.File) error {
	for {
		if err := unix.Fdatasync(int(file.Fd())); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// measureSmallWrites writes 1,000 bytes at odd random offsets, each followed by fdatasync.
func (r *runner) measureSmallWrites(name string, jobCount int) error {
	return r.withJobFiles(jobCount, r.fileMiB*mebibyte, func(files []jobFile) error {
		latencies, err := r.measureRate(name, "writes/s", jobCount, func(jobIndex, _ int) error {
			file, data := files[jobIndex], newRandomBytes(1000)
			offset := rand.IntN(len(file.expected)-len(data)) | 1
			copy(file.expected[offset:], data)
			_, err := file.WriteAt(data, int64(offset))
			return errors.Join(err, syncData(file.File))
		})
		if err == nil && jobCount > 1 {
			r.recordDuration(name+" p99", latencies[len(latencies)*99/100])
		}
		return err
	})
}

// measureRandomReads reads blocks in random order, each at most once.
func (r *runner) measureRandomReads() error {
	return r.withJobFiles(parallelJobCount, r.fileMiB*mebibyte, func(files []jobFile) error {
		for _, file := range files {
			if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM); err != nil {
				return err
			}
		}
		order := rand.Perm(r.fileMiB * mebibyte / blockSize)
		_, err := r.measureRate("W3", "reads/s", len(files), func(jobIndex, sequence int) error {
			if sequence == len(order) {
				return io.EOF
			}
			file, offset, actual := files[jobIndex], order[sequence]*blockSize, make([]byte, blockSize)
			_, err := file.ReadAt(actual, int64(offset))
			r.checkResult(bytes.HasPrefix(file.expected[offset:], actual))
			return err
		})
		return err
	})
}

// measureLargeFile writes a file on one mount, and reads it on another.
func (r *runner) measureLargeFile() error {
	// As with malloc, the buffers are not aligned to pages.
	const misalignment = 16
	expected, actual := newRandomBytes(r.largeFileMiB*mebibyte + misalignment)[misalignment:], make([]byte, mebibyte+misalignment)[misalignment:]
	start := time.Now()
	if err := writeDurably(r.getJobPath(0, "W4"), expected); err != nil {
		return err
	}
	r.recordValue("W4 write", "MiB/s", float64(r.largeFileMiB)/time.Since(start).Seconds())

	start = time.Now()
	file, err := os.Open(r.getReferencePath("W4"))
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(expected, mebibyte) {
		if _, err = io.ReadFull(file, actual); err != nil {
			break
		}
		r.checkResult(bytes.Equal(actual, chunk))
	}
	r.recordValue("W4 read", "MiB/s", float64(r.largeFileMiB)/time.Since(start).Seconds())
	return errors.Join(err, file.Close(), os.Remove(file.Name()))
}

// measureSharedAppends appends records to one file, each followed by fdatasync. Every record must then appear once.
func (r *runner) measureSharedAppends() error {
	const jobCount, recordSize = 32, 200
	if err := writeDurably(r.getReferencePath("W5"), nil); err != nil {
		return err
	}
	files, records := make([]*os.File, jobCount), make([][][]byte, jobCount)
	err := runJobs(jobCount, func(jobIndex int) (err error) {
		files[jobIndex], err = os.OpenFile(r.getJobPath(jobIndex, "W5"), os.O_WRONLY|os.O_APPEND, 0)
		return err
	})
	if err == nil {
		_, err = r.measureRate("W5", "appends/s", jobCount, func(jobIndex, _ int) error {
			record := newRandomBytes(recordSize)
			records[jobIndex] = append(records[jobIndex], record)
			_, err := files[jobIndex].Write(record)
			return errors.Join(err, syncData(files[jobIndex]))
		})
	}
	if err = errors.Join(err, runJobs(jobCount, func(jobIndex int) error { return files[jobIndex].Close() })); err != nil {
		return err
	}
	contents, err := os.ReadFile(r.getReferencePath("W5"))
	counts, acknowledged := map[string]int{}, slices.Concat(records...)
	for record := range slices.Chunk(contents, recordSize) {
		counts[string(record)]++
	}
	for _, record := range acknowledged {
		r.checkResult(counts[string(record)] == 1)
	}
	r.checkResult(len(contents) <= len(acknowledged)*recordSize)
	return err
}

// measureTruncates truncates to an unaligned length, extends by 8 KiB and calls fsync.
func (r *runner) measureTruncates() error {
	const extension = 8192
	return r.withJobFiles(1, mebibyte, func(files []jobFile) error {
		file := &files[0]
		_, err := r.measureRate("W6", "operations/s", 1, func(_, _ int) error {
			length := (mebibyte - extension + rand.IntN(blockSize)) | 1
			file.expected = append(file.expected[:length], make([]byte, extension)...)
			return errors.Join(file.Truncate(int64(length)), file.Truncate(int64(length+extension)), file.Sync())
		})
		return err
	})
}

// measureCreations creates files of 8 KiB, in one directory per job.
func (r *runner) measureCreations() error {
	const jobCount = 16
	contents := make([][][]byte, jobCount)
	getName := func(jobIndex, sequence int) string { return fmt.Sprintf("W7-%d/%d", jobIndex, sequence) }
	err := runJobs(jobCount, func(jobIndex int) error { return os.Mkdir(r.getJobPath(jobIndex, fmt.Sprint("W7-", jobIndex)), 0o755) })
	if err != nil {
		return err
	}
	_, err = r.measureRate("W7", "files/s", jobCount, func(jobIndex, sequence int) error {
		contents[jobIndex] = append(contents[jobIndex], newRandomBytes(8192))
		return writeDurably(r.getJobPath(jobIndex, getName(jobIndex, sequence)), contents[jobIndex][sequence])
	})
	if err != nil {
		return err
	}
	// More readers than writers shorten the verification on a slow network.
	const readersPerJob = 8
	return runJobs(jobCount*readersPerJob, func(readerIndex int) (err error) {
		jobIndex := readerIndex / readersPerJob
		for sequence := readerIndex % readersPerJob; sequence < len(contents[jobIndex]) && err == nil; sequence += readersPerJob {
			err = r.verifyFile(getName(jobIndex, sequence), contents[jobIndex][sequence])
		}
		return err
	})
}

package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// manifestName is part of the names of a manifest and of the marker that selects it.
	manifestName          = "MANIFEST"
	manifestRetryInterval = 100 * time.Millisecond
	// maxCloseRetries is the number of failed writes to the manifest that RunClose waits for.
	maxCloseRetries = 10
)

// NewPebbleOptions returns the options that the servers' databases share. They have no write-ahead log,
// because each is recovered from another log. name labels messages, and fail receives background errors.
func NewPebbleOptions(fs vfs.FS, logger *slog.Logger, name string, fail func(error)) *pebble.Options {
	options := &pebble.Options{
		FS:                 optionalUsageFS{fs},
		Logger:             pebbleLogger{logger: logger, name: name},
		FormatMajorVersion: pebble.FormatColumnarBlocks,
		DisableWAL:         true,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				// An excision cancels a flush, which Pebble repeats.
				if !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, ErrCompactionLacksSpace) {
					fail(err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { fail(info.Details) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// The data is mostly ciphertext and random IDs.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	return options
}

// OpenPebble is pebble.Open that refuses tables which are newer than the manifest's sequence number. A new manifest has
// that number only in its second record, which Pebble drops as a torn tail if it is damaged. The tables' keys would be
// invisible at first, and return over newer values as the number grows.
func OpenPebble(directory string, options *pebble.Options) (*pebble.DB, error) {
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	batch := database.NewBatch() // It has no key, and only reveals the next number.
	levels, err := database.SSTables()
	err = errors.Join(err, batch.LogData(nil, nil), batch.Commit(pebble.NoSync))
	for _, table := range slices.Concat(levels...) {
		if err == nil && table.LargestSeqNum >= batch.SeqNum() {
			err = fmt.Errorf("the manifest is damaged: table %s has sequence number %d, expected one below %d", table.FileNum, table.LargestSeqNum, batch.SeqNum())
		}
	}
	if err = errors.Join(err, batch.Close()); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return database, nil
}

// HasInvalidManifestRecord reports whether the manifest in directory has a torn or damaged record, which Pebble takes for
// its end. It precedes OpenPebble, which replaces the manifest. A failed read is an error, because it says nothing of the records.
func HasInvalidManifestRecord(fs vfs.FS, directory string) (bool, error) {
	description, err := pebble.Peek(directory, fs)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil || !description.Exists {
		return false, err
	}
	file, err := fs.Open(description.ManifestFilename)
	if err != nil {
		return false, err
	}
	defer file.Close()
	manifest, err := io.ReadAll(file)
	if err != nil {
		return false, err
	}
	for records := record.NewReader(bytes.NewReader(manifest), 0); records.Offset() < int64(len(manifest)); {
		contents, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, contents)
		}
		if err != nil {
			return true, nil
		}
	}
	return false, nil
}

// optionalUsageFS keeps a failed statfs from becoming a background error. Pebble then uses the last result.
type optionalUsageFS struct{ vfs.FS }

func (f optionalUsageFS) Unwrap() vfs.FS { return f.FS }

func (f optionalUsageFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if err != nil {
		err = errors.Join(err, vfs.ErrUnsupported)
	}
	return usage, err
}

// manifestOrderingFS makes a new manifest's directory entry durable before Pebble creates the marker that names it. Pebble syncs
// the directory only after both, so a crash could keep the marker alone.
type manifestOrderingFS struct{ vfs.FS }

func (f manifestOrderingFS) Unwrap() vfs.FS { return f.FS }

func (f manifestOrderingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(f.PathBase(path), "."+manifestName) {
		if err := SyncDirectory(f.FS, f.PathDir(path)); err != nil {
			return nil, err
		}
	}
	return f.FS.Create(path, category)
}

// ManifestGuard keeps a full disk from crashing a Pebble database or hanging its shutdown. Pebble panics if a
// write to its manifest fails, so that write is repeated until it succeeds, and Pebble's Close waits for it.
type ManifestGuard struct{ blocked chan struct{} }

// NewManifestGuard returns the guard of one database.
func NewManifestGuard() ManifestGuard { return ManifestGuard{blocked: make(chan struct{}, 1)} }

// WrapFS is NewSpaceRetryingFS for only the manifest and the marker that names it. It repeats a write that
// lacked space, after a delay, if shouldRetry returns true. It includes manifestOrderingFS.
func (g ManifestGuard) WrapFS(fs vfs.FS, shouldRetry func() bool) vfs.FS {
	return &spaceRetryingFS{FS: manifestOrderingFS{fs}, nameSubstring: manifestName, retrier: func() bool {
		if !shouldRetry() {
			return false
		}
		select {
		case g.blocked <- struct{}{}:
		default:
		}
		time.Sleep(manifestRetryInterval)
		return true
	}}
}

// RunClose returns the result of closeDatabase, or ENOSPC if a write to the manifest keeps failing.
// closeDatabase then continues in the background, and ending the process is as safe as a crash.
func (g ManifestGuard) RunClose(closeDatabase func() error) error {
	result := make(chan error, 1)
	go func() { result <- closeDatabase() }()
	for range maxCloseRetries {
		select {
		case err := <-result:
			return err
		case <-g.blocked:
		}
	}
	return fmt.Errorf("write the manifest: %w", syscall.ENOSPC)
}

// pebbleLogger implements pebble.Logger. It demotes routine messages to the debug level.
type pebbleLogger struct {
	logger *slog.Logger
	// name identifies the database in each message.
	name string
}

// Infof implements pebble.Logger.
func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(l.name, "message", fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger.
func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(l.name, "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when continuing could damage the database, as after a
// failed write to its manifest.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(l.name + ": " + fmt.Sprintf(format, arguments...))
}

package chaos

// This file has the calls that LoadOptions.IsExtended adds.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/history"
)

const (
	// maxRegisterClients bounds the SDK's overlapping mutations of a register; see package history.
	maxRegisterClients = 6
	// A client takes a lock in one of lockPeriod bursts, and an SDK client opens a connection in one of dialPeriod.
	lockPeriod, dialPeriod = 10, 25
	// lockedWriteMethod is a write at the size that the client has seen under an exclusive lock, and the close that releases it.
	lockedWriteMethod = "write and close under a lock"
)

// newRegisterContents returns one of the contents that getRegisterContents can derive from their size.
func (w *worker) newRegisterContents() []byte {
	return getRegisterContents(1 + w.random.Int64N(format.BlockSize))
}

func getRegisterContents(size int64) []byte { return bytes.Repeat([]byte{byte(size % 2)}, int(size)) }

// newRegisterCall returns an operation on the entry on which plain and conditional calls race.
func (w *worker) newRegisterCall(now time.Time, kind history.Kind, method string, expected []byte) history.Operation {
	operation := history.Operation{Client: w.name, File: w.getRoundName("register", now, edgeFileLifetime), Entry: entryNames[0], Kind: kind, Method: method, Expected: expected}
	if kind == history.Publish {
		operation.Data = w.newRegisterContents()
	}
	return operation
}

func openSDKVolume(ctx context.Context, connection *client.Client, name string) (*blindfs.Volume, error) {
	return (*blindfs.Client)(vfs.NewClient(connection, name)).Volume(ctx, "")
}

func (w *worker) runExtendedBurst(ctx context.Context, config client.Config) {
	now := time.Now()
	if w.index < maxRegisterClients {
		w.callRegister(ctx, now)
	}
	if w.random.IntN(lockPeriod) == 0 {
		w.writeUnderSDKLock(ctx, w.getRoundName("fcntl", now, logFileLifetime))
	}
	if w.random.IntN(dialPeriod) == 0 {
		w.readOnNewConnection(ctx, config, now)
	}
}

// recordRegisterCall records call, which gets the path of the entry.
func (w *worker) recordRegisterCall(operation history.Operation, call func(string, *history.Operation) error) error {
	return w.recorder.Record(operation, func(operation *history.Operation) error {
		err := call(getEntryName(operation.File, operation.Entry), operation)
		isMissing := errors.Is(err, fs.ErrNotExist)
		switch {
		case operation.Expected != nil && (isMissing || errors.Is(err, blindfs.ErrModified)):
			return fmt.Errorf("%w: %w", history.ErrRefused, err)
		case isMissing:
			operation.IsMissing = true
			return nil
		}
		return err
	})
}

// callRegister makes a plain mutation, or a conditional one on the version that Stat returns.
func (w *worker) callRegister(ctx context.Context, now time.Time) {
	var info fs.FileInfo
	var expected []byte
	readVersion := func() {
		_ = w.recordRegisterCall(w.newRegisterCall(now, history.Lookup, "Stat", nil), func(path string, operation *history.Operation) (err error) {
			if info, err = w.sdk.Stat(ctx, path); err == nil {
				expected = getRegisterContents(min(info.Size(), format.BlockSize+1))
				operation.Data = expected
			}
			return err
		})
		w.sleepRaceOffset()
	}
	mutate := func(kind history.Kind, method string, expected []byte, call func(path string, data []byte) error) {
		_ = w.recordRegisterCall(w.newRegisterCall(now, kind, method, expected), func(path string, operation *history.Operation) error { return call(path, operation.Data) })
	}
	writeFile := func() {
		mutate(history.Publish, "WriteFile", nil, func(path string, data []byte) error { return w.sdk.WriteFile(ctx, path, data, 0o600) })
	}
	readVersion()
	choice := w.random.IntN(10)
	if choice < 5 && len(expected) == 0 { // If a burst outlasts edgeFileLifetime, nearly every register is new.
		writeFile()
		readVersion()
	}
	switch {
	case choice < 3 && len(expected) > 0:
		mutate(history.Publish, "WriteFileIfUnchanged", expected, func(path string, data []byte) error { return w.sdk.WriteFileIfUnchanged(ctx, path, data, info) })
	case choice < 5 && len(expected) > 0:
		mutate(history.Remove, "RemoveIfUnchanged", expected, func(path string, _ []byte) error {
			return w.sdk.RemoveIfUnchanged(ctx, path, blindfs.Preconditions{path: info})
		})
	case choice < 8:
		writeFile()
	case choice < 9:
		mutate(history.Publish, "Put", nil, func(path string, data []byte) error {
			_, err := w.sdk.Put(ctx, path, bytes.NewReader(data), blindfs.PutOptions{})
			return err
		})
	default:
		mutate(history.Remove, "Remove", nil, func(path string, _ []byte) error { return w.sdk.Remove(ctx, path) })
	}
	_ = w.recordRegisterCall(w.newRegisterCall(now, history.Lookup, "ReadFile", nil), func(path string, operation *history.Operation) (err error) {
		operation.Data, err = w.sdk.ReadFile(ctx, path)
		return err
	})
}

// readOnNewConnection is a short-lived command, which knows nothing of the faults.
func (w *worker) readOnNewConnection(ctx context.Context, config client.Config, now time.Time) {
	_ = w.recordRegisterCall(w.newRegisterCall(now, history.Lookup, "Dial and ReadFile", nil), func(path string, operation *history.Operation) error {
		connection, err := client.Dial(ctx, config)
		if err != nil {
			return err
		}
		defer connection.Close()
		volume, err := openSDKVolume(ctx, connection, w.options.Volume)
		if err == nil {
			operation.Data, err = volume.ReadFile(ctx, path)
		}
		return err
	})
}

// lockedFile is an open file with an exclusive lock, which only Close releases.
type lockedFile interface {
	Stat() (fs.FileInfo, error)
	WriteAt(data []byte, offset int64) (int, error)
	Close() error
}

// writeUnderLock extends a file by a write at its size. If two clients hold the lock, they write at the same offset.
func (w *worker) writeUnderLock(name, method string, openAndLock func() (lockedFile, error)) {
	var file lockedFile
	var size int64
	err := w.recorder.Record(history.Operation{Client: w.name, File: name, Kind: history.Stat, Method: method}, func(operation *history.Operation) (err error) {
		if file, err = openAndLock(); err != nil {
			return err
		}
		info, err := file.Stat()
		if err != nil {
			return errors.Join(err, file.Close())
		}
		size, operation.Length = info.Size(), info.Size()
		return nil
	})
	if err != nil {
		return
	}
	_ = w.recorder.Record(history.Operation{Client: w.name, File: name, Kind: history.Write, Method: lockedWriteMethod, Offset: size, Data: w.newPayload(32)}, func(operation *history.Operation) error {
		_, err := file.WriteAt(operation.Data, size)
		if err = errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("%w: %w", errcode.OutcomeUnknown, err)
		}
		return nil
	})
}

func (w *worker) writeUnderSDKLock(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, 2*PromisedDelay) // The wait for a lock has no other timeout.
	defer cancel()
	w.writeUnderLock(name, "Lock", func() (lockedFile, error) {
		file, err := w.sdk.OpenFile(ctx, name, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		if err := file.Lock(blindfs.ExclusiveLock, 0, 0); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return file, nil
	})
}

// checkLockedWrites returns an error if two holders of a lock have seen the same size.
func checkLockedWrites(operations []history.Operation) error {
	type position struct {
		file   string
		offset int64
	}
	writes := map[position]*history.Operation{}
	for index := range operations {
		if write := &operations[index]; write.Method == lockedWriteMethod && write.Outcome == history.Succeeded {
			key := position{write.File, write.Offset}
			if other := writes[key]; other != nil {
				return fmt.Errorf("%v has overwritten %v", write, other)
			}
			writes[key] = write
		}
	}
	return nil
}

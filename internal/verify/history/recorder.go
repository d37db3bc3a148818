package history

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Recorder records the operations of any number of clients in one process. It is safe for concurrent
// use. Its timestamps strictly increase, so they order events even while a virtual clock stands still.
type Recorder struct {
	mutex      sync.Mutex
	lastTime   int64
	callCount  int
	encoder    *json.Encoder
	operations []Operation
	err        error
}

// NewRecorder returns a Recorder that writes each call and each return to log with one Write, for
// ReadLog. If log is nil, it keeps the operations for GetOperations instead.
func NewRecorder(log io.Writer) *Recorder {
	if log == nil {
		return &Recorder{}
	}
	return &Recorder{encoder: json.NewEncoder(log)}
}

// GetOperations returns the operations so far of a Recorder without a log. Those in progress are Unknown.
func (r *Recorder) GetOperations() []Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.operations)
}

// Err returns the first error of the log. Once there is one, no more calls are made.
func (r *Recorder) Err() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.err
}

// Record runs call, which fills in the result of operation, and returns call's error.
func (r *Recorder) Record(operation Operation, call func(*Operation) error) error {
	operation.Outcome = Unknown
	index, err := r.recordCall(&operation)
	if err != nil {
		return err
	}
	err = call(&operation)
	switch {
	case err == nil:
		operation.Outcome = Succeeded
	case errors.Is(err, ErrRefused):
		operation.Outcome = Refused
	case !errors.Is(err, errcode.OutcomeUnknown):
		operation.Outcome = Failed
	}
	if err != nil {
		operation.Error = err.Error()
	}
	r.recordReturn(index, operation)
	return err
}

func (r *Recorder) recordCall(operation *Operation) (index int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index, operation.CallTime = r.callCount, r.advanceTime()
	r.callCount++
	if r.encoder == nil {
		r.operations = append(r.operations, *operation)
	} else {
		r.writeLine(index, *operation)
	}
	return index, r.err
}

func (r *Recorder) recordReturn(index int, operation Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	operation.ReturnTime = r.advanceTime()
	if r.encoder == nil {
		r.operations[index] = operation
		return
	}
	result := Operation{Offset: operation.Offset, Length: operation.Length, ReturnTime: operation.ReturnTime, Outcome: operation.Outcome, Error: operation.Error}
	if result.IsMissing = operation.IsMissing; operation.Kind.returnsData() {
		result.Data = operation.Data
	}
	r.writeLine(index, result)
}

// GetTime returns a timestamp that is ordered with those of the recorded operations.
func (r *Recorder) GetTime() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.advanceTime()
}

func (r *Recorder) advanceTime() int64 {
	r.lastTime = max(r.lastTime+1, time.Now().UnixNano())
	return r.lastTime
}

func (r *Recorder) writeLine(index int, operation Operation) {
	if r.err != nil {
		return
	}
	if err := r.encoder.Encode(logLine{Index: index, Operation: operation}); err != nil {
		r.err = fmt.Errorf("write history log: %w", err)
	}
}

// File makes recorded calls on one file. Its methods are those of client.Volume.
type File struct {
	recorder             *Recorder
	clientName, fileName string
	volume               *client.Volume
	id                   format.FileID
}

// Open returns a File whose operations carry clientName and fileName.
func (r *Recorder) Open(clientName, fileName string, volume *client.Volume, id format.FileID) *File {
	return &File{recorder: r, clientName: clientName, fileName: fileName, volume: volume, id: id}
}

func (f *File) record(operation Operation, call func(*Operation) error) error {
	operation.Client, operation.File = f.clientName, f.fileName
	return f.recorder.Record(operation, call)
}

// WriteAt writes data at offset.
func (f *File) WriteAt(ctx context.Context, data []byte, offset int64) error {
	return f.record(Operation{Kind: Write, Offset: offset, Data: bytes.Clone(data)}, func(*Operation) error {
		return f.volume.WriteAt(ctx, f.id, data, offset)
	})
}

// Append writes data at the end of the file and returns its offset.
func (f *File) Append(ctx context.Context, data []byte) (offset int64, err error) {
	err = f.record(Operation{Kind: Append, Data: bytes.Clone(data)}, func(operation *Operation) (err error) {
		offset, err = f.volume.Append(ctx, f.id, data)
		operation.Offset = offset
		return err
	})
	return offset, err
}

// Truncate sets the length of the file.
func (f *File) Truncate(ctx context.Context, length int64) error {
	return f.record(Operation{Kind: Truncate, Length: length}, func(*Operation) error {
		return f.volume.Truncate(ctx, f.id, length)
	})
}

// ReadAt reads into buffer from offset.
func (f *File) ReadAt(ctx context.Context, buffer []byte, offset int64) (byteCount int, err error) {
	err = f.record(Operation{Kind: Read, Offset: offset, Length: int64(len(buffer))}, func(operation *Operation) (err error) {
		byteCount, err = f.volume.ReadAt(ctx, f.id, buffer, offset)
		operation.Data = bytes.Clone(buffer[:byteCount])
		return err
	})
	return byteCount, err
}

// Stat returns the size of the file.
func (f *File) Stat(ctx context.Context) (size int64, err error) {
	err = f.record(Operation{Kind: Stat}, func(operation *Operation) error {
		info, err := f.volume.StatContent(ctx, f.id)
		size, operation.Length = info.Size, info.Size
		return err
	})
	return size, err
}

package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"

	"github.com/anishathalye/porcupine"

	"github.com/blindfs/blindfs"
)

const registerCount = 2

// registers maps each path to the token of its contents, or to 0. Each write has a token of its own, which is its size, so
// that Stat returns it. The bytes are all equal, and often zeros.
type registers [registerCount]int64

// registerCall is a plain or conditional call on a path, with its result.
type registerCall struct {
	kind  string // read, write, remove or rename, which moves the file to the other path
	index int
	// token is the argument of a write, and the result of a read.
	token int64
	// expectedToken is 0 for a call without a condition.
	expectedToken int64
	// isRefused is set if the path was missing or the condition did not hold.
	isRefused bool
	// isNewFile is set for a write that replaces the file, not its contents.
	isNewFile bool
	// mayFollowRename is set for a read that can have resolved its path before a rename, and read the file after it.
	mayFollowRename bool
}

// apply is the sequential specification of the paths.
func (r registers) apply(call registerCall) (next registers, isLegal bool) {
	token := r[call.index]
	switch {
	case call.kind == "read":
		return r, call.token == token || call.mayFollowRename && call.token == r[(call.index+1)%registerCount]
	case call.expectedToken != 0 && call.expectedToken != token, call.kind == "remove" && token == 0:
		return r, call.isRefused
	case call.kind == "write":
		r[call.index] = call.token
	case call.kind == "remove":
		r[call.index] = 0
	case call.kind == "rename":
		r[call.index], r[(call.index+1)%registerCount] = 0, token
	}
	return r, !call.isRefused
}

// registerHistory records the calls on the paths. None may fail, so none has an unknown outcome.
type registerHistory struct {
	clock, lastToken atomic.Int64
	mutex            sync.Mutex
	operations       []porcupine.Operation
}

func (h *registerHistory) record(call registerCall, run func(*registerCall) error) error {
	callTime := h.clock.Add(1)
	err := run(&call)
	if call.isRefused = errors.Is(err, fs.ErrNotExist) || errors.Is(err, blindfs.ErrModified); err != nil && !call.isRefused {
		return fmt.Errorf("%+v: %w", call, err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations = append(h.operations, porcupine.Operation{Input: call, Call: callTime, Return: h.clock.Add(1)})
	return nil
}

// markReadsAcrossRenames finds the reads that overlap both a rename of their path and a later write of their result
// into the file at the other path. As in package os, a call resolves its path and then reads that file, wherever it is.
func (h *registerHistory) markReadsAcrossRenames() {
	for index, operation := range h.operations {
		read := operation.Input.(registerCall)
		renameCallTime, writeReturnTime := int64(math.MaxInt64), int64(0)
		for _, other := range h.operations {
			switch call := other.Input.(registerCall); {
			case call.isRefused || other.Call > operation.Return || operation.Call > other.Return:
			case call.kind == "rename" && call.index == read.index:
				renameCallTime = min(renameCallTime, other.Call)
			case call.kind == "write" && !call.isNewFile && call.index != read.index && call.token == read.token:
				writeReturnTime = other.Return
			}
		}
		read.mayFollowRename = read.kind == "read" && renameCallTime < writeReturnTime
		h.operations[index].Input = read
	}
}

func (h *registerHistory) check() error {
	h.markReadsAcrossRenames()
	return checkOperations("the history of the registers", h.operations, registers.apply)
}

func formatRegisterPath(index int) string { return fmt.Sprint("register", index%registerCount) }

func getRegisterContents(token int64) []byte {
	return bytes.Repeat([]byte{byte(token % 2)}, int(token))
}

func (h *registerHistory) read(ctx context.Context, volume *blindfs.Volume, index int) error {
	return h.record(registerCall{kind: "read", index: index}, func(call *registerCall) error {
		contents, err := volume.ReadFile(ctx, formatRegisterPath(index))
		if call.token = int64(len(contents)); err == nil && (call.token == 0 || !bytes.Equal(contents, getRegisterContents(call.token))) {
			return fmt.Errorf("no call has written %x", contents)
		}
		return err
	})
}

// makeRegisterCall has no rename without a condition: a concurrent write would follow the file, which the model cannot express.
func (w *lastingWorker) makeRegisterCall(ctx context.Context) error {
	h, index := &w.lasting.registers, choose(w.random, []int{0, 0, 0, 1})
	path, token := formatRegisterPath(index), h.lastToken.Add(1)
	record := func(call registerCall, run func() error) error {
		call.index = index
		return h.record(call, func(*registerCall) error { return run() })
	}
	switch draw := w.random.IntN(100); {
	case draw < 15:
		return h.read(ctx, w.sdk, index)
	case draw < 40:
		return record(registerCall{kind: "write", token: token}, func() error { return w.sdk.WriteFile(ctx, path, getRegisterContents(token), 0o644) })
	case draw < 47:
		return record(registerCall{kind: "write", token: token, isNewFile: true}, func() error {
			return getError(w.sdk.Put(ctx, path, bytes.NewReader(getRegisterContents(token)), blindfs.PutOptions{}))
		})
	case draw < 50:
		return record(registerCall{kind: "remove"}, func() error { return w.sdk.Remove(ctx, path) })
	}

	var info fs.FileInfo
	err := h.record(registerCall{kind: "read", index: index}, func(call *registerCall) (err error) {
		if info, err = w.sdk.Stat(ctx, path); err == nil {
			call.token = info.Size()
		}
		return err
	})
	if err != nil || info == nil {
		return err
	}
	switch expected, draw := (blindfs.Preconditions{path: info}), w.random.IntN(100); {
	case draw < 50:
		return record(registerCall{kind: "write", token: token, expectedToken: info.Size()}, func() error {
			return w.sdk.WriteFileIfUnchanged(ctx, path, getRegisterContents(token), info)
		})
	case draw < 70:
		return record(registerCall{kind: "remove", expectedToken: info.Size()}, func() error { return w.sdk.RemoveIfUnchanged(ctx, path, expected) })
	default:
		return record(registerCall{kind: "rename", expectedToken: info.Size()}, func() error {
			return w.sdk.RenameIfUnchanged(ctx, path, formatRegisterPath(index+1), expected)
		})
	}
}

package simulation

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/anishathalye/porcupine"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const nameCount = 3

// directory maps each name to the token of its file, or to 0. A file has its token as its UID and, in
// decimal, as its contents.
type directory [nameCount]uint32

// nameCall is a call on the directory, with its result.
type nameCall struct {
	kind              string // create, unlink, rename or lookup
	name, destination int
	// token is the argument of a create, and the result of a lookup.
	token uint32
	// code is 0, NotFound, Exists or OutcomeUnknown.
	code errcode.Code
}

// apply is the sequential specification of the directory.
func (d directory) apply(call nameCall) (next directory, isLegal bool) {
	var expected errcode.Code
	switch token := d[call.name]; {
	case call.kind == "create" && token != 0:
		expected = errcode.Exists
	case call.kind == "create":
		d[call.name] = call.token
	case token == 0:
		expected = errcode.NotFound
	case call.kind == "lookup":
		return d, call.code == 0 && call.token == token
	case call.kind == "unlink":
		d[call.name] = 0
	case call.kind == "rename":
		d[call.name], d[call.destination] = 0, token
	}
	return d, call.code == expected || call.code == errcode.OutcomeUnknown
}

// nameHistory records the calls on the directory.
type nameHistory struct {
	clock      atomic.Int64
	mutex      sync.Mutex
	operations []porcupine.Operation
}

// record runs a call, and returns its error unless the specification allows it.
func (h *nameHistory) record(call nameCall, run func(*nameCall) error) error {
	callTime := h.clock.Add(1)
	err := run(&call)
	returnTime := h.clock.Add(1)
	switch call.code = errcode.GetCode(err); call.code {
	case 0, errcode.NotFound, errcode.Exists:
		err = nil
	case errcode.OutcomeUnknown:
		returnTime = math.MaxInt64
	default:
		return err // It never takes effect.
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations = append(h.operations, porcupine.Operation{Input: call, Call: callTime, Return: returnTime})
	return err
}

func (h *nameHistory) check() error {
	return checkOperations("the directory's history", h.operations, directory.apply)
}

// checkOperations fails unless operations, whose inputs are of type Call, are linearizable from the zero State.
func checkOperations[State comparable, Call any](description string, operations []porcupine.Operation, apply func(State, Call) (State, bool)) error {
	model := porcupine.Model{
		Init: func() any { return *new(State) },
		Step: func(state, input, _ any) (bool, any) {
			next, isLegal := apply(state.(State), input.(Call))
			return isLegal, next
		},
	}
	if porcupine.CheckOperations(model, operations) {
		return nil
	}
	var text strings.Builder
	for _, operation := range operations {
		fmt.Fprintf(&text, "\n  [%d, %d] %+v", operation.Call, operation.Return, operation.Input)
	}
	return fmt.Errorf("%s is not linearizable:%s", description, text.String())
}

func formatName(index int) string { return fmt.Sprint("name", index) }

func (w *worker) makeNameCall(ctx context.Context) error {
	call := nameCall{kind: choose(w.random, []string{"create", "create", "unlink", "rename", "lookup"}), name: w.random.IntN(nameCount)}
	name := formatName(call.name)
	switch call.kind {
	case "create":
		call.token = 1 + w.random.Uint32N(1<<30)
		inode := namespace.NewInode{UID: call.token, Data: fmt.Append(nil, call.token)}
		return w.names.record(call, func(*nameCall) error { return getError(w.volume.Create(ctx, format.RootID, name, inode)) })
	case "unlink":
		return w.names.record(call, func(*nameCall) error { return w.volume.Unlink(ctx, format.RootID, name) })
	case "rename":
		call.destination = (call.name + 1) % nameCount
		return w.names.record(call, func(*nameCall) error {
			return w.volume.Rename(ctx, format.RootID, name, format.RootID, formatName(call.destination), 0)
		})
	}
	return w.lookUpName(ctx, w.volume, call.name)
}

// lookUpName also checks the contents of the file that it finds. They may be gone only if the name is.
func (s *simulation) lookUpName(ctx context.Context, volume *client.Volume, index int) error {
	lookUp := func() (info namespace.Info, err error) {
		err = s.names.record(nameCall{kind: "lookup", name: index}, func(call *nameCall) (err error) {
			info, err = volume.Lookup(ctx, format.RootID, formatName(index))
			call.token = info.UID
			return err
		})
		return info, err
	}
	info, err := lookUp()
	if err != nil || info.UID == 0 {
		return err
	}
	buffer := make([]byte, 16)
	byteCount, err := volume.ReadAt(ctx, info.ID, buffer, 0)
	if errors.Is(err, errcode.FileDeleted) {
		if current, err := lookUp(); err != nil || current.ID != info.ID {
			return err
		}
	}
	if actual := string(buffer[:byteCount]); err == nil && actual != fmt.Sprint(info.UID) {
		return fmt.Errorf("%s holds %q, expected %d", formatName(index), actual, info.UID)
	}
	return err
}

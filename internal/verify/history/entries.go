package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// entries is an immutable map from each name of a group to the contents of its file.
type entries map[string]string

// apply is the sequential specification of a directory. It returns the entries after operation, and
// whether its recorded result is the right one.
func (e entries) apply(operation *Operation) (next entries, isLegal bool) {
	if operation.Entry == "" {
		return e.applyToHandle(*operation)
	}
	source, hasSource := e[operation.Entry]
	target, hasTarget := e[operation.Target]
	isMissing := operation.Kind != Publish && !hasSource || operation.Kind == Exchange && !hasTarget
	switch {
	case operation.Outcome == Succeeded && operation.IsMissing != isMissing:
		return e, false
	case isMissing:
		return e, true
	case len(operation.Expected) > 0 && source != string(operation.Expected):
		return e, operation.Outcome != Succeeded
	case operation.Kind == Lookup:
		return e, source == string(operation.Data)
	}
	next = maps.Clone(e)
	delete(next, operation.Entry)
	switch operation.Kind {
	case Publish:
		next[operation.Entry] = string(operation.Data)
	case Rename:
		next[operation.Target] = source
	case Exchange:
		next[operation.Entry], next[operation.Target] = target, source
	default:
	}
	return next, true
}

// applyToHandle is apply for a rename or removal of the file that holds operation.Expected.
func (e entries) applyToHandle(operation Operation) (next entries, isLegal bool) {
	for name, contents := range e {
		if contents == string(operation.Expected) {
			operation.Entry = name
			return e.apply(&operation)
		}
	}
	// A pending deletion also succeeds if another client has removed the file meanwhile.
	return e, operation.Outcome != Succeeded || operation.IsMissing || operation.Kind == Remove
}

// checkEntries searches for a linearization of the operations on one group of entries. An operation with
// an unknown outcome that never took effect is ordered last.
func checkEntries(operations []*Operation, clockSkew time.Duration, maxStates int) error {
	var calls []porcupine.Operation
	for _, operation := range operations {
		deadline := operation.ReturnTime + int64(clockSkew)
		if operation.Outcome == Unknown {
			deadline = math.MaxInt64
		}
		if operation.isRelevant() {
			calls = append(calls, porcupine.Operation{Input: operation, Call: operation.CallTime, Return: deadline})
		}
	}
	slices.SortFunc(calls, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) })
	// applied marks the operations that were legal in any order that the search tried.
	stateCount, applied := 0, map[*Operation]bool{}
	isLinearizable := porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return entries{} },
		Step: func(current, input, _ any) (bool, any) {
			next, isLegal := current.(entries).apply(input.(*Operation))
			if !isLegal || stateCount >= maxStates {
				return false, nil
			}
			stateCount, applied[input.(*Operation)] = stateCount+1, true
			return true, next
		},
		Equal: func(a, b any) bool { return maps.Equal(a.(entries), b.(entries)) },
	}, calls)
	switch {
	case isLinearizable:
		return nil
	case stateCount >= maxStates:
		return fmt.Errorf("%w after %d states", ErrInconclusive, maxStates)
	}
	end := cmp.Or(1+slices.IndexFunc(calls, func(call porcupine.Operation) bool { return !applied[call.Input.(*Operation)] }), len(calls))
	var text strings.Builder
	for _, call := range calls[max(0, end-maxDescribedOperations):end] {
		fmt.Fprintf(&text, "\n  %v", call.Input)
	}
	return fmt.Errorf("%w: no order contains the first %d of %d operations to return, which end with:%s", ErrNotLinearizable, end, len(calls), &text)
}

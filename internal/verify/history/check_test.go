package history

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// makeSequence returns operations of different clients, each of which returns before the next call.
func makeSequence(operations ...Operation) []Operation {
	for index := range operations {
		o := &operations[index]
		o.Client, o.CallTime, o.ReturnTime = fmt.Sprint("client", index), int64(10*index+1), int64(10*index+5)
		if o.Outcome == "" {
			o.Outcome = Succeeded
		}
	}
	return operations
}

func makeWrite(data string, offset int64, outcome Outcome) Operation {
	return Operation{Kind: Write, Data: []byte(data), Offset: offset, Outcome: outcome}
}

func makeAppend(data string, offset int64, outcome Outcome) Operation {
	return Operation{Kind: Append, Data: []byte(data), Offset: offset, Outcome: outcome}
}

func makeRead(data string) Operation    { return Operation{Kind: Read, Length: 100, Data: []byte(data)} }
func makeTruncate(size int64) Operation { return Operation{Kind: Truncate, Length: size} }
func makeStore(offset int64) Operation {
	return Operation{Kind: Store, Data: []byte("x"), Offset: offset}
}
func makeStat(size int64) Operation { return Operation{Kind: Stat, Length: size} }

func TestCheckRejectsWrongHistories(t *testing.T) {
	write := makeWrite("abcd", 0, Succeeded)
	for name, operations := range map[string][]Operation{
		"lost write":               {write, makeRead("")},
		"stale read":               {write, makeWrite("xy", 1, Succeeded), makeRead("abcd")},
		"torn write":               {write, makeWrite("xy", 1, Unknown), makeRead("axcd")},
		"failed write applied":     {makeWrite("abcd", 0, Failed), makeRead("abcd")},
		"unknown write reverted":   {makeWrite("abcd", 0, Unknown), makeRead("abcd"), makeRead("")},
		"read before call":         {makeRead("abcd"), makeWrite("abcd", 0, Unknown)},
		"append applied twice":     {makeAppend("ab", 0, Unknown), makeRead("abab")},
		"appends at one offset":    {makeAppend("ab", 0, Succeeded), makeAppend("cd", 0, Succeeded)},
		"append past the end":      {write, makeAppend("ab", 5, Succeeded)},
		"bytes past a truncate":    {write, makeTruncate(2), makeRead("abcd")},
		"truncated bytes return":   {write, makeTruncate(2), makeTruncate(4), makeRead("abcd")},
		"size before a truncate":   {write, makeTruncate(2), makeStat(4)},
		"short read in the file":   {write, makeRead("abc")},
		"hole that is not zeroed":  {makeWrite("b", 1, Succeeded), makeRead("ab")},
		"refused write applied":    {makeWrite("abcd", 0, Refused), makeRead("abcd")},
		"store that extends":       {write, makeStore(4), makeRead("abcdx")},
		"lost store":               {write, makeStore(3), makeRead("abcd")},
		"bytes past a replace":     {write, {Kind: Replace, Data: []byte("x")}, makeRead("xbcd")},
		"O_APPEND that overwrites": {write, {Kind: Append, Data: []byte("x"), IsOffsetUnknown: true}, makeRead("xbcd")},
	} {
		require.ErrorIs(t, Check(makeSequence(operations...), Options{}), ErrNotLinearizable, name)
	}
}

func TestCheckAcceptsMutationsOfFrontEnds(t *testing.T) {
	require.NoError(t, Check(makeSequence(
		makeWrite("abcd", 0, Succeeded), Operation{Kind: Replace, Data: []byte("ef")}, makeStore(1), makeStore(2),
		Operation{Kind: Append, Data: []byte("g"), IsOffsetUnknown: true}, makeRead("exg"),
	), Options{}))
}

func TestCheckAcceptsUnknownOutcomes(t *testing.T) {
	for name, operations := range map[string][]Operation{
		"never applied":          {makeAppend("ab", 0, Unknown), makeRead("")},
		"applied late":           {makeAppend("ab", 0, Unknown), makeAppend("c", 0, Succeeded), makeRead("c"), makeRead("cab")},
		"seen only through size": {makeAppend("ab", 0, Unknown), makeAppend("c", 0, Unknown), makeStat(3)},
	} {
		require.NoError(t, Check(makeSequence(operations...), Options{}), name)
	}
}

func TestClockSkewKeepsEachClientsOrder(t *testing.T) {
	operations, options := makeSequence(makeWrite("a", 0, Succeeded), makeRead("")), Options{ClockSkew: time.Second}
	require.NoError(t, Check(operations, options))
	operations[1].Client = operations[0].Client
	require.ErrorIs(t, Check(operations, options), ErrNotLinearizable)
}

// applyToSlice is a second, plain implementation of a file. It fills in the result of operation.
func applyToSlice(file []byte, operation *Operation) []byte {
	resize := func(size int64) []byte {
		resized := make([]byte, size)
		copy(resized, file)
		return resized
	}
	switch size := int64(len(file)); operation.Kind {
	case Append:
		operation.Offset = size
		return slices.Concat(file, operation.Data)
	case Write:
		file = resize(max(size, operation.Offset+int64(len(operation.Data))))
		copy(file[operation.Offset:], operation.Data)
	case Truncate:
		return resize(operation.Length)
	case Read:
		operation.Data = slices.Clone(file[min(size, operation.Offset):min(size, operation.Offset+operation.Length)])
	case Stat:
		operation.Length = size
	}
	return file
}

// generateHistory returns a linearizable history, in which a random client takes each step: a call, its
// effect or its return. One in unknownPeriod mutations has an unknown outcome.
func generateHistory(random *rand.Rand, clientCount, operationCount, unknownPeriod int, newOperation func(client int) Operation) []Operation {
	var file []byte
	var finished []Operation
	current, phases := make([]Operation, clientCount), make([]int, clientCount)
	for now, callCount := int64(1), 0; len(finished) < operationCount; now++ {
		client := random.IntN(clientCount)
		switch operation := &current[client]; phases[client] % 3 {
		case 0:
			if callCount == operationCount {
				continue
			}
			callCount++
			*operation = newOperation(client)
			operation.Client, operation.CallTime, operation.Outcome = fmt.Sprint("client", client), now, Succeeded
			if operation.Kind.IsMutation() && random.IntN(unknownPeriod) == 0 {
				operation.Outcome = Unknown
			}
		case 1:
			if operation.Outcome == Succeeded || random.IntN(2) == 0 {
				file = applyToSlice(file, operation)
			}
		case 2:
			operation.ReturnTime = now
			finished = append(finished, *operation)
		}
		phases[client]++
	}
	return finished
}

func makePayload(random *rand.Rand, size, alphabetSize int) []byte {
	payload := make([]byte, size)
	for index := range payload {
		payload[index] = byte(random.IntN(alphabetSize))
	}
	return payload
}

// isLinearizableWithoutPruning runs Porcupine on applyToSlice.
func isLinearizableWithoutPruning(operations []Operation) bool {
	converted := make([]porcupine.Operation, len(operations))
	for index, operation := range operations {
		converted[index] = porcupine.Operation{Input: operation, Call: operation.CallTime, Return: operation.ReturnTime}
		if operation.Outcome == Unknown {
			converted[index].Return = math.MaxInt64
		}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return "" },
		Step: func(file, input, _ any) (bool, any) {
			actual, expected := input.(Operation), input.(Operation)
			next := applyToSlice([]byte(file.(string)), &expected)
			return actual.Outcome == Unknown || actual.Offset == expected.Offset && actual.Length == expected.Length && bytes.Equal(actual.Data, expected.Data), string(next)
		},
	}, converted)
}

// Tiny sizes and alphabets make sizes and payloads recur, which is where pruning could go wrong.
func TestPruningAgreesWithPlainSearch(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	verdictCounts := map[bool]int{}
	for seed := range uint64(4000) {
		random := rand.New(rand.NewPCG(seed, 0))
		base := int64(seed%2) * (pageSize - 3)
		operations := generateHistory(random, 4, 14, 6, func(int) Operation {
			payload, position := makePayload(random, 1+random.IntN(2), 3), base+random.Int64N(6)
			return []Operation{{Kind: Write, Data: payload, Offset: position}, {Kind: Append, Data: payload}, {Kind: Truncate, Length: position},
				{Kind: Read, Offset: position - random.Int64N(position+1), Length: base + 5}, {Kind: Stat}}[random.IntN(5)]
		})
		require.NoError(t, Check(operations, Options{}), "seed %d", seed)

		switch changed := &operations[random.IntN(len(operations))]; {
		case len(changed.Data) > 0 && random.IntN(2) == 0:
			changed.Data[len(changed.Data)-1] ^= 1
		case changed.Kind == Truncate || changed.Kind == Stat:
			changed.Length++
		default:
			changed.Offset++
		}
		expected, err := isLinearizableWithoutPruning(operations), Check(operations, Options{})
		require.Equal(t, expected, err == nil, "seed %d: %v", seed, err)
		require.Equal(t, !expected, errors.Is(err, ErrNotLinearizable), "seed %d: %v", seed, err)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 500)
}

func TestCheckDecidesRacesOf128Clients(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations := generateHistory(random, 128, 2000, 500, func(client int) Operation {
			payload, position := makePayload(random, 8+random.IntN(32), 256), 3000+random.Int64N(2000)
			if client < 6 {
				return []Operation{{Kind: Write, Data: payload, Offset: position}, {Kind: Truncate, Length: position}}[random.IntN(2)]
			}
			return []Operation{{Kind: Append, Data: payload}, {Kind: Append, Data: payload}, {Kind: Read, Length: 1 << 20}, {Kind: Stat}}[random.IntN(4)]
		})
		require.NoError(t, Check(operations, Options{}), "seed %d", seed)
		require.ErrorIs(t, Check(operations, Options{MaxStates: 100}), ErrInconclusive, "seed %d", seed)

		late := operations[len(operations)/2:]
		read := late[slices.IndexFunc(late, func(o Operation) bool { return o.Kind == Read })]
		read.Data[len(read.Data)-1] ^= 1
		require.ErrorIs(t, Check(operations, Options{}), ErrNotLinearizable, "seed %d", seed)
	}
}

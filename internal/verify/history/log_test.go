package history

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func recordExamples(recorder *Recorder) {
	_ = recorder.Record(Operation{Client: "a", File: "f", Kind: Append, Data: []byte("xy")}, func(*Operation) error {
		_ = recorder.Record(Operation{Client: "b", File: "f", Kind: Truncate, Length: 7}, func(*Operation) error { return errcode.NoSpace })
		return errcode.New(errcode.OutcomeUnknown, "no quorum")
	})
	_ = recorder.Record(Operation{Client: "b", File: "f", Kind: Read, Offset: 1, Length: 9}, func(operation *Operation) error {
		operation.Data = []byte("y")
		return nil
	})
}

func TestLogHoldsWhatMemoryHolds(t *testing.T) {
	var log bytes.Buffer
	inMemory := NewRecorder(nil)
	recordExamples(inMemory)
	recordExamples(NewRecorder(&log))
	actual, err := ReadLog(bytes.NewReader(log.Bytes()))
	require.NoError(t, err)
	require.NoError(t, Check(actual, Options{}))
	require.Equal(t, []Outcome{Unknown, Failed, Succeeded}, []Outcome{actual[0].Outcome, actual[1].Outcome, actual[2].Outcome})
	for index, expected := range inMemory.GetOperations() {
		expected.CallTime, expected.ReturnTime = actual[index].CallTime, actual[index].ReturnTime
		require.Equal(t, expected, actual[index])
	}

	torn, err := ReadLog(bytes.NewReader(log.Bytes()[:log.Len()-1]))
	require.NoError(t, err)
	require.Equal(t, Unknown, torn[2].Outcome)
	_, err = ReadLog(bytes.NewReader(append(log.Bytes(), log.Bytes()...)))
	require.ErrorContains(t, err, "line 7")
}

func TestCallIsNotMadeUnlessLogged(t *testing.T) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	require.NoError(t, log.Close())
	recorder := NewRecorder(log)
	err = recorder.Record(Operation{Kind: Truncate}, func(*Operation) error {
		t.Error("the call was made")
		return nil
	})
	require.ErrorIs(t, err, os.ErrClosed)
	require.ErrorIs(t, recorder.Err(), os.ErrClosed)
}

func FuzzReadLog(f *testing.F) {
	var log bytes.Buffer
	recordExamples(NewRecorder(&log))
	f.Add(log.Bytes())
	f.Fuzz(func(t *testing.T, text []byte) {
		operations, err := ReadLog(bytes.NewReader(text))
		if err == nil {
			require.LessOrEqual(t, len(operations), bytes.Count(text, []byte("\n")))
			_ = Check(operations, Options{MaxStates: 1000})
		}
	})
}

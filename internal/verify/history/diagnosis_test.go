package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorNamesWrongBytesAndTheirSources(t *testing.T) {
	refused := makeStore(0)
	refused.Outcome, refused.Error = Refused, "EIO"
	operations := makeSequence(makeWrite("abcd", 0, Succeeded), makeRead("abcd"), makeRead("abcd"), refused, makeWrite("xy", 1, Succeeded), makeStat(4), makeRead("abcd"), refused)
	for index := range operations {
		operations[index].File = "f"
	}
	require.EqualError(t, Check(operations, Options{}), `file f: history is not linearizable: the longest order has 5 of 6 successful operations (0 more are unknown) and ends at size 4, with 1 candidates:
  client6: read(100 bytes, offset 0) = 4 bytes on f, succeeded, [61, 65]
    2 bytes differ from offset 1 to 2, first 6263 instead of 7879
    the expected bytes are from client4: write(2 bytes, offset 1) on f, succeeded, [41, 45]
    the file had the returned bytes until client4: write(2 bytes, offset 1) on f, succeeded, [41, 45]
    the returned bytes are in client0: write(4 bytes, offset 0) on f, succeeded, [1, 5]
the order ends with these mutations, each followed by the last read of its result:
  size 4: client0: write(4 bytes, offset 0) on f, succeeded, [1, 5]
  size 4: client2: read(100 bytes, offset 0) = 4 bytes on f, succeeded, [21, 25]
  size 4: client4: write(2 bytes, offset 1) on f, succeeded, [41, 45]
it omits these earlier mutations without a success:
  client3: store(1 bytes, offset 0) on f, refused, [31, 35]: EIO`)
}

func TestErrorNamesRefusedSourceOfWrongByte(t *testing.T) {
	refused := makeStore(2)
	refused.Outcome = Refused
	err := Check(makeSequence(makeTruncate(4), refused, makeRead("\x00\x00x\x00")), Options{})
	require.ErrorContains(t, err, "1 bytes differ from offset 2 to 2, first 78 instead of 00\n    the expected bytes are from client0: truncate(4)")
	require.ErrorContains(t, err, "the returned bytes are in client1: store(1 bytes, offset 2) on , refused")
}

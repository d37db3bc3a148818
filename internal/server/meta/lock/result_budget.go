package lock

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxResultBytes bounds the tables in the results of one entry of a shard's log.
const maxResultBytes = 16 * maxTableBytes

// ResultBudget counts the tables in the results of one entry. The zero value is empty.
type ResultBudget struct{ byteCount int }

// Admit passes on the result of Update, or drops it once the entry has maxResultBytes. The client then repeats the
// operation, as after a lost response.
func (b *ResultBudget) Admit(response *wire.UpdateLocksResponse, err error) (*wire.UpdateLocksResponse, error) {
	if response.GetTable() == nil {
		return response, err
	}
	if b.byteCount += response.Table.SizeVT(); b.byteCount > maxResultBytes {
		return nil, errcode.New(errcode.Unavailable, "the response was dropped because its log entry returns over %d bytes of lock tables", maxResultBytes)
	}
	return response, nil
}

package content

// A session can reserve blocks of a volume's quota in a shard, for writes that it has acknowledged but not committed. They count
// as usage, so a commit that takes its growth from them needs no share, whatever has happened to the quota since.

import (
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// quotaReservation is stored as its two integers. sequence is that of the last operation that has set it.
type quotaReservation struct{ blockCount, sequence uint64 }

// MakeQuotaReservationKey returns the key of a session's reservation in volume.
func MakeQuotaReservationKey(sessionID uint64, volume format.VolumeID) []byte {
	return binary.BigEndian.AppendUint64(makeIntegerKey(prefixQuotaReservation, sessionID), uint64(volume))
}

func loadQuotaReservation(reader kv.Reader, sessionID uint64, volume format.VolumeID) quotaReservation {
	if value := reader.Get(MakeQuotaReservationKey(sessionID, volume)); value != nil {
		return quotaReservation{decodeInteger(value), decodeInteger(value[8:])}
	}
	return quotaReservation{}
}

// replaceQuotaReservation deletes the record if next is the zero value.
func (b *Batch) replaceQuotaReservation(sessionID uint64, volume format.VolumeID, next quotaReservation) {
	b.changeUsage(volume, loadQuotaReservation(b.tx, sessionID, volume).blockCount, next.blockCount)
	if key := MakeQuotaReservationKey(sessionID, volume); next == (quotaReservation{}) {
		b.tx.Delete(key)
	} else {
		b.tx.Set(key, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, next.blockCount), next.sequence))
	}
}

// ReserveQuota applies a wire.ReserveQuotaRequest. It fails with a ShareError if the added blocks do not fit.
func (b *Batch) ReserveQuota(command *wire.ReserveQuotaCommand) error {
	request := command.GetRequest()
	if request.GetVolume() == 0 || request.BlockCount > format.MaxReservedQuotaBlocks {
		return newInvalidError("reservation has volume %#x and block_count %d, expected a volume and at most %d", request.GetVolume(), request.GetBlockCount(), format.MaxReservedQuotaBlocks)
	}
	operation, volume := request.Operation, format.VolumeID(request.Volume)
	if command.RemovedSession != 0 {
		b.replaceQuotaReservation(command.RemovedSession, volume, quotaReservation{})
		return nil
	}
	if _, isDuplicate, err := session.Begin(b.tx, operation); err != nil || isDuplicate {
		return err
	}
	previous := loadQuotaReservation(b.tx, operation.Session, volume)
	switch {
	case operation.Sequence < previous.sequence:
	case request.BlockCount == 0:
		b.replaceQuotaReservation(operation.Session, volume, quotaReservation{})
	default:
		if request.BlockCount > previous.blockCount && command.ShareVersion != nil {
			if err := b.checkShare(volume, request.BlockCount-previous.blockCount, command.ShardLimitBlocks, *command.ShareVersion); err != nil {
				return err
			}
		}
		b.replaceQuotaReservation(operation.Session, volume, quotaReservation{request.BlockCount, operation.Sequence})
	}
	session.Record(b.tx, operation, nil)
	return nil
}

// splitGrowth returns the blocks that a commit adds to its file from its session's reservation, and the others that it adds.
func (e *editor) splitGrowth(request *wire.CommitRequest) (reservedBlocks, unreservedBlocks uint64) {
	growth := request.Edge.GetBlockCount() - min(request.Edge.GetBlockCount(), e.record.State.BlockCount)
	if growth > 0 && request.UseQuotaReservation {
		reservedBlocks = min(growth, loadQuotaReservation(e.reader, request.Operation.Session, e.key.Volume).blockCount)
	}
	return reservedBlocks, growth - reservedBlocks
}

func (b *Batch) consumeQuotaReservation(sessionID uint64, volume format.VolumeID, blockCount uint64) {
	if blockCount > 0 {
		reservation := loadQuotaReservation(b.tx, sessionID, volume)
		reservation.blockCount -= blockCount
		b.replaceQuotaReservation(sessionID, volume, reservation)
	}
}

// dropQuotaReservations deletes those of an expired session. It has at most one for each volume.
func (b *Batch) dropQuotaReservations(sessionID uint64) {
	var volumes []format.VolumeID
	prefix := makeIntegerKey(prefixQuotaReservation, sessionID)
	b.tx.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, _ []byte) bool {
		volumes = append(volumes, format.VolumeID(decodeInteger(key[len(prefix):])))
		return true
	})
	for _, volume := range volumes {
		b.replaceQuotaReservation(sessionID, volume, quotaReservation{})
	}
}

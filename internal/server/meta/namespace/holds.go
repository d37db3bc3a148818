package namespace

import (
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// hold keeps an inode from being reclaimed.
type hold struct {
	session uint64
	target  address
	token   uint64
}

func encodeHoldPrefix(sessionID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixHold}, sessionID)
}

// GetHoldPrefix returns the prefix of the keys of a session's holds in volume.
func GetHoldPrefix(sessionID uint64, volume format.VolumeID) []byte {
	return binary.BigEndian.AppendUint64(encodeHoldPrefix(sessionID), uint64(volume))
}

func (h hold) encodeKey() []byte {
	return binary.BigEndian.AppendUint64(h.target.appendTo(encodeHoldPrefix(h.session)), h.token)
}

func decodeHold(key []byte) hold {
	return hold{binary.BigEndian.Uint64(key[1:]), decodeAddress(key[9:]), binary.BigEndian.Uint64(key[9+addressSize:])}
}

// setHold adds or releases a hold. It is idempotent.
func setHold(tx kv.Writer, h hold, held bool) {
	key := h.encodeKey()
	inode := treeReader{tx, h.target.volume}.findInode(h.target.file)
	if held == (tx.Get(key) != nil) || held && inode == nil {
		return
	}
	if held {
		tx.Set(key, nil)
		session.AddUsage(tx, uint64(h.target.volume), session.RecordBytes)
		inode.HoldCount++
	} else {
		tx.Delete(key)
		session.AddUsage(tx, uint64(h.target.volume), -session.RecordBytes)
		if inode == nil {
			return // The hold has outlived its volume.
		}
		inode.HoldCount--
	}
	storeInode(tx, h.target, inode)
}

// encodeSequenceKey returns the key of a session's highest wire.UpdateHoldsRequest.Sequence. It is that of a hold on no
// inode, so that the cleaner finds it.
func encodeSequenceKey(sessionID uint64) []byte {
	return hold{session: sessionID, token: 1}.encodeKey()
}

func getHoldSequence(r kv.Reader, sessionID uint64) uint64 {
	if value := r.Get(encodeSequenceKey(sessionID)); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func updateHolds(tx kv.Writer, request *wire.UpdateHoldsRequest) result {
	if err := validateHolds(request); err != nil {
		return result{err: err}
	}
	if session.IsExpired(tx, request.Session) {
		return result{err: errcode.New(errcode.SessionExpired, "session %d", request.Session)}
	}
	if highest := getHoldSequence(tx, request.Session); request.Sequence > highest {
		tx.Set(encodeSequenceKey(request.Session), binary.BigEndian.AppendUint64(nil, request.Sequence))
	} else if request.Sequence != 0 && request.Sequence < highest {
		return result{minSequence: highest}
	}
	// Releases apply even at the limit, or the usage could never fall.
	var refusal error
	for _, update := range request.Holds {
		if !update.Release {
			if err := session.CheckUsage(tx, request.Volume, session.RecordBytes); err != nil {
				refusal = err
				continue
			}
		}
		target := address{format.VolumeID(request.Volume), format.FileID(update.File)}
		setHold(tx, hold{request.Session, target, update.Token}, !update.Release)
	}
	updateRetention(tx, request)
	return result{err: refusal}
}

// releaseSessionHolds releases a batch of the holds of an expired session, unless they are retained.
func releaseSessionHolds(tx kv.Writer, sessionID uint64, now cleanupTime) (more bool) {
	if !session.IsExpired(tx, sessionID) || advanceRetention(tx, sessionID, now) {
		return false
	}
	if getHoldSequence(tx, sessionID) != 0 {
		tx.Delete(encodeSequenceKey(sessionID))
	}
	var holds []hold
	prefix := encodeHoldPrefix(sessionID)
	tx.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, _ []byte) bool {
		holds = append(holds, decodeHold(key))
		return len(holds) < cleanupBatchSize
	})
	for _, h := range holds {
		setHold(tx, h, false)
	}
	return len(holds) == cleanupBatchSize
}

// releaseInodeHolds releases the holds of all sessions on target.
func releaseInodeHolds(tx kv.Writer, target address) {
	var holds []hold
	for sessionID := findNextHolder(tx, 0); sessionID != 0; sessionID = findNextHolder(tx, sessionID) {
		prefix := target.appendTo(encodeHoldPrefix(sessionID))
		tx.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, _ []byte) bool {
			holds = append(holds, decodeHold(key))
			return true
		})
	}
	for _, h := range holds {
		setHold(tx, h, false)
	}
}

// findNextHolder returns the lowest session above afterSession that has holds, or 0.
func findNextHolder(r kv.Reader, afterSession uint64) (sessionID uint64) {
	r.Scan(kv.GetPrefixEnd(encodeHoldPrefix(afterSession)), []byte{prefixHold + 1}, func(key, _ []byte) bool {
		sessionID = decodeHold(key).session
		return false
	})
	return sessionID
}

package session

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// maxClonedCount bounds the sessions that the shard has ended ahead of the cluster group. Past the
// limit, a clone's operation is still refused but its session is not ended.
const maxClonedCount = 1024

// idList is an ascending array of big-endian session IDs, which is searched without decoding.
type idList []byte

func (list idList) getCount() int { return len(list) / 8 }

func (list idList) getID(index int) uint64 { return binary.BigEndian.Uint64(list[8*index:]) }

func (list idList) findID(id uint64) (index int, found bool) {
	index = sort.Search(list.getCount(), func(i int) bool { return list.getID(i) >= id })
	return index, index < list.getCount() && list.getID(index) == id
}

func (list idList) decode() []uint64 {
	ids := make([]uint64, list.getCount())
	for i := range ids {
		ids[i] = list.getID(i)
	}
	return ids
}

// exclude returns a copy of list without the ascending ids, and those of them that it had.
func (list idList) exclude(ids []uint64) (remaining idList, excluded []uint64) {
	remaining = make(idList, 0, len(list))
	for _, id := range ids {
		if index, found := list.findID(id); found {
			remaining, excluded, list = append(remaining, list[:8*index]...), append(excluded, id), list[8*(index+1):]
		}
	}
	return append(remaining, list...), excluded
}

// liveSet is the shard's copy of wire.LiveSessions. It is one value, so that checking a session
// costs one cached read.
type liveSet struct {
	version, highestID uint64
	live               idList
	// cloned holds the sessions that this shard has ended and the cluster group has not.
	cloned idList
}

var liveSetKey = []byte{prefixLiveSet}

const liveSetHeaderSize = 24

func loadLiveSet(reader kv.Reader) liveSet {
	value := reader.Get(liveSetKey)
	if value == nil {
		return liveSet{}
	}
	lists, liveSize := value[liveSetHeaderSize:], binary.BigEndian.Uint64(value[16:])
	return liveSet{
		version:   binary.BigEndian.Uint64(value),
		highestID: binary.BigEndian.Uint64(value[8:]),
		live:      lists[:liveSize],
		cloned:    lists[liveSize:],
	}
}

func (set liveSet) store(tx kv.Writer) {
	var header [liveSetHeaderSize]byte
	binary.BigEndian.PutUint64(header[:], set.version)
	binary.BigEndian.PutUint64(header[8:], set.highestID)
	binary.BigEndian.PutUint64(header[16:], uint64(len(set.live)))
	tx.Set(liveSetKey, slices.Concat(header[:], []byte(set.live), []byte(set.cloned)))
}

// isClosed reports whether the cluster group has ended a session.
func (set liveSet) isClosed(id uint64) bool {
	if id > set.highestID {
		return false
	}
	_, found := set.live.findID(id)
	return !found
}

// IsExpired reports whether a session is over in this shard. Once true, it stays true.
func IsExpired(reader kv.Reader, id uint64) bool {
	set := loadLiveSet(reader)
	_, isCloned := set.cloned.findID(id)
	return isCloned || set.isClosed(id)
}

// GetVersion returns the version of the shard's copy of the live sessions.
func GetVersion(reader kv.Reader) uint64 { return loadLiveSet(reader).version }

// GetHighestID returns the highest session ID of that version.
func GetHighestID(reader kv.Reader) uint64 { return loadLiveSet(reader).highestID }

// ListCloned returns the cloned sessions that the cluster group has yet to close.
func ListCloned(reader kv.Reader) []uint64 { return loadLiveSet(reader).cloned.decode() }

func markCloned(tx kv.Writer, id uint64) {
	set := loadLiveSet(tx)
	if set.cloned.getCount() >= maxClonedCount {
		return
	}
	index, _ := set.cloned.findID(id)
	set.cloned = slices.Concat(set.cloned[:8*index], binary.BigEndian.AppendUint64(nil, id), set.cloned[8*index:])
	set.store(tx)
}

// SetLiveSessions replaces the shard's copy with a newer version, and adds to ListExpired the
// sessions that it ends and that have slots here. It ignores a difference from another version.
func SetLiveSessions(tx kv.Writer, sessions *wire.LiveSessions) error {
	previous := loadLiveSet(tx)
	if sessions.Version <= previous.version || sessions.BaseVersion != 0 && sessions.BaseVersion != previous.version {
		return nil
	}
	if sessions.HighestId < previous.highestID || !slices.IsSorted(sessions.Ids) {
		return errcode.New(errcode.InvalidArgument, "live sessions of version %d are unsorted, or their highest_id %d is below %d",
			sessions.Version, sessions.HighestId, previous.highestID)
	}
	next := liveSet{version: sessions.Version, highestID: sessions.HighestId}
	var candidates []uint64
	if sessions.BaseVersion == 0 {
		candidates = previous.live.decode()
	} else {
		next.live, candidates = previous.live.exclude(slices.Sorted(slices.Values(sessions.EndedIds)))
	}
	for _, id := range sessions.Ids {
		if id > previous.highestID || sessions.BaseVersion == 0 && !previous.isClosed(id) {
			next.live = binary.BigEndian.AppendUint64(next.live, id)
		}
	}
	for _, id := range previous.cloned.decode() {
		if !next.isClosed(id) {
			next.cloned = binary.BigEndian.AppendUint64(next.cloned, id)
		}
	}
	next.store(tx)
	if sessions.TracksDroppedSessions {
		trackDroppedSessions(tx, previous.highestID)
	}

	scanSessions(tx, prefixActive, previous.highestID, func(id uint64) bool {
		candidates = append(candidates, id)
		return id < next.highestID
	})
	ended := slices.DeleteFunc(candidates, func(id uint64) bool { return !next.isClosed(id) })
	if sessions.ServiceTimeNs > 0 {
		retainSessions(tx, ended, time.Duration(sessions.ServiceTimeNs))
	}
	for _, id := range ended {
		if key := makeSessionKey(prefixActive, id); tx.Get(key) != nil {
			tx.Delete(key)
			tx.Set(makeSessionKey(prefixExpired, id), []byte{})
		}
	}
	return nil
}

// ListExpired returns, in ascending order, up to limit sessions above afterID that await Forget.
func ListExpired(reader kv.Reader, afterID uint64, limit int) (ids []uint64) {
	scanSessions(reader, prefixExpired, afterID, func(id uint64) bool {
		ids = append(ids, id)
		return len(ids) < limit
	})
	return ids
}

func scanSessions(reader kv.Reader, prefix byte, afterID uint64, visit func(id uint64) bool) {
	reader.Scan(append(makeSessionKey(prefix, afterID), 0), []byte{prefix + 1}, func(key, _ []byte) bool {
		return visit(binary.BigEndian.Uint64(key[1:]))
	})
}

package format

import (
	"encoding/binary"
	"math/rand/v2"
)

// The initial shards are those that a cluster was created with. They share the files by ID. The ID of a file in a
// shard that was added later names it instead, so that adding shards moves no file and changes no route:
//
//	high 64 bits - low 64 bits * shardTagMultiplier = shardTag << 8 | (shard - 1)
//
// A random ID has that form with probability 2^-56. journal/shard-growth.md has the alternatives.
const (
	shardTag = 0x9c5e21b7d3a64f
	// shardTagMultiplier is even, which keeps the XOR of the two halves, the mount's inode number, unique in a shard.
	shardTagMultiplier = 0x9e3779b97f4a7c16
)

// NewFileIDAmong returns a random ID that each of shardCount shards is equally likely to hold.
func NewFileIDAmong(initialShardCount, shardCount uint32) FileID {
	if index := rand.Uint32N(shardCount); index >= initialShardCount {
		return NewFileIDInShard(initialShardCount, index+1)
	}
	return NewFileID()
}

// NewFileIDInShard returns a random ID that shard holds.
func NewFileIDInShard(initialShardCount, shard uint32) FileID {
	id := NewFileID()
	if shard > initialShardCount {
		binary.BigEndian.PutUint64(id[:8], binary.BigEndian.Uint64(id[8:])*shardTagMultiplier+(shardTag<<8|uint64(shard-1)))
	}
	for GetFileShard(id, initialShardCount) != shard {
		id = NewFileID()
	}
	return id
}

// GetFileShard returns the shard that holds the contents of file.
func GetFileShard(file FileID, initialShardCount uint32) uint32 {
	tag := binary.BigEndian.Uint64(file[:8]) - binary.BigEndian.Uint64(file[8:])*shardTagMultiplier
	if shard := 1 + uint32(tag&0xff); tag>>8 == shardTag && shard > initialShardCount {
		return shard
	}
	return GetInitialFileShard(file, initialShardCount)
}

// GetInitialFileShard is GetFileShard as feature level 0 computes it, without added shards.
func GetInitialFileShard(file FileID, initialShardCount uint32) uint32 {
	return 1 + uint32(binary.BigEndian.Uint64(file[:8])%uint64(initialShardCount))
}

// GetVolumeShard returns the shard that holds the directory tree of volume.
func GetVolumeShard(volume VolumeID, initialShardCount uint32) uint32 {
	return 1 + uint32(uint64(volume)%uint64(initialShardCount))
}

package storage

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// A put succeeds with two copies. So if writers took all the space that compaction frees on a nearly full cluster,
// each server would refuse a third of the puts and never have room to repair them. Instead a server refuses new puts
// while its repairs wait for space. Once two servers of a group do so, the writers wait.
const (
	// repairPriorityPeriod exceeds the pause between two pages of repairs.
	repairPriorityPeriod = 250 * time.Millisecond
	spaceRetryDelay      = 20 * time.Millisecond
	// maxSpaceWait exceeds the deletion delay and a round of compaction.
	maxSpaceWait = 20 * time.Second
)

// repairPriority holds the time until which new puts are refused, or nil.
type repairPriority struct{ endTime atomic.Pointer[time.Time] }

func (p *repairPriority) extend() { p.endTime.Store(new(time.Now().Add(repairPriorityPeriod))) }

func (p *repairPriority) isActive() bool {
	endTime := p.endTime.Load()
	return endTime != nil && (time.Now().Before(*endTime) || !p.endTime.CompareAndSwap(endTime, nil))
}

// isShortageTemporary reports whether err is a lack of space that compaction and the delayed deletions will end.
func (s *Server) isShortageTemporary(err error) bool {
	shortage, ok := errors.AsType[*fragment.InsufficientSpaceError](err)
	return ok && shortage.MissingBytes <= s.deletions.byteCount.Load()
}

// convertShortage replaces NoSpace by Overloaded, which clients retry with backoff, if the shortage is temporary, or
// if an eviction from the trash may make room for the put.
func (s *Server) convertShortage(err error) error {
	if _, ok := errors.AsType[*fragment.InsufficientSpaceError](err); !ok {
		return err
	}
	if s.isShortageTemporary(err) {
		return errcode.New(errcode.Overloaded, "storage server %q has no space until it has freed its garbage", s.config.Name)
	}
	if s.hasTrash.Load() {
		s.awaitsTrashEviction.Store(true)
		return errcode.New(errcode.Overloaded, "storage server %q has no space until files are evicted from the trash", s.config.Name)
	}
	s.hasRefusedPut.Store(true)
	return err
}

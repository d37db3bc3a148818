package storage

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// quarantineDirectoryName is the directory of displaced blocks on a drive. The name of each file is its
// wire.FragmentRange in hexadecimal.
const quarantineDirectoryName = "quarantine"

// maxQuarantinedBlocks bounds the quarantine directory. While it is full, reports replace nothing.
const maxQuarantinedBlocks = pageSize

// handleReportDamage takes a report as a reason to look, never as proof, since a keyless server
// cannot authenticate a block. One that fails its checksum is left to repairDamaged. One that passes
// is replaced only if both other replicas agree against it. Even they could share one bad copy, so
// the replaced bytes stay in the quarantine directory for as long as the block is referenced.
func (s *Server) handleReportDamage(ctx context.Context, caller rpc.Peer, request *wire.ReportDamageRequest) (*wire.Empty, error) {
	current, err := s.getAssignment(ctx)
	if err != nil {
		return nil, err
	}
	r, err := current.parseRange(request.Range)
	if err != nil || current.roles[r.Group] != roleServing {
		return &wire.Empty{}, err
	}
	if err := s.damageLock.Acquire(ctx, 1); err != nil {
		return nil, errcode.New(errcode.Overloaded, "earlier damage reports are still being checked")
	}
	defer s.damageLock.Release(1)

	local := make([]byte, getRangeSize(r))
	if err := s.store.Read(r, local); errors.Is(err, errcode.Corrupt) || errors.Is(err, errcode.DataMissing) {
		return &wire.Empty{}, nil
	} else if err != nil {
		return nil, err
	}
	var copies [][]byte
	for _, server := range current.Groups[r.Group].Servers {
		if server != current.self {
			sealedBlocks, err := s.readPeer(ctx, current.Servers[server], r)
			if err != nil {
				return nil, errcode.New(errcode.Unavailable, "compare the reported blocks with server %q: %v", current.Servers[server].Name, err)
			}
			copies = append(copies, sealedBlocks)
		}
	}
	for index := range int(r.BlockCount) {
		start, end := index*format.SealedBlockSize, (index+1)*format.SealedBlockSize
		majority := copies[0][start:end]
		if !bytes.Equal(majority, copies[1][start:end]) || bytes.Equal(majority, local[start:end]) {
			continue
		}
		block := r
		block.FirstBlock, block.BlockCount = r.FirstBlock+uint64(index), 1
		s.config.Logger.Warn("replacing a block that differs from both other replicas", "reporter", caller.Name,
			"file", block.File, "block_index", block.FirstBlock, "write_id", block.WriteID)
		if err := s.replaceBlock(ctx, block, local[start:end], majority); err != nil {
			return nil, err
		}
	}
	return &wire.Empty{}, nil
}

// replaceBlock leaves a block that is not referenced alone: storeCopy is for committed blocks only.
func (s *Server) replaceBlock(ctx context.Context, block fragment.Range, local, majority []byte) error {
	resolutions, err := s.resolveBlocks(ctx, []blockSet{{key: block.Key(), blocks: block.Blocks()}})
	if err != nil || resolutions[0].referenced.IsEmpty() {
		return err
	}
	directory := s.getQuarantineDirectory()
	if err := disk.CreateSubdirectory(s.config.FS, directory); err != nil {
		return err
	}
	names, err := s.config.FS.List(directory)
	if err != nil {
		return err
	}
	if len(names) >= maxQuarantinedBlocks {
		return errcode.New(errcode.NoSpace, "%s has reached its limit of %d blocks", directory, maxQuarantinedBlocks)
	}
	encoded, err := encodeRange(block).MarshalVT()
	if err != nil {
		return err
	}
	// The first copy that was displaced is the one to keep.
	name := hex.EncodeToString(encoded)
	if !slices.Contains(names, name) {
		if err := disk.WriteFile(s.config.FS, directory, name, local); err != nil {
			return err
		}
	}
	if err := s.store.MarkDamaged(block); err != nil {
		return err
	}
	return s.storeCopy(ctx, block, majority)
}

// getQuarantineDirectory returns the directory for newly displaced blocks.
func (s *Server) getQuarantineDirectory() string {
	return s.config.FS.PathJoin(s.store.ListDirectories()[0], quarantineDirectoryName)
}

// cleanQuarantine removes the quarantined blocks that are no longer referenced.
func (s *Server) cleanQuarantine(ctx context.Context) (err error) {
	for _, directory := range s.store.ListDirectories() {
		err = errors.Join(err, s.cleanQuarantineDirectory(ctx, s.config.FS.PathJoin(directory, quarantineDirectoryName)))
	}
	return err
}

func (s *Server) cleanQuarantineDirectory(ctx context.Context, directory string) error {
	names, err := s.config.FS.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var paths []string
	var sets []blockSet
	for _, name := range names[:min(len(names), maxQuarantinedBlocks)] {
		var encoded wire.FragmentRange
		if decoded, err := hex.DecodeString(name); err != nil || encoded.UnmarshalVTUnsafe(decoded) != nil {
			continue
		}
		if block, err := s.assignment.Load().parseRange(&encoded); err == nil {
			paths = append(paths, s.config.FS.PathJoin(directory, name))
			sets = append(sets, blockSet{key: block.Key(), blocks: block.Blocks()})
		}
	}
	resolutions, err := s.resolveBlocks(ctx, sets)
	for index, resolution := range resolutions {
		if resolution.referenced.IsEmpty() {
			if err := s.refreshAssignment(ctx); err != nil { // See findGarbage.
				return err
			}
			err = errors.Join(err, s.config.FS.Remove(paths[index]))
		}
	}
	return err
}

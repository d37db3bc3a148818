package storage

// Storage servers record the highest number that a forced rejoin has reserved, because every metadata server that
// knows it may be lost before the next one.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/disk"
)

const (
	// recoveryDirectoryName keeps the writes apart from those of the drive's other files (see disk.WriteFile).
	recoveryDirectoryName  = "recovery"
	recoveryNumberFileName = "number"
)

func (s *Server) handleRaiseRecoveryNumber(ctx context.Context, _ rpc.Peer, request *wire.RecoveryNumber) (*wire.RecoveryNumber, error) {
	if request.Number > format.MaxRecoveryNumber {
		return nil, errcode.New(errcode.InvalidArgument, "number is %d, limit %d", request.Number, format.MaxRecoveryNumber)
	}
	// The servers that a recovery leaves out must not resume on their own.
	if request.Number != 0 {
		if err := s.config.Memory.RevokeAll(); err != nil {
			return nil, err
		}
	}
	if err := s.requireMetaNames(ctx, request.MetaNames); err != nil {
		return nil, err
	}
	if err := s.recoveryNumberLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.recoveryNumberLock.Release(1)
	response := &wire.RecoveryNumber{RevokedAdministrators: s.gate.ListRevokedAdministrators()}
	for _, driveDirectory := range s.store.ListDirectories() {
		number, err := s.raiseRecoveryNumber(s.config.FS.PathJoin(driveDirectory, recoveryDirectoryName), request.Number)
		if err != nil {
			return nil, fmt.Errorf("the recovery number in %s: %w", driveDirectory, err)
		}
		names, err := s.readMetaNames(driveDirectory)
		if err != nil {
			return nil, fmt.Errorf("the metadata servers in %s: %w", driveDirectory, err)
		}
		response.Number, response.MetaNames = max(response.Number, number), append(response.MetaNames, names...)
	}
	return response, nil
}

func (s *Server) raiseRecoveryNumber(directory string, minimum uint32) (number uint32, err error) {
	file, err := s.config.FS.Open(s.config.FS.PathJoin(directory, recoveryNumberFileName))
	if err == nil {
		_, err = fmt.Fscanln(file, &number)
		_ = file.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if number >= minimum {
		return number, nil
	}
	if err := disk.CreateSubdirectory(s.config.FS, directory); err != nil {
		return 0, err
	}
	return minimum, disk.WriteFile(s.config.FS, directory, recoveryNumberFileName, fmt.Appendln(nil, minimum))
}

// handleClaim makes the server a witness of a metadata server's restarts.
func (s *Server) handleClaim(_ context.Context, caller rpc.Peer, claim *wire.IncarnationClaim) (*wire.WitnessRecord, error) {
	if claim.Name != caller.Name {
		return nil, errcode.New(errcode.PermissionDenied, "%q made a claim for metadata server %q", caller.Name, claim.Name)
	}
	return s.config.Memory.RecordClaim(claim)
}

package session

// A recovery or a promotion can lose the last records of a keyring, and give their epoch numbers to other keys. Both end
// every session. So keys that the cluster had after a session began are the volume's for as long as that session lasts, and
// no operation of a session begins before that is verified.

import (
	"bytes"
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// loadedKeys are the keys of one keyring. They are immutable.
type loadedKeys struct {
	*seal.Keys
	// lastRecord is the signed record of the newest epoch.
	lastRecord []byte
	// sessionID began before the cluster last returned lastRecord. It is 0 if there was no session.
	sessionID uint64
}

func newLoadedKeys(opened *keyring.Keyring, sessionID uint64) *loadedKeys {
	return &loadedKeys{Keys: opened.Keys(), lastRecord: opened.GetLastRecord(), sessionID: sessionID}
}

func (v *Volume) needsVerification(keys *loadedKeys, sessionID uint64) bool {
	return sessionID != 0 && keys.sessionID != sessionID && !v.HasOwnKeyring
}

// verifyKeys fails unless the keys of v are the volume's in the session sessionID. It sends at most one request per session.
func (v *Volume) verifyKeys(ctx context.Context, sessionID uint64) error {
	if !v.needsVerification(v.keys.Load(), sessionID) {
		return nil
	}
	ctx, cancel := v.Client.WithTimeout(ctx)
	defer cancel()
	if err := v.verification.Acquire(ctx, 1); err != nil {
		return errcode.New(errcode.Unavailable, "verify the keys of volume %q: %v", v.name, err)
	}
	defer v.verification.Release(1)
	for current := v.keys.Load(); v.needsVerification(current, sessionID); current = v.keys.Load() {
		if err := v.checkLastRecord(ctx, current); err != nil {
			return err
		}
		// A load of the keyring that may precede the session started from current or earlier keys, so its swap now fails.
		v.keys.CompareAndSwap(current, &loadedKeys{Keys: current.Keys, lastRecord: current.lastRecord, sessionID: sessionID})
	}
	return nil
}

func (v *Volume) checkLastRecord(ctx context.Context, keys *loadedKeys) error {
	if keys.Epoch() == 1 {
		return nil // The first record cannot be lost without the volume's ID.
	}
	stored, err := CallCluster(ctx, v.Client, wire.GetVolume, &wire.GetVolumeRequest{Name: v.name, AfterEpoch: keys.Epoch() - 1})
	switch {
	case errors.Is(err, errcode.NotFound):
		return errcode.New(errcode.FileDeleted, "volume %q was deleted", v.name)
	case err != nil:
		return err
	case format.VolumeID(stored.Id) != v.ID:
		return v.newRecreatedError()
	case len(stored.Keyring) == 0 || !bytes.Equal(stored.Keyring[0], keys.lastRecord):
		return v.newLostKeyError(keys)
	}
	return nil
}

func (v *Volume) newLostKeyError(keys *loadedKeys) error {
	return errcode.New(errcode.Corrupt, "a recovery, restore or promotion has lost key epoch %d of volume %q, which this client has loaded; restart the client", keys.Epoch(), v.name)
}

func (v *Volume) newRecreatedError() error {
	return errcode.New(errcode.FileDeleted, "volume %q was deleted and created again", v.name)
}

// guardKeys returns guard, preceded by verifyKeys.
func (v *Volume) guardKeys(guard Guard) Guard {
	return func(ctx context.Context, sessionID uint64) error {
		if err := v.verifyKeys(ctx, sessionID); err != nil {
			return err
		}
		return guard(ctx, sessionID)
	}
}

// RunOperation is Client.RunOperation for a change of the volume's directory tree.
func (v *Volume) RunOperation(ctx context.Context, guard Guard, send func(context.Context, *wire.OperationID) error) (recorded []byte, err error) {
	return v.Client.RunOperation(ctx, v.Shard, v.guardKeys(guard), send)
}

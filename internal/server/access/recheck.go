package access

// A request that has passed the gate can wait on the server for longer than a revocation takes. The key epoch fence
// stops it only if its commit has ciphertext of the old epoch, which a combiner's commit has not.

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// GetVersion returns the version of the newest entry of the access log that the gate has applied.
func (g *Gate) GetVersion() uint64 { return g.version.Load() }

// GetRevocationCount returns how many revocations of administrators the gate has applied. They start no key epoch.
// If caller was revoked since the gate admitted its request, the result fails CheckRevocationCount.
func (g *Gate) GetRevocationCount(caller rpc.Peer) uint64 {
	count := g.revocationCount.Load()
	if count > 0 && !caller.IsMember && containsKey(&g.revokedAdministrators, caller.Name) {
		return count - 1
	}
	return count
}

// CheckRevocationCount fails if an administrator was revoked since GetRevocationCount returned count. The client then
// sends its request again, through the gate.
func (g *Gate) CheckRevocationCount(count uint64) error {
	if g.revocationCount.Load() != count {
		return errcode.New(errcode.Unavailable, "an administrator was revoked while the request waited")
	}
	return nil
}

// HasAccessChanged reports whether caller may have lost its role in volume since the gate admitted its value sealed.
// It does not block. It includes each change up to the newest key epoch of any request that the gate has admitted.
func (g *Gate) HasAccessChanged(caller rpc.Peer, volume uint64, sealed []byte) bool {
	key := membership{caller.Name, volume}
	if !caller.IsMember {
		if containsKey(&g.revokedAdministrators, caller.Name) {
			return true
		}
		key.principal = "" // An administrator's certificate does not identify its device.
	}
	epoch := Requirement{}.WithSealed(sealed).KeyEpoch
	var changeEpoch uint32
	return loadFact(&g.roleChangeEpochs, key, &changeEpoch) && epoch < changeEpoch ||
		loadFact(&g.roleChangeEpochs, membership{everyPrincipal, volume}, &changeEpoch) && epoch < changeEpoch
}

// everyPrincipal is the principal of an exposure, whose entry of the access log does not name the devices.
const everyPrincipal = "*"

func (g *Gate) recordRoleChange(change *wire.AccessChange) {
	if change.Recovery {
		g.roleChangeEpochs.Clear() // A volume can have returned to an earlier epoch.
	}
	// Before the first lease no request has been admitted.
	if change.ExposedKeyEpoch != 0 && g.leaseEnd.Load() != 0 {
		g.roleChangeEpochs.Store(membership{everyPrincipal, change.Volume}, change.ExposedKeyEpoch+1)
	}
	if change.KeyEpoch == 0 || len(change.Principals) == 0 || g.leaseEnd.Load() == 0 {
		return
	}
	g.roleChangeEpochs.Store(membership{volume: change.Volume}, change.KeyEpoch)
	for _, principal := range change.Principals {
		g.roleChangeEpochs.Store(membership{principal, change.Volume}, change.KeyEpoch)
	}
}

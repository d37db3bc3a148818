package cluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

var errOperatorFailback error = errcode.New(errcode.PermissionDenied, "a failback overwrites the volumes of the former primary, so its first run needs that cluster's configuration with the administrator's identity")

// authorizeOverwrite sets MayOverwrite if, in each volume that command concerns, the proven device is an administrator
// or a creator under its root key. An operator could otherwise erase a primary by making it a standby.
func (s *service) authorizeOverwrite(ctx context.Context, command *wire.SiteCommand) error {
	deviceKey, err := chain.VerifyDeviceProof(s.node.GetClusterID(), command.DeviceProof)
	var rootKey []byte
	if signed := command.CreatorApproval; verifySignature(chain.KindApproval, 0, signed) == nil {
		if approval := (storedApproval{signed: signed}).decode(); bytes.Equal(approval.DeviceKey, deviceKey) {
			rootKey = approval.Signer
		}
	}
	if command.DeviceProof, command.CreatorApproval, command.MayOverwrite = nil, nil, false; err != nil {
		return nil //nolint:nilerr // The state machine refuses the commands that need the proof.
	}
	return s.group.Read(ctx, func(reader kv.Reader) error {
		mayOverwrite := func(volume *wire.Volume) bool {
			return getRole(reader, deviceKey, volume.GetName()) == wire.Role_ADMIN || rootKey != nil && bytes.Equal(rootKey, getRootKey(reader, volume.GetId()))
		}
		if volume := command.GetKeepChanges(); volume != nil {
			command.MayOverwrite = mayOverwrite(findVolume(reader, volume.Id))
		} else if GetSite(reader).Role == wire.Site_FENCED {
			command.MayOverwrite = !slices.ContainsFunc(listKeys(reader, []byte{prefixVolume}), func(key []byte) bool {
				return !mayOverwrite(wire.DecodeStored[wire.Volume](reader.Get(key)))
			})
		}
		command.MayOverwrite = command.MayOverwrite && !isDisabled(reader, deviceKey)
		return nil
	})
}

func getUnmirroredName(site *wire.Site) string { return fmt.Sprint("unmirrored-", site.Epoch) }

// chooseLocalName returns the name of a snapshot that becomes local. From feature level 4 on it is unused, and has at most MaxNameSize bytes.
func chooseLocalName(reader kv.Reader, site *wire.Site, volume uint64, name string) string {
	prefixed := getUnmirroredName(site) + "-" + name
	name = prefixed
	for number := 1; site.FeatureLevel >= format.FeatureLevel4 && (len(name) > MaxNameSize || findSnapshot(reader, volume, name) != nil); number++ {
		suffix := fmt.Sprint("-", number)
		name = strings.ToValidUTF8(prefixed[:min(len(prefixed), MaxNameSize-len(suffix))], "") + suffix
	}
	return name
}

func (s *service) createUnmirroredSnapshot(ctx context.Context, peer rpc.Peer, volume uint64) error {
	site, err := s.handleGetSite(ctx, peer, nil)
	if err != nil {
		return err
	}
	if site.Role != wire.Site_FENCED {
		return newRoleConflict(site)
	}
	info := &wire.SnapshotInfo{Name: getUnmirroredName(site), Token: uint64(site.Epoch), IsLocal: true}
	_, err = s.createSnapshot(ctx, rpc.NoMutation, peer.Name, &wire.PendingSnapshot{Volume: volume, Info: info, IsMirror: true})
	return err
}

// keepChanges gives a volume of a former primary the checkpoint to which a promotion would roll it back. Its later snapshots
// become local. If it lacks request.Checkpoint, the snapshot of its unmirrored changes is the checkpoint, or else the present one.
func keepChanges(tx kv.Writer, site *wire.Site, request *wire.SiteCommand_Volume) error {
	if site.Role != wire.Site_FENCED || site.IsPlanned {
		return newRoleConflict(site)
	}
	volume, err := loadStoredVolume(tx, request.GetId(), true)
	if err != nil {
		return err
	}
	if request.Undeletes {
		if purgeTime := getPurgeTime(tx, volume.Name); purgeTime != 0 {
			clearDeletion(tx, volume, purgeTime)
		}
		return nil
	}
	kept, name := &wire.MirroredVolume{IsDiverged: request.IsDiverged, IsForked: request.IsForked}, getUnmirroredName(site)
	published := listSnapshots(tx, request.Id)
	candidates := slices.Concat(listRetained(loadMirrored(tx, request.Id)), published)
	if index := slices.IndexFunc(candidates, func(info *wire.SnapshotInfo) bool { return info.Id == request.Checkpoint }); index >= 0 {
		kept.Checkpoint = candidates[index]
	} else if kept.IsDiverged = true; request.NeedsSnapshot {
		kept.Checkpoint = findSnapshot(tx, request.Id, name)
	}
	lastMirroredID := request.Checkpoint
	if site.FeatureLevel >= format.FeatureLevel4 {
		lastMirroredID = max(lastMirroredID, request.SnapshotFloor)
		if kept.Checkpoint = cmp.Or(kept.Checkpoint, loadMirrored(tx, request.Id).Checkpoint); kept.Checkpoint.GetIsLocal() {
			local := kept.Checkpoint
			kept.Checkpoint = &wire.SnapshotInfo{Id: local.Id}                               // It is no instant of the successor.
			if storeMirrored(tx, request.Id, kept); request.IsForked && local.Name == name { // Members could not decrypt it.
				unpublishSnapshot(tx, request.Id, local)
			}
		}
	}
	storeMirrored(tx, request.Id, kept)
	if site.FeatureLevel >= format.FeatureLevel4 && kept.IsDiverged && (kept.Checkpoint.GetTimeNs() == 0 || volume.HasLostNames) {
		storeCheckpointKeyring(tx, volume)
	}
	if request.IsForked { // The snapshot of the finished backup would last as long as the mirror's session.
		discardTemporarySnapshots(tx, request.Id)
	}
	for _, info := range published {
		switch isLater := info.Id > lastMirroredID; {
		case info.IsLocal:
		case isLater && request.IsForked && info.Hold == nil:
			unpublishSnapshot(tx, request.Id, info)
		case isLater || slices.Contains(request.HeldSnapshots, info.Id):
			tx.Delete(encodeSnapshotKey(request.Id, info.Name))
			info.Name, info.IsLocal, info.IntervalSeconds = chooseLocalName(tx, site, request.Id, info.Name), true, 0
			if info.HasOwnKeyring = isLater && request.IsForked; info.HasOwnKeyring {
				storeSnapshotKeyring(tx, info.Id, volume)
			}
			storeSnapshot(tx, request.Id, info)
		}
	}
	return nil
}

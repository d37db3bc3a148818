package cluster

// From feature level 3 on, the placement map changes by differences. The cluster group keeps the newest, so any
// replica can bring a node's map up to date with bytes in proportion to what has changed.

import (
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// retainedChangeCount covers over 4 minutes at one change per tick. An idle client asks every minute.
	retainedChangeCount = 1024
	// maxUnrequestedGroups is the size of the largest map, about 15 KB, that is sent to a caller who needs only its summary.
	maxUnrequestedGroups = 1024
)

func newPlacementCommand(previous, next *wire.PlacementMap) *wire.ClusterCommand {
	if previous.MetaFeatureLevel < format.FeatureLevel3 {
		return &wire.ClusterCommand{SetPlacement: next}
	}
	return &wire.ClusterCommand{ChangePlacement: placement.ComputeChange(previous, next)}
}

func applyChangePlacement(tx kv.Writer, change *wire.PlacementChange) error {
	next, err := placement.ApplyChanges(GetPlacement(tx), change)
	if err != nil {
		return err
	}
	tx.Set(encodeIDKey(prefixPlacementChange, next.Epoch), wire.MustMarshal(change))
	if next.Epoch > retainedChangeCount {
		tx.Delete(encodeIDKey(prefixPlacementChange, next.Epoch-retainedChangeCount))
	}
	return applySetPlacement(tx, next)
}

// listPlacementChanges returns the changes from the map of knownEpoch to the current one. It returns nil if any is not
// retained, or if they are larger than the map.
func listPlacementChanges(reader kv.Reader, knownEpoch uint64) (changes []*wire.PlacementChange) {
	epoch := GetPlacementEpoch(reader)
	if knownEpoch >= epoch || epoch-knownEpoch > retainedChangeCount {
		return nil
	}
	remainingBytes := len(reader.Get([]byte{prefixPlacement}))
	for knownEpoch++; knownEpoch <= epoch; knownEpoch++ {
		value := reader.Get(encodeIDKey(prefixPlacementChange, knownEpoch))
		if remainingBytes -= len(value); value == nil || remainingBytes < 0 {
			return nil
		}
		changes = append(changes, wire.DecodeStored[wire.PlacementChange](value))
	}
	return changes
}

// describePlacement returns what a caller with the map of knownEpoch needs for current or a later one: nothing, a map or changes.
func (s *service) describePlacement(current *wire.PlacementMap, knownEpoch uint64, acceptsChanges bool) (whole *wire.PlacementMap, changes []*wire.PlacementChange) {
	switch {
	case knownEpoch == current.Epoch:
		return nil, nil
	case knownEpoch == wire.SummaryEpoch && len(current.Groups) > maxUnrequestedGroups:
		return placement.Summarize(current), nil
	case acceptsChanges:
		_ = s.group.ReadLocal(func(reader kv.Reader) error { // A failure stops the node.
			changes = listPlacementChanges(reader, knownEpoch)
			return nil
		})
	}
	if changes != nil {
		return nil, changes
	}
	return current, nil
}

// updatePlacementCopy returns the map that reader has. It shares memory with known, which may be nil.
func updatePlacementCopy(reader kv.Reader, known *wire.PlacementMap) *wire.PlacementMap {
	if changes := listPlacementChanges(reader, known.GetEpoch()); changes != nil {
		if updated, err := placement.ApplyChanges(known, changes...); err == nil {
			return updated
		}
	}
	return GetPlacement(reader)
}

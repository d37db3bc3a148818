package namespace

// A shard cannot merge sealed attributes, so n clients that change one inode at once would need n rounds
// of compare-and-swap. Thomas's write rule ends them all in one: a change whose fields a concurrent change
// has set is ordered just before that one, and so has nothing left to store. See journal/contended-inodes.md.

// getFieldMask returns the fields that change sets, as in wire.InodeAttributes.changed_fields.
func (change AttributeChange) getFieldMask() (mask uint32) {
	for bit, isSet := range []bool{change.Mode != nil, change.UID != nil, change.GID != nil, change.AccessTime != nil, change.ModifyTime != nil, change.BirthTime != nil, change.DOSAttributes != nil, change.DOSChangeTime != nil} {
		if isSet {
			mask |= 1 << bit
		}
	}
	return mask
}

// inodeVersion identifies a state of an inode's attributes and contents.
type inodeVersion struct{ attributeVersion, generation uint64 }

// getVersion has a valid generation only if the view of a regular file includes its state.
func (o openedInode) getVersion() inodeVersion {
	version := inodeVersion{o.view.Inode.Attributes.GetVersion(), o.view.Inode.Generation}
	if o.view.State != nil {
		version.generation = o.view.State.Generation
	}
	return version
}

// isOverwrittenIn reports whether the last change to current has set every field of change, and has
// followed start, which the caller of change read after its call began.
func (change AttributeChange) isOverwrittenIn(current openedInode, start inodeVersion) bool {
	attributes := current.attributes
	// A modification time is ordered before the writes that followed its generation, however late it was stored.
	isTimeLater := change.ModifyTime == nil || attributes.ModifyGeneration >= start.generation
	return attributes.ChangeVersion > start.attributeVersion && change.getFieldMask()&^attributes.ChangedFields == 0 && isTimeLater
}

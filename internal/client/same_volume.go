package client

// IsSameVolume reports whether v and other are known to be states of one volume in one cluster. A restored copy in
// another cluster has the same ID, so they must have one client.
func (v *Volume) IsSameVolume(other *Volume) bool {
	return v.client == other.client && v.opened.ID == other.opened.ID
}

package fsck

import (
	"maps"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Checkpoint is the progress of a check, which can be stored as JSON. The zero value starts a new check.
//
// A listing is the ranges that one shard references in one placement group. Its index is
// (shard - 1) * group count + group.
type Checkpoint struct {
	ClusterID    uint64 `json:"cluster_id"`
	ListingCount int    `json:"listing_count"`
	// NextListing is the index of the first listing that has not started.
	NextListing int `json:"next_listing"`
	// PageTokens has the token of the next page of each listing that has started and is incomplete.
	PageTokens map[int][]byte `json:"page_tokens"`
	// Report covers the completed pages.
	Report Report `json:"report"`
}

// IsValid reports whether c is a state that a started check can have.
func (c *Checkpoint) IsValid() bool {
	for index := range c.PageTokens {
		if index < 0 || index >= c.NextListing {
			return false
		}
	}
	return c.PageTokens != nil && c.ListingCount > 0 && c.NextListing >= 0 && c.NextListing <= c.ListingCount
}

// GetCompletedPercent returns the percentage of the listings that are complete, rounded down.
func (c *Checkpoint) GetCompletedPercent() int {
	return 100 * (c.NextListing - len(c.PageTokens)) / max(c.ListingCount, 1)
}

// bindCluster initializes a zero checkpoint for cluster, and rejects one that belongs to another cluster.
func (c *Checkpoint) bindCluster(cluster *wire.ClusterInfo) error {
	clusterID, listingCount := cluster.Placement.GetClusterId(), int(cluster.CountShards())*len(cluster.Placement.GetGroups())
	if c.ListingCount == 0 {
		*c = Checkpoint{ClusterID: clusterID, ListingCount: listingCount, PageTokens: map[int][]byte{}}
	}
	if c.ClusterID != clusterID || c.ListingCount != listingCount {
		return errcode.New(errcode.InvalidArgument, "checkpoint has cluster_id %d and listing_count %d, expected this cluster's %d and %d",
			c.ClusterID, c.ListingCount, clusterID, listingCount)
	}
	return nil
}

// listIncomplete returns the indices of the incomplete listings in ascending order.
func (c *Checkpoint) listIncomplete() []int {
	indices := slices.Sorted(maps.Keys(c.PageTokens))
	for index := c.NextListing; index < c.ListingCount; index++ {
		indices = append(indices, index)
	}
	return indices
}

// startListing returns the token of a listing's next page. Listings start in ascending order of index.
func (c *Checkpoint) startListing(index int) []byte {
	if index == c.NextListing {
		c.PageTokens[index] = nil
		c.NextListing++
	}
	return c.PageTokens[index]
}

func (c *Checkpoint) addPage(listingIndex int, nextPageToken []byte, report *Report) {
	c.Report.merge(report)
	if len(nextPageToken) == 0 {
		delete(c.PageTokens, listingIndex)
	} else {
		c.PageTokens[listingIndex] = slices.Clone(nextPageToken)
	}
}

package wire

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// MaxTreeRecords is the number of keys that one ExportRecords or ImportRecords can have.
const MaxTreeRecords = 128

// Methods of the mirror. The cluster group serves the first four.
var (
	GetSite = rpc.NewMethod[GetSiteRequest, Site](240, "GetSite", rpc.RoleMeta, rpc.RoleClient, rpc.RoleMeta)
	// GetSiteEpoch ignores its request, and gives every certificate the fields that a fence needs. Earlier releases lack it.
	GetSiteEpoch        = rpc.NewMethod[GetSiteRequest, Site](264, "GetSiteEpoch", rpc.RoleMeta, rpc.RoleClient)
	ChangeSite          = rpc.NewMethod[SiteCommand, SiteResponse](241, "ChangeSite", rpc.RoleMeta, rpc.RoleClient, rpc.RoleMeta)
	ReadCatalog         = rpc.NewMethod[ReadCatalogRequest, CatalogPage](242, "ReadCatalog", rpc.RoleMeta, rpc.RoleClient)
	ListMirroredVolumes = rpc.NewMethod[ListMirroredVolumesRequest, ListMirroredVolumesResponse](243, "ListMirroredVolumes", rpc.RoleMeta, rpc.RoleClient)
	ListChangedVolumes  = rpc.NewMethod[ListChangedVolumesRequest, ListChangedVolumesResponse](244, "ListChangedVolumes", rpc.RoleMeta, rpc.RoleClient)
	ExportRecords       = rpc.NewMethod[ExportRecordsRequest, ExportRecordsResponse](245, "ExportRecords", rpc.RoleMeta, rpc.RoleClient)
	ImportRecords       = rpc.NewMethod[ImportRecordsRequest, ImportRecordsResponse](246, "ImportRecords", rpc.RoleMeta, rpc.RoleClient)
	ImportWindow        = rpc.NewMethod[ImportWindowRequest, Empty](247, "ImportWindow", rpc.RoleMeta, rpc.RoleClient)
)

// IsConsistent reports whether a standby's catalog is one that the primary has had. The cursor may be nil.
func (c *CatalogCursor) IsConsistent() bool {
	return c != nil && len(c.ScanKey) == 0 && c.Position >= c.ConsistentPosition
}

// HasWholeCatalog reports whether a standby's tables are those of one instant, so that it can be promoted.
func (s *Site) HasWholeCatalog() bool { return s.Catalog.IsConsistent() || s.IsStaging }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ReadCatalogRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ListMirroredVolumesRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ExportRecordsRequest) EstimateResponseMemory() int64 { return pageMemory }

// GetNextEpoch returns the epoch that a promotion of the cluster starts. A primary that is fenced for a planned promotion
// skips the one that its standby may have started.
func (s *Site) GetNextEpoch() uint32 {
	switch {
	case s.Role == Site_PROMOTING:
		return s.Epoch
	case s.Role == Site_FENCED && s.IsPlanned:
		return s.Epoch + 2
	}
	return s.Epoch + 1
}

// CheckStandby fails if a primary has a standby other than the cluster with clusterID.
func (s *Site) CheckStandby(clusterID uint64) error {
	if s.PeerId != 0 && s.PeerId != clusterID {
		return errcode.New(errcode.Exists, "the primary has another standby, at %v; if that is gone for good, run 'blindfs mirror detach'", s.PeerAddresses)
	}
	return nil
}

// IsRivalOf reports whether one of two paired clusters is a primary in the epoch that the other has skipped, or has started too.
// Their epochs then do not tell which was promoted last.
func (s *Site) IsRivalOf(peer *Site) bool {
	if s.Role == Site_PRIMARY && peer.Role == Site_PRIMARY && s.Epoch == peer.Epoch {
		return s.Epoch > 0 // A standby is a primary of epoch 0 until it first follows.
	}
	hasSkipped := func(later, earlier *Site) bool {
		return later.SkippedEpoch != 0 && later.Epoch == later.SkippedEpoch+1 && earlier.Epoch == later.SkippedEpoch && earlier.Role == Site_PRIMARY
	}
	return hasSkipped(s, peer) || hasSkipped(peer, s)
}

// GetFencingEpoch returns the epoch that a cluster learns from peer, which fences it if that exceeds its own. Rivals both learn
// one that neither has, so that an operator chooses between them.
func (s *Site) GetFencingEpoch(peer *Site) uint32 {
	if s.IsRivalOf(peer) {
		return max(s.Epoch, peer.Epoch) + 1
	}
	return peer.Epoch
}

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*GetSiteRequest) EstimateResponseMemory() int64 { return viewMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*SiteCommand) EstimateResponseMemory() int64 { return extendedViewMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ListChangedVolumesRequest) EstimateResponseMemory() int64 { return extendedViewMemory }

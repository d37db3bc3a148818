package mirror

import (
	"context"
	"crypto/sha256"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// trimRecordCount is the number of applied records from which the primary's log is trimmed.
const trimRecordCount = 256

type catalog struct {
	// lock guards cursor, hasScanned and copiedNumber.
	lock   *semaphore.Weighted
	cursor *wire.CatalogCursor
	// hasScanned is set from a scan until the primary knows the holds that the scan has made local.
	hasScanned bool
	// begunCount numbers the copies, and copiedNumber is the last one that has succeeded.
	begunCount   atomic.Uint64
	copiedNumber uint64
	// trimLimit is the highest position through which the primary can have trimmed its log without a detach since attach.
	trimLimit atomic.Uint64
}

// copyCatalog returns once the standby has the catalog of an instant after the call began, at which isAttached held.
// Concurrent callers share copies.
func (m *mirror) copyCatalog(ctx context.Context) error {
	c, begunCount := &m.catalog, m.catalog.begunCount.Load()
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.lock.Release(1)
	if c.copiedNumber > begunCount {
		return nil
	}
	number := c.begunCount.Add(1)
	for more := true; more; {
		var err error
		if more, err = m.copyCatalogPage(ctx); err != nil {
			return err
		}
	}
	if c.hasScanned {
		standby, err := GetSite(ctx, m.standby)
		if err == nil {
			_, err = m.reportStandby(ctx, standby)
		}
		if err != nil {
			return err
		}
	}
	c.copiedNumber, c.hasScanned = number, false
	return nil
}

func (m *mirror) copyCatalogPage(ctx context.Context) (more bool, err error) {
	c := &m.catalog
	page, err := session.CallCluster(ctx, m.primary.Client, wire.ReadCatalog, &wire.ReadCatalogRequest{Cursor: c.cursor, IncludesDeletions: m.hasFeatureLevel4()})
	primary, siteErr := GetSite(ctx, m.primary)
	switch {
	case siteErr != nil:
		return false, siteErr
	case !m.isAttached(primary):
		return false, errNotAttached
	case err != nil || proto.Equal(page.To, c.cursor):
		return false, err
	}
	if len(page.FirstScannedKey) > 0 && !c.hasScanned {
		if err := m.copyDeletions(ctx, primary.TrimmedPosition, page.To.Position); err != nil {
			return false, err
		}
		c.hasScanned = true
	}
	m.addVolumes(page.Volumes)
	response, err := m.changeStandby(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_ApplyCatalog{ApplyCatalog: page}})
	if err != nil {
		return false, err
	}
	c.cursor = response.Site.Catalog
	c.trimLimit.Store(max(primary.TrimmedPosition, c.cursor.GetPosition()))
	if c.cursor.GetPosition() >= primary.TrimmedPosition+trimRecordCount {
		_, err = m.changePrimary(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_TrimCatalogLog{TrimCatalogLog: c.cursor.Position}})
	}
	return page.HasMore || !proto.Equal(page.To, c.cursor), err
}

// countDifferentMemberRecords compares the tables of keyrings, roles and people. It ignores the records that the primary has changed
// since the last copyCatalog, of which none may be running.
func (m *mirror) countDifferentMemberRecords(ctx context.Context) (int, error) {
	if !m.hasFeatureLevel4() {
		return 0, nil
	}
	unmatched := map[string][sha256.Size]byte{}
	for _, c := range []*client.Client{m.standby, m.primary} {
		for request := (&wire.ReadCatalogRequest{ScansMembers: true}); request.Cursor == nil || len(request.Cursor.ScanKey) > 0; {
			page, err := session.CallCluster(ctx, c.Client, wire.ReadCatalog, request)
			if err != nil {
				return 0, err
			}
			for _, record := range page.Records {
				if key, digest := string(record.Key), sha256.Sum256(record.Value); unmatched[key] == digest {
					delete(unmatched, key)
				} else {
					unmatched[key] = digest
				}
			}
			request.Cursor = &wire.CatalogCursor{ScanKey: page.To.GetScanKey()}
		}
	}
	for cursor := m.catalog.cursor; len(unmatched) > 0; {
		page, err := session.CallCluster(ctx, m.primary.Client, wire.ReadCatalog, &wire.ReadCatalogRequest{Cursor: cursor})
		if err != nil {
			return 0, err
		} else if len(page.FirstScannedKey) > 0 {
			return 0, errNotAttached
		}
		for _, record := range page.Records {
			delete(unmatched, string(record.Key))
		}
		if cursor = page.To; !page.HasMore {
			break
		}
	}
	return len(unmatched), nil
}

// hasFeatureLevel4 reports whether every metadata server of both clusters is known to have that level.
func (m *mirror) hasFeatureLevel4() bool {
	return m.primary.HasCachedMetaFeatureLevel(format.FeatureLevel4) && m.standby.HasCachedMetaFeatureLevel(format.FeatureLevel4)
}

// copyDeletions sends the deletions of the primary's log from position through end, which a scan replaces.
// The standby keeps every other snapshot and hold that the scan lacks.
func (m *mirror) copyDeletions(ctx context.Context, position, end uint64) error {
	for position < end && m.hasFeatureLevel4() {
		request := &wire.ReadCatalogRequest{Cursor: &wire.CatalogCursor{Position: position}, IncludesDeletions: true}
		page, err := session.CallCluster(ctx, m.primary.Client, wire.ReadCatalog, request)
		if err != nil {
			return err
		}
		if len(page.Deletions.GetIds()) > 0 {
			if _, err := m.changeStandby(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_StageDeletions{StageDeletions: page.Deletions}}); err != nil {
				return err
			}
		}
		position = page.To.GetPosition()
	}
	return nil
}

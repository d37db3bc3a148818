package keyring

// The promotion of a standby can lose the last records of a keyring, and a client that has seen them would refuse it for
// good. So an administrator signs a record with the promotion's site epoch. A client accepts that in place of its head once
// for each epoch, and only from a device that is an administrator at that head, so not from one whose revocation was lost.

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/blindfs/blindfs/internal/protocol/chain"
)

// Promotion is a user's acceptance of the rollbacks by an unplanned promotion. The zero value accepts none.
type Promotion struct {
	SiteEpoch uint32
	// ReportRollback, unless it is nil, gets the name of each volume whose head is given up. It can be called repeatedly.
	ReportRollback func(volumeName string)
}

// getSiteEpoch returns the highest of any record.
func (c *verifiedChain) getSiteEpoch() (epoch uint32) {
	for _, record := range c.records {
		if !record.IsRenewal {
			epoch = max(epoch, record.SiteEpoch)
		}
	}
	return epoch
}

// getNextSiteEpoch returns the site epoch by which this keyring's records name the accepted promotion, or 0 for none. It exceeds
// those of earlier promotions, although a restored volume has those of another pair, whose numbers its new pair uses again.
func (k *Keyring) getNextSiteEpoch(accepted Promotion) uint32 {
	switch {
	case accepted.SiteEpoch == 0:
		return 0
	case k.volume.NeedsReview:
		return max(accepted.SiteEpoch, k.getSiteEpoch()+1)
	}
	return max(accepted.SiteEpoch, k.getSiteEpoch())
}

// appendAuthority adds the second line of a head file: the site epoch, and the keys of the administrators.
func (c *verifiedChain) appendAuthority(head []byte) []byte {
	head = fmt.Append(head, c.getSiteEpoch())
	for _, key := range slices.Sorted(maps.Keys(c.administrators)) {
		head = fmt.Appendf(head, " %x", key)
	}
	return append(head, '\n')
}

// parseAuthority returns no key for a head file without a valid second line.
func parseAuthority(head []byte) (siteEpoch uint32, hexKeys []string) {
	_, line, _ := strings.Cut(string(head), "\n")
	if fields := strings.Fields(line); len(fields) > 0 {
		if epoch, err := strconv.ParseUint(fields[0], 10, 32); err == nil {
			return uint32(epoch), fields[1:]
		}
	}
	return 0, nil
}

// supersedesHead reports whether a promotion explains that the keyring lacks head, the content of a head file.
func (k *Keyring) supersedesHead(head []byte, accepted Promotion) bool {
	siteEpoch, hexKeys := parseAuthority(head)
	for index, record := range k.records {
		if record.SiteEpoch > siteEpoch && !record.IsRenewal && slices.Contains(hexKeys, hex.EncodeToString(record.Signer)) &&
			chain.IsSignedBy(chain.KindRecord, k.volume.Keyring[index], record.Signer) {
			return true
		}
	}
	isAccepted := k.getNextSiteEpoch(accepted) > siteEpoch
	if isAccepted && accepted.ReportRollback != nil {
		accepted.ReportRollback(k.volume.Name)
	}
	return isAccepted
}

package meta

import (
	"cmp"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
)

// maxWitnessCount leaves a majority after the loss of one of three or more failure domains.
const maxWitnessCount = 9

// listWitnesses is consensus.Config.ListWitnesses.
func listWitnesses(clusterGroup *consensus.Group) ([]string, error) {
	servers, err := listStorageServersOf(clusterGroup, nil)
	return selectWitnesses(servers), err
}

// selectWitnesses takes equally many storage servers from each failure domain. It prefers those that are not evicted.
func selectWitnesses(servers []*wire.StorageServer) (addresses []string) {
	if kept := slices.DeleteFunc(slices.Clone(servers), (*wire.StorageServer).GetEvicted); len(kept) > 0 {
		servers = kept
	}
	var domains []string
	addressesByDomain := map[string][]string{}
	for _, server := range servers {
		domain := cmp.Or(server.FailureDomain, server.Name)
		if addressesByDomain[domain] == nil {
			domains = append(domains, domain)
		}
		addressesByDomain[domain] = append(addressesByDomain[domain], server.Address)
	}
	domains = domains[:min(len(domains), maxWitnessCount)]
	countPerDomain := maxWitnessCount / max(len(domains), 1)
	for _, domain := range domains {
		countPerDomain = min(countPerDomain, len(addressesByDomain[domain]))
	}
	for _, domain := range domains {
		addresses = append(addresses, addressesByDomain[domain][:countPerDomain]...)
	}
	return addresses
}

package testbed

import (
	"fmt"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
)

// Zones divides the members among failure domains.
type Zones struct {
	// Sizes has the member count of each zone. Members fill the zones in order. It is empty without zones.
	Sizes []int
	// RoundTrip is added between members of different zones. It needs network namespaces.
	RoundTrip time.Duration
}

// ListMembers returns the member indexes of each zone.
func (z Zones) ListMembers() (indexesByZone [][]int) {
	nextIndex := 0
	for _, size := range z.Sizes {
		var indexes []int
		for range size {
			indexes = append(indexes, nextIndex)
			nextIndex++
		}
		indexesByZone = append(indexesByZone, indexes)
	}
	return indexesByZone
}

func formatZoneVariable(zoneIndex int) string { return fmt.Sprint("ETCD_ZONE=zone", zoneIndex) }

// assignZones names the zone of each member in its environment, which other servers ignore, and sets the delays between zones.
func (m *Machines) assignZones(members []*localcluster.Member) error {
	zones := m.config.Zones
	indexesByZone := zones.ListMembers()
	switch {
	case len(zones.Sizes) == 0:
		return nil
	case slices.Min(zones.Sizes) < 1 || len(slices.Concat(indexesByZone...)) != len(members):
		return fmt.Errorf("zone sizes %v, expected positive numbers whose sum is the %d members", zones.Sizes, len(members))
	case zones.RoundTrip > 0 && !m.config.UseNamespaces:
		return fmt.Errorf("a round trip of %v between zones: %w", zones.RoundTrip, errNeedsNamespaces)
	}
	for zoneIndex, indexes := range indexesByZone {
		remoteIndexes := slices.Concat(slices.Delete(slices.Clone(indexesByZone), zoneIndex, zoneIndex+1)...)
		for _, index := range indexes {
			members[index].Environment = append(members[index].Environment, formatZoneVariable(zoneIndex))
			if zones.RoundTrip > 0 {
				m.network.hosts[index].peer.member.zoneDelay = zoneDelay{zones.RoundTrip / 2, remoteIndexes}
			}
		}
	}
	return nil
}

// zoneDelay is what a member's peer link adds to the packets for other zones.
type zoneDelay struct {
	delay         time.Duration
	remoteIndexes []int
}

// getFrameDelay reads the member index from the last byte of the frame's destination address.
func (z zoneDelay) getFrameDelay(frame []byte) time.Duration {
	if slices.Contains(z.remoteIndexes, int(frame[flowOffset+7])-1) {
		return z.delay
	}
	return 0
}

// buildRelayRules returns the nftables rules that send only those packets to the device relayName.
func (z zoneDelay) buildRelayRules(relayName string) (rules string) {
	for _, index := range z.remoteIndexes {
		rules += fmt.Sprintf("ip daddr %s meta mark != %d fwd to %q;", peerLink.getAddress(index), delayedMark, relayName)
	}
	return rules
}

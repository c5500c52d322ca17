package hedging

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const (
	zoneClientCount, zoneReplicaCount = 500, 18
	// slowZone has the members whose index is a multiple of tierZoneCount.
	slowZone = "0"
)

// newZoneModel returns settled clients of the tier that prefer zone.
func newZoneModel(zone string) *model {
	w := newModel(zoneClientCount, sidecarInterval, allURLs...)
	w.advertisements = listTierMembers(zoneReplicaCount)
	w.faults = make([]modelFault, len(w.advertisements))
	for _, p := range w.proxies {
		p.PreferZone(zone)
	}
	w.runFor(time.Minute)
	return w
}

func (w *model) setZoneFault(fault modelFault) {
	for index := 0; index < len(w.faults); index += tierZoneCount {
		w.setFault(index, fault)
	}
}

func (w *model) countDials() int { return sumCounts(w.dialCounts) }

func (w *model) countClientsInSlowZone() (clientCount int) {
	for _, p := range w.proxies {
		if p.SelectMember().Endpoint.zone == slowZone {
			clientCount++
		}
	}
	return clientCount
}

// This is the test of bug 932.
func TestQuietClientsMaskAFaultyZoneAndReturn(t *testing.T) {
	// A write at a delayed replica crosses the delay four times.
	delay := newDelay(200 * time.Millisecond)
	delay.callDelay = 600 * time.Millisecond
	for name, fault := range map[string]modelFault{"delay": delay, "hang": newDelay(never), "kill": {isDead: true}, "loss": {getDelay: drawLossDelay}} {
		for _, zone := range []string{slowZone, ""} {
			t.Run(fmt.Sprintf("%s, zone=%q", name, zone), func(t *testing.T) {
				t.Parallel()
				w := newZoneModel(zone)
				initialCount := w.countClientsInSlowZone()
				w.setZoneFault(fault)
				w.runFor(time.Minute)
				// The first late call of each client needs a copy, and here all clients have one.
				w.copyCount -= initialCount
				w.assertLatencies(t)
				t.Logf("%d dials; %d of %d clients use the zone", w.countDials(), w.countClientsInSlowZone(), initialCount)
				if w.countDials() > 6*zoneClientCount || slices.Max(w.dialCounts) > zoneClientCount/3 {
					t.Errorf("dialCounts=%v for %d clients, expected at most 6 for each, and a third in one second", w.dialCounts, zoneClientCount)
				}
				w.setZoneFault(modelFault{})
				w.runFor(3 * time.Minute)
				t.Logf("%d dials after the fault, at most %d a second", w.countDials(), slices.Max(w.dialCounts))
				if count := w.countClientsInSlowZone(); count != initialCount {
					t.Errorf("%d clients use the zone after the fault, expected %d", count, initialCount)
				}
				w.runFor(time.Minute)
				if w.countDials() != 0 {
					t.Errorf("dialCounts=%v in a healthy cluster, expected none", w.dialCounts)
				}
			})
		}
	}
}

func TestClientsFindTheLastHealthyReplicaOfTheirZone(t *testing.T) {
	const healthyIndex = 6
	w := newZoneModel(slowZone)
	for index := healthyIndex + tierZoneCount; index < len(w.faults); index += tierZoneCount {
		w.setFault(index, modelFault{isDead: true})
	}
	// The backoff doubles after each of the five dead replicas.
	w.runFor(6 * time.Minute)
	if count := w.countClientsInSlowZone(); count != zoneClientCount {
		t.Errorf("%d clients use their zone, expected %d", count, zoneClientCount)
	}
}

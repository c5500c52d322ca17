package routing

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

func TestDrainIsExpectedOnlyForARecentSymptomThatPeersLack(t *testing.T) {
	pause := runTick(setPause(150 * millisecond))
	slowPeers := changePeers(4, func(peer *health.MemberStatus) { peer.SlowShare = 0.1 })
	for name, test := range map[string]struct {
		phases   []phase
		expected bool
	}{
		"pause":             {[]phase{pause}, true},
		"lossy clients":     {[]phase{runFor(150*millisecond, addLossyClient, addLossyClient)}, true},
		"busy peers":        {[]phase{pause, runTick(changePeers(4, func(peer *health.MemberStatus) { peer.SlowShare = 0.01 }))}, true},
		"short pause":       {[]phase{runTick(setPause(50 * millisecond))}, false},
		"past pause":        {[]phase{pause, runFor(time.Second)}, false},
		"slow peers":        {[]phase{pause, runTick(slowPeers)}, false},
		"no budget":         {[]phase{pause, runTick(stopTwoPeers)}, false},
		"drain has started": {[]phase{repeatedPauses}, false},
	} {
		if actual := runPhases(test.phases...).Decision.ExpectsDrain; actual != test.expected {
			t.Errorf("%s: ExpectsDrain=%t, expected %t", name, actual, test.expected)
		}
	}
}

func TestOnlyTheFirstSlowMemberMayRejectCalls(t *testing.T) {
	latePeer, deadPeer, pausedPeer := healthyPeer, absentPeer, healthyPeer
	drainedPeer := redirectingPeer
	drainedPeer.Report.RequestsDrain = true
	latePeer.Inactivity, deadPeer.Inactivity, pausedPeer.SlowShare = 100*millisecond, time.Minute, 0.1
	for name, test := range map[string]struct {
		signals  Signals
		expected bool
	}{
		"only slow member": {newView(1, healthyPeer, redirectingPeer, healthyPeer), true},
		"first of two":     {newView(0, redirectingPeer, redirectingPeer, healthyPeer), true},
		"second of two":    {newView(1, redirectingPeer, redirectingPeer, healthyPeer), false},
		"after a drain":    {newView(0, redirectingPeer, drainedPeer, healthyPeer), false},
		"late probes":      {newView(1, latePeer, redirectingPeer, healthyPeer), false},
		"paused peer":      {newView(1, pausedPeer, redirectingPeer, healthyPeer), false},
		"dead peer":        {newView(1, deadPeer, redirectingPeer, healthyPeer), true},
	} {
		if actual := computeBudget(&test.signals, symptom).mayReject; actual != test.expected {
			t.Errorf("%s: mayRefuse=%t, expected %t", name, actual, test.expected)
		}
	}
}

func TestOnlyASlowMemberWithLittleWorkIsLightlyLoaded(t *testing.T) {
	setConnectionCount := func(count int) func(*Signals) {
		return func(s *Signals) { s.Clients.ConnectionCount = count }
	}
	few, pause := setConnectionCount(10), setPause(150*millisecond)
	commit := func(s *Signals) { s.CommittedBytes += 64 << 10 }
	for name, test := range map[string]struct {
		phases   []phase
		expected bool
	}{
		"pause":              {[]phase{runTick(few, pause)}, true},
		"no symptom":         {[]phase{runTick(few)}, false},
		"many connections":   {[]phase{runTick(setConnectionCount(1000), pause)}, false},
		"commits have ended": {[]phase{runFor(time.Second, few, commit), runFor(5*time.Second, few, pause)}, false},
	} {
		if actual := runPhases(test.phases...).Decision.IsLightlyLoaded; actual != test.expected {
			t.Errorf("%s: IsLightlyLoaded=%t, expected %t", name, actual, test.expected)
		}
	}
}

func TestLossOfProbesAndOfClientPacketsDrainsSooner(t *testing.T) {
	checkProperty(t, func(output Output) bool { return output.Decision.IsDrained }, map[bool]map[string][]phase{
		true: {"both": {runFor(200*millisecond, addLoss, addLossyClient, addLossyClient)}},
		false: {
			"only clients": {runFor(200*millisecond, addLossyClient, addLossyClient)},
			"only probes":  {runFor(time.Second, addLoss)},
		},
	})
}

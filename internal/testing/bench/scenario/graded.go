package scenario

import (
	"context"
	"errors"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

const (
	lossSweep      = "1% 3% 10% 30% 60% 100%"
	delaySweep     = "2ms 5ms 10ms 20ms 40ms 70ms 200ms 1s"
	bandwidthSweep = "2000Mbit 500Mbit 200Mbit 100Mbit 10Mbit 1Mbit"

	// pageOutPeriod repeats the eviction, as lasting memory pressure does.
	pageOutPeriod = 10 * time.Second
)

// listGradedScenarios returns the scenarios that take a severity.
func listGradedScenarios() []Scenario {
	return []Scenario{
		newGradedScenario("fsync-slow", "300ms", "5ms 20ms 100ms 300ms 2s", "added time of every sync", parseDuration,
			func(delay time.Duration) Scenario {
				return Scenario{fault: testbed.Fault{Disk: vfs.DiskFault{SyncDelay: delay}}}
			}),
		newGradedScenario("disk-iops", "20iops", "1000iops 200iops 20iops 5iops", "cap on the block device's reads, and on its writes", parseIOPS,
			func(iops float64) Scenario { return newProcessScenario(testbed.ProcessFault{DiskIOPS: int(iops)}) }),
		newGradedScenario("disk-pageout", "20iops", "1000iops 200iops 20iops 5iops", "disk-iops, and the executable is paged out every 10 s", parseIOPS,
			func(iops float64) Scenario {
				return newProcessScenario(testbed.ProcessFault{DiskIOPS: int(iops), PageOutPeriod: pageOutPeriod})
			}),

		newGradedScenario("freeze", "5s", "50ms 250ms 1s 5s 45s", "one SIGSTOP", parseDutyCycle, newPauseScenario),
		newGradedScenario("pause-periodic", "1s/3s", "10ms/3s 30ms/3s 100ms/3s 300ms/3s 1s/3s 10ms/200ms 30ms/200ms 75ms/200ms 150ms/200ms 195ms/200ms",
			"SIGSTOP for a part of every period", parseDutyCycle, newPauseScenario),
		newGradedScenario("cpu-quota", "20%", "400% 200% 100% 50% 20% 5% 1%", "share of one CPU, in periods of 100 ms", parseCPUCount,
			func(cpuCount float64) Scenario { return newProcessScenario(testbed.ProcessFault{CPUQuota: cpuCount}) }),
		newGradedScenario("cpu-steal", "15%", "3% 7% 15% 25% 40%", "share of the time for which each member is stopped, at random for 5-100 ms", parseStealShare, newStealScenario),

		newGradedScenario("loss", "30%", lossSweep, "loss each way on the peer link", parseProbability,
			func(loss float64) Scenario { return newLossScenario(loss, 0) }),
		newGradedScenario("loss-all", "30%", lossSweep, "loss each way on the peer link and the client link", parseProbability,
			func(loss float64) Scenario { return newLossScenario(loss, loss) }),
		newGradedScenario("loss-client-port", "30%", lossSweep, "loss each way on the client link", parseProbability,
			func(loss float64) Scenario { return newLossScenario(0, loss) }),

		newGradedScenario("delay", "200ms", delaySweep, "outbound delay on the peer link", parseDuration, newPeerDelayScenario),
		newGradedScenario("delay-out", "30ms", delaySweep, "outbound delay on the peer link and the client link", parseDuration,
			func(delay time.Duration) Scenario {
				s := newPeerDelayScenario(delay)
				s.fault.Network.ClientDelayOut = delay
				return s
			}),
		newGradedScenario("delay-all", "200ms", delaySweep, "round trip to the peers and the clients", parseDuration,
			func(roundTrip time.Duration) Scenario { return Scenario{fault: newDistanceFault(roundTrip, roundTrip)} }),
		newGradedScenario("delay-rotating", "2s", "1s 2s 5s", "time after which a delay of 200 ms moves to the next member", parseDuration, newRotatingDelayScenario),
		newGradedScenario("delay-leaders", "5s", "2s 5s 15s", "time after which a delay of 200 ms moves to the current leader", parseDuration, newLeaderDelayScenario),
		newGradedScenario("far-site", "70ms", delaySweep, "round trip from the victim and all clients to the other members", parseDuration, newFarSiteScenario),
		newGradedScenario("all-links-delay", "250ms", "10ms 70ms 250ms 500ms", "round trip between all members", parseDuration,
			func(roundTrip time.Duration) Scenario {
				s := newPeerDelayScenario(roundTrip / 2)
				s.IsClusterWide = true
				return s
			}),
		newGradedScenario("bandwidth-all", "10Mbit", bandwidthSweep, "cap per second, each way, on the peer link and on the client link", parseBytesPerSecond,
			func(rate float64) Scenario {
				return Scenario{fault: testbed.Fault{
					Link: transport.LinkFault{BytesPerSecond: int64(rate)}, Network: testbed.NetworkFault{ClientBytesPerSecond: int64(rate)},
				}}
			}),

		newGradedScenario("repeated-request", "200ms", delaySweep, "delay, and one client that sends the same put 200 times per second", parseDuration,
			func(delay time.Duration) Scenario {
				s := newPeerDelayScenario(delay)
				s.run = repeatRequest
				return s
			}),
		newGradedScenario("bulk-load", "4000MB", "100MB 1000MB 4000MB", "no fault; data that is written as fast as possible", parseByteCount, newBulkLoadScenario),
		newGradedScenario("catch-up", "300MB", "10MB 100MB 300MB 1000MB", "SIGTERM, a bulk load, and a restart behind a peer link that carries it in 20 s", parseByteCount, newCatchUpScenario),
	}
}

func newProcessScenario(fault testbed.ProcessFault) Scenario {
	return Scenario{fault: testbed.Fault{Process: fault}}
}

func newPauseScenario(cycle dutyCycle) Scenario {
	return newProcessScenario(testbed.ProcessFault{PauseDuration: cycle.duration, PausePeriod: cycle.period})
}

func newLossScenario(peerLoss, clientLoss float64) Scenario {
	return Scenario{fault: testbed.Fault{Link: transport.LinkFault{LossIn: peerLoss, LossOut: peerLoss}, Network: testbed.NetworkFault{ClientLoss: clientLoss}}}
}

func newPeerDelayScenario(delay time.Duration) Scenario {
	return Scenario{fault: testbed.Fault{Link: transport.LinkFault{Delay: delay}}}
}

func newDistanceFault(peerRoundTrip, clientRoundTrip time.Duration) testbed.Fault {
	return testbed.Fault{
		Link:    transport.LinkFault{Delay: peerRoundTrip / 2},
		Network: testbed.NetworkFault{PeerDelayIn: peerRoundTrip / 2, ClientDelayIn: clientRoundTrip / 2, ClientDelayOut: clientRoundTrip / 2},
	}
}

func newFarSiteScenario(roundTrip time.Duration) Scenario {
	setFaults := func(ctx context.Context, i *injection, faultTargetFault, otherFault testbed.Fault) error {
		others := slices.DeleteFunc(i.getAllMembers(), func(index int) bool { return slices.Contains(i.faultTargets, index) })
		return errors.Join(i.setFaults(ctx, others, otherFault), i.setFaults(ctx, i.faultTargets, faultTargetFault))
	}
	return Scenario{
		fault: newDistanceFault(roundTrip, 0),
		run: func(ctx context.Context, i *injection) error {
			return setFaults(ctx, i, i.fault, newDistanceFault(0, roundTrip))
		},
		cleanUp: func(ctx context.Context, i *injection) error {
			return setFaults(ctx, i, testbed.Fault{}, testbed.Fault{})
		},
	}
}

package scenario

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

const (
	slowSyncDelay = 300 * time.Millisecond
	severeLoss    = 0.3
	// rejoinInterval is the time that a rejoining member spends on each side.
	rejoinInterval = 2 * time.Second

	scenarioLineFormat = "  %-18s%s\n"
)

// allPeers is the member ID that stands for every peer in a transport.LinkFault.
var allPeers = []uint64{0}

// Scenario is one kind of fault.
type Scenario struct {
	Name        string
	Description string
	// IsClusterWide means that there is no single fault target, and so no role.
	IsClusterWide bool
	// IsTrigger means that the scenario ends by itself.
	IsTrigger bool
	// IsPassive turns off the members' routing policy, to show what doing nothing costs.
	IsPassive bool
	// Role is set if the selection of the scenario names one.
	Role Role

	// fault is set on the fault targets for the whole measurement, after adjust has
	// filled in what depends on the cluster.
	fault  testbed.Fault
	adjust func(*injection, *transport.LinkFault)
	// run, if set, replaces the plain injection of fault. Its context ends when
	// the fault does.
	run func(context.Context, *injection) error
	// mechanism is set for a scenario that does not use the session's injector.
	mechanism    string
	needsTestbed bool
	// killsTargets means that run kills the fault targets.
	killsTargets bool
	// cleanUp, if set, runs when the fault ends.
	cleanUp func(context.Context, *injection) error
	// withSeverity and sweep are set if the scenario takes a severity.
	withSeverity func(string) (Scenario, error)
	sweep        []string
}

// injection is one use of a Scenario.
type injection struct {
	*Session
	faultTargets []int
	// killedMembers are killed at the onset, and are not among the fault targets.
	killedMembers []int
	leader        int
	fault         testbed.Fault
	// repeatedWrites is the result of repeatRequest.
	repeatedWrites *latency.Summary
}

func newDiskScenario(name, description string, fault vfs.DiskFault) Scenario {
	return Scenario{Name: name, Description: description, fault: testbed.Fault{Disk: fault}}
}

func newLinkScenario(name, description string, fault transport.LinkFault) Scenario {
	return Scenario{Name: name, Description: description, fault: testbed.Fault{Link: fault}}
}

// HealthyScenario is the name of the scenario without a fault.
const HealthyScenario = "none"

// ListScenarios returns all built-in scenarios.
func ListScenarios() []Scenario {
	isolation := transport.LinkFault{BlockedIn: allPeers, BlockedOut: allPeers}
	return append([]Scenario{
		{Name: HealthyScenario, Description: "no fault", IsClusterWide: true, mechanism: "-"},
		newDiskScenario("fsync-tail", "2% of syncs take 300 ms longer", vfs.DiskFault{TailProbability: 0.02, TailDelay: slowSyncDelay}),
		newDiskScenario("disk-stall", "the disk stalls for 1 s of every 3 s", vfs.DiskFault{StallDuration: time.Second, StallPeriod: 3 * time.Second}),
		newDiskScenario("disk-hang", "the disk stops completely", vfs.DiskFault{Hang: true}),
		newLinkScenario("loss-in", "30% inbound loss on the peer link", transport.LinkFault{LossIn: severeLoss}),
		newLinkScenario("loss-out", "30% outbound loss on the peer link", transport.LinkFault{LossOut: severeLoss}),
		newLinkScenario("loss-5", "5% loss each way on the peer link", transport.LinkFault{LossIn: 0.05, LossOut: 0.05}),
		newLinkScenario("loss-burst", "30% loss each way on the peer link, in bursts of 10 packets",
			transport.LinkFault{LossIn: severeLoss, LossOut: severeLoss, BurstLength: 10}),
		{Name: "bandwidth", Description: "the peer link carries half of the compressed write traffic", adjust: limitBandwidth},
		{Name: "kill", Description: "SIGKILL", mechanism: "signal", needsTestbed: true, killsTargets: true, run: killFaultTarget},
		newLinkScenario("isolate", "the peer link drops everything", isolation),
		newLinkScenario("partition-in", "the peer link drops everything inbound", transport.LinkFault{BlockedIn: allPeers}),
		newLinkScenario("partition-out", "the peer link drops everything outbound", transport.LinkFault{BlockedOut: allPeers}),
		{Name: "partition-link", Description: "the link between the leader and one follower is cut", adjust: cutLeaderLink},
		{Name: "partition-peers", Description: "the links to all peers but the leader are cut", adjust: cutFollowerLinks},
		{Name: "rejoin", Description: "isolated for 2 s of every 4 s", fault: testbed.Fault{Link: isolation}, run: dutyCycle{rejoinInterval, 2 * rejoinInterval}.toggleFault},
		{Name: "all-disks-slow", Description: "every sync of every member takes 100 ms longer", IsClusterWide: true,
			fault: testbed.Fault{Disk: vfs.DiskFault{SyncDelay: 100 * time.Millisecond}}},
		{Name: "all-links-loss", Description: "1% loss on every peer link", IsClusterWide: true,
			fault: testbed.Fault{Link: transport.LinkFault{LossOut: 0.01}}},
		{Name: "cpu-saturation", Description: "two busy processes per CPU", IsClusterWide: true, mechanism: "busy loops", needsTestbed: true, run: saturateCPUs},
	}, listGradedScenarios()...)
}

// DescribeScenarios returns one line per scenario.
func DescribeScenarios(scenarios []Scenario) string {
	var text strings.Builder
	for _, s := range scenarios {
		fmt.Fprintf(&text, scenarioLineFormat, s.Name, s.Description)
	}
	return text.String()
}

// NewCommandScenario returns a scenario that runs the shell command start at the
// onset of the fault and stop, if not empty, at its end. Both get the variables
// VICTIM_INDEX and VICTIM_ENDPOINT.
func NewCommandScenario(start, stop string) Scenario {
	runCommand := func(script string) func(context.Context, *injection) error {
		return func(ctx context.Context, i *injection) error {
			command := exec.CommandContext(ctx, "sh", "-c", script)
			command.Env = append(os.Environ(), fmt.Sprintf("VICTIM_INDEX=%d", i.faultTargets[0]), "VICTIM_ENDPOINT="+i.getEndpoints()[i.faultTargets[0]])
			command.Stdout, command.Stderr = os.Stderr, os.Stderr
			if err := command.Run(); err != nil {
				return fmt.Errorf("run %q: %w", script, err)
			}
			return nil
		}
	}
	return Scenario{Name: "command", Description: start, mechanism: "command", run: runCommand(start), cleanUp: runCommand(stop)}
}

func (s Scenario) newInjection(ctx context.Context, session *Session, role Role) (*injection, error) {
	i := &injection{Session: session, faultTargets: session.getAllMembers(), fault: s.fault}
	if !s.IsClusterWide {
		var err error
		if i.faultTargets, i.leader, err = session.selectFaultTargets(ctx, role); err != nil {
			return nil, err
		}
		if role == RoleLeaderBesideDead || role == RoleFollowerBesideDead {
			i.faultTargets, i.killedMembers = i.faultTargets[:1], i.faultTargets[1:]
		}
	}
	if s.adjust != nil {
		s.adjust(i, &i.fault.Link)
	}
	return i, nil
}

func (s Scenario) getMechanism(i *injection) (string, error) {
	if (s.needsTestbed || len(i.killedMembers) > 0) && i.testbed == nil {
		return "", testbed.ErrNeedsTestbed
	}
	if s.mechanism != "" {
		return s.mechanism, nil
	}
	return i.injector.GetMechanism(i.fault)
}

// usesInjector reports whether the scenario sets a testbed.Fault.
func (s Scenario) usesInjector() bool { return s.mechanism == "" }

// NeedsBlockDevice reports whether the scenario needs testbed.MachineConfig.UseBlockDevices.
func (s Scenario) NeedsBlockDevice() bool { return s.fault.Process.NeedsBlockDevice() }

// ConfigureTestbed enables in config what the scenario needs.
func (s Scenario) ConfigureTestbed(config *testbed.Config) {
	config.UseFaults = config.UseFaults || s.Name != HealthyScenario // Session.Reset needs it too.
	config.UseBlockDevices = config.UseBlockDevices || config.UseNamespaces && s.NeedsBlockDevice()
}

func (s Scenario) inject(ctx context.Context, i *injection) error {
	for _, index := range i.killedMembers {
		i.testbed.Kill(index)
	}
	if s.run != nil {
		return s.run(ctx, i)
	}
	if s.usesInjector() {
		return i.setFaults(ctx, i.faultTargets, i.fault)
	}
	return nil
}

// restore ends the fault and waits until every member serves again.
func (s Scenario) restore(ctx context.Context, i *injection) error {
	if len(i.killedMembers) > 0 {
		if err := i.restoreMembers(ctx, i.killedMembers, false); err != nil {
			return err
		}
	}
	if s.cleanUp != nil {
		return s.cleanUp(ctx, i)
	}
	if err := i.restoreMembers(ctx, i.faultTargets, s.usesInjector()); err != nil {
		return err
	}
	if s.Name == HealthyScenario {
		return nil
	}
	return i.waitUntilCaughtUp(ctx)
}

func limitBandwidth(i *injection, link *transport.LinkFault) {
	config := i.Generator.GetConfig()
	link.BytesPerSecond = max(int64(config.WriteRate*float64(config.Values.MeanBytes)/i.Generator.GetCompressibility().Zstd/2), 1)
}

func cutLeaderLink(i *injection, link *transport.LinkFault) {
	other := i.leader
	if other == i.faultTargets[0] {
		other = (other + 1) % len(i.getEndpoints())
	}
	link.BlockedIn = []uint64{i.Generator.GetMonitor().GetMemberIDs()[other]}
	link.BlockedOut = link.BlockedIn
}

func cutFollowerLinks(i *injection, link *transport.LinkFault) {
	link.BlockedIn = slices.Delete(slices.Clone(i.Generator.GetMonitor().GetMemberIDs()), i.leader, i.leader+1)
	link.BlockedOut = link.BlockedIn
}

func killFaultTarget(_ context.Context, i *injection) error {
	for _, index := range i.faultTargets {
		i.testbed.Kill(index)
	}
	return nil
}

// saturateCPUs uses shells that exit by themselves if the benchmark dies.
func saturateCPUs(ctx context.Context, _ *injection) error {
	processCount := 2 * runtime.NumCPU()
	err := load.RunParallel(ctx, processCount, processCount, func(ctx context.Context, _ int) error {
		return exec.CommandContext(ctx, "sh", "-c", "while kill -0 $PPID; do :; done").Run()
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

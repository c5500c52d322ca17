package testbed

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// defaultGSOSegments is the kernel's default gso_max_segs.
	defaultGSOSegments = 65535
	// lossResolution is the modulus of the random number that decides a drop.
	lossResolution = 10_000
	// delayedMark is the packet mark of a frame that has passed a delayRelay.
	delayedMark = 1
	// relayQueueFrames is the kernel's queue in front of a delayRelay.
	relayQueueFrames = 20_000
)

// deviceShape is the fault of one end of a veth pair. The zero value is healthy.
type deviceShape struct {
	// dropRules apply at the ingress, so that a sender gets no local error.
	dropRules string
	// isSegmenting makes the other end drop single packets and not 64 KiB aggregates.
	isSegmenting bool
	// bytesPerSecond and delay apply at the egress.
	bytesPerSecond int64
	delay          time.Duration
}

// device is one end of a veth pair.
type device struct {
	name string
	// namespacePath is empty for the benchmark's own namespace.
	namespacePath string
	relayName     string
	relay         *delayRelay // nil until the first delay
	shape         deviceShape
	// baseDelay is added to the delay of every shape.
	baseDelay time.Duration
	// baseBytesPerSecond applies to every shape without a cap.
	baseBytesPerSecond int64
	zoneDelay          zoneDelay
}

// linkEnds holds both ends of a member's veth pair.
type linkEnds struct{ member, port device }

func (e *linkEnds) setBaseRate(bytesPerSecond int64) {
	e.member.baseBytesPerSecond, e.port.baseBytesPerSecond = bytesPerSecond, bytesPerSecond
}

func (n *network) setDistance(memberIndex int, peerRoundTrip, clientRoundTrip time.Duration) error {
	host := n.hosts[memberIndex]
	host.peer.member.baseDelay, host.peer.port.baseDelay = peerRoundTrip/2, peerRoundTrip/2
	host.client.member.baseDelay, host.client.port.baseDelay = clientRoundTrip/2, clientRoundTrip/2
	return n.setFault(memberIndex, Fault{}, nil)
}

// setFault shapes both ends of the member's peer link and client link.
func (n *network) setFault(memberIndex int, fault Fault, memberIDs []uint64) error {
	peers, rest := fault.Link, fault.Network
	for _, id := range slices.Concat(peers.BlockedIn, peers.BlockedOut) {
		if id != 0 && !slices.Contains(memberIDs, id) {
			return fmt.Errorf("cannot block member %x: memberIDs=%x lacks it, so its address is unknown", id, memberIDs)
		}
	}
	inbound := buildDropRules("saddr", peers.LossIn, peers.BurstLength, peers.BlockedIn, memberIDs)
	outbound := buildDropRules("daddr", peers.LossOut, peers.BurstLength, peers.BlockedOut, memberIDs)
	client := buildDropRules("", rest.ClientLoss, 0, nil, nil)
	hasPeerLoss, hasClientLoss := peers.LossIn+peers.LossOut > 0, rest.ClientLoss > 0
	host := n.hosts[memberIndex]
	// Each nft call waits for the kernel, so a short fault needs them to run concurrently.
	var group errgroup.Group
	for device, shape := range map[*device]deviceShape{
		&host.peer.member:   {inbound, hasPeerLoss, peers.BytesPerSecond, peers.Delay},
		&host.peer.port:     {outbound, hasPeerLoss, peers.BytesPerSecond, rest.PeerDelayIn},
		&host.client.member: {client, hasClientLoss, rest.ClientBytesPerSecond, rest.ClientDelayOut},
		&host.client.port:   {client, hasClientLoss, rest.ClientBytesPerSecond, rest.ClientDelayIn},
	} {
		group.Go(func() error { return n.setShape(device, shape) })
	}
	return group.Wait()
}

// buildDropRules returns nftables rules for IP packets. ARP is never dropped.
func buildDropRules(addressField string, loss, burstLength float64, blockedIDs, memberIDs []uint64) (rules string) {
	if loss >= 1 || slices.Contains(blockedIDs, 0) {
		return "meta protocol ip drop;"
	}
	for _, id := range blockedIDs {
		rules += fmt.Sprintf("ip %s %s drop;", addressField, peerLink.getAddress(slices.Index(memberIDs, id)))
	}
	if loss > 0 && burstLength > 1 {
		rules += fmt.Sprintf("meta protocol ip numgen inc mod %.0f < %.0f drop;", burstLength/loss, burstLength)
	} else if loss > 0 {
		rules += fmt.Sprintf("meta protocol ip numgen random mod %d < %.0f drop;", lossResolution, loss*lossResolution)
	}
	return rules
}

func (n *network) setShape(d *device, shape deviceShape) error {
	shape.delay += d.baseDelay
	shape.bytesPerSecond = cmp.Or(shape.bytesPerSecond, d.baseBytesPerSecond)
	needsRelay := d.relay == nil && shape.delay+d.zoneDelay.delay > 0
	if shape == d.shape && !needsRelay {
		return nil
	}
	if needsRelay {
		if err := n.startRelay(d); err != nil {
			return err
		}
	}
	d.shape = shape
	if shape.delay+d.zoneDelay.delay > 0 {
		d.relay.delay.Store(int64(shape.delay))
	}
	return runScript(buildCommandPrefix(d.namespacePath), d.buildScript())
}

func (n *network) startRelay(d *device) error {
	tap, err := createTAPDevice(d.relayName)
	if err != nil {
		return err
	}
	d.relay = startDelayRelay(tap, d.zoneDelay, &n.relayLag)
	if d.namespacePath != "" {
		if err := runScript(nil, `ip link set dev "$1" netns "$2"`, d.relayName, d.namespacePath); err != nil {
			return err
		}
	}
	return runScript(buildCommandPrefix(d.namespacePath), fmt.Sprintf("ip link set dev %s txqueuelen %d up", d.relayName, relayQueueFrames))
}

// buildScript replaces the rules and the rate limit of the device.
func (d *device) buildScript() string {
	segmentCount, queue, chains := defaultGSOSegments, "noqueue", ""
	addChain := func(name, hook, device, rules string) {
		chains += fmt.Sprintf("chain %s { type filter hook %s device %q priority 0; %s };", name, hook, device, rules)
	}
	if d.shape.isSegmenting {
		segmentCount = 1
	}
	if d.shape.bytesPerSecond > 0 {
		queue = fmt.Sprintf("tbf rate %dbps burst 256kb latency 50ms", d.shape.bytesPerSecond) // For tc, "bps" is bytes per second.
	}
	if d.shape.dropRules != "" {
		addChain("loss", "ingress", d.name, d.shape.dropRules)
	}
	if d.shape.delay > 0 {
		addChain("to_relay", "egress", d.name, fmt.Sprintf("meta protocol ip meta mark != %d fwd to %q;", delayedMark, d.relayName))
	} else if d.zoneDelay.delay > 0 {
		addChain("to_relay", "egress", d.name, d.zoneDelay.buildRelayRules(d.relayName))
	}
	if d.relay != nil { // The frames in the relay arrive even after the fault has ended.
		addChain("from_relay", "ingress", d.relayName, fmt.Sprintf("meta mark set %d fwd to %q;", delayedMark, d.name))
	}
	return fmt.Sprintf("ip link set dev %s gso_max_segs %d; tc qdisc replace dev %[1]s root %[3]s\n"+
		"nft 'add table netdev t_%[1]s; delete table netdev t_%[1]s; table netdev t_%[1]s { %[4]s }'", d.name, segmentCount, queue, chains)
}

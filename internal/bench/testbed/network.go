package testbed

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"steadykv/internal/localcluster"
)

// link is one of the two networks. Each has a bridge in the benchmark's own
// namespace, with one veth pair per member. The member's end is named after the link.
type link struct {
	name   string
	subnet string
}

var (
	peerLink   = link{"peer", "10.212.1"}
	clientLink = link{"client", "10.212.2"}
)

const (
	maxNamespaceMembers = 250
	// defaultGSOSegments is the kernel's default gso_max_segs.
	defaultGSOSegments = 65535
	// lossResolution is the modulus of the random number that decides a drop.
	lossResolution = 10_000
)

func (l link) getAddress(memberIndex int) string {
	return fmt.Sprintf("%s.%d", l.subnet, memberIndex+1)
}

func formatPortName(l link, memberIndex int) string { return fmt.Sprintf("%s%d", l.name, memberIndex) }

// network holds one namespace per member. The namespaces have no name, so the
// kernel deletes them when the benchmark exits, however it exits.
type network struct {
	namespaces []*os.File
}

// runScript runs a shell script that stops at the first error, in the namespace
// selected by commandPrefix.
func runScript(commandPrefix []string, script string) error {
	commandLine := append(slices.Clone(commandPrefix), "sh", "-ec", script)
	if output, err := exec.Command(commandLine[0], commandLine[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("run %q: %w: %s", script, err, output)
	}
	return nil
}

func (n *network) getNamespacePath(memberIndex int) string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.namespaces[memberIndex].Fd())
}

func (n *network) getCommandPrefix(memberIndex int) []string {
	return []string{"nsenter", "--net=" + n.getNamespacePath(memberIndex), "--"}
}

// createNetwork moves members to namespaces of their own. After an error the
// result, if not nil, must still be closed.
func createNetwork(members []*localcluster.Member) (*network, error) {
	if !IsInPrivateNetwork() {
		return nil, errors.New("network namespaces need a process that RunInPrivateNetwork started")
	}
	if len(members) > maxNamespaceMembers {
		return nil, fmt.Errorf("%d members, expected at most %d with network namespaces", len(members), maxNamespaceMembers)
	}
	// The default ephemeral ports do not suffice for a fleet that reconnects.
	if err := runScript(nil, fmt.Sprintf(`
		echo 1024 65535 > /proc/sys/net/ipv4/ip_local_port_range
		echo 1 > /proc/sys/net/ipv4/tcp_tw_reuse
		ip link add name br-peer up type bridge
		ip link add name br-client address 02:00:00:00:00:01 up type bridge
		ip address add %s.254/24 dev br-client`, clientLink.subnet)); err != nil {
		return nil, err
	}
	n := &network{}
	for i, member := range members {
		namespace, err := createNamespace()
		if err != nil {
			return n, fmt.Errorf("create network namespace: %w", err)
		}
		n.namespaces = append(n.namespaces, namespace)
		for _, l := range []link{peerLink, clientLink} {
			if err := n.attachMember(l, i); err != nil {
				return n, err
			}
		}
		member.CommandPrefix = n.getCommandPrefix(i)
		member.ClientURL, member.PeerURL = "http://"+clientLink.getAddress(i)+":2379", "http://"+peerLink.getAddress(i)+":2380"
	}
	return n, nil
}

func (n *network) attachMember(l link, memberIndex int) error {
	if err := runScript(nil, fmt.Sprintf("ip link add name %s up master br-%s type veth peer name %[2]s netns %s",
		formatPortName(l, memberIndex), l.name, n.getNamespacePath(memberIndex))); err != nil {
		return err
	}
	return runScript(n.getCommandPrefix(memberIndex), fmt.Sprintf(
		"ip link set dev lo up; ip address add %s/24 dev %s; ip link set dev %[2]s up", l.getAddress(memberIndex), l.name))
}

// close deletes the devices at once, because the kernel frees a namespace
// asynchronously and the next network reuses the names.
func (n *network) close() error {
	err := runScript(nil, `nft flush ruleset
		for port in $(ip -brief link show type veth | cut -d@ -f1); do ip link delete dev $port; done
		ip link delete dev br-peer; ip link delete dev br-client`)
	for _, namespace := range n.namespaces {
		err = errors.Join(err, namespace.Close())
	}
	return err
}

// setFault shapes both ends of the member's veth pairs. A packet is dropped at
// the ingress of the receiving end, so its sender gets no local error.
func (n *network) setFault(memberIndex int, fault Fault, memberIDs []uint64) error {
	peers := fault.Link
	inbound := buildDropRules("saddr", peers.LossIn, peers.BurstLength, peers.BlockedIn, memberIDs)
	outbound := buildDropRules("daddr", peers.LossOut, peers.BurstLength, peers.BlockedOut, memberIDs)
	client := buildDropRules("", fault.ClientLoss, 0, nil, nil)
	hasPeerLoss, hasClientLoss := peers.LossIn+peers.LossOut > 0, fault.ClientLoss > 0
	// Each nft call waits for the kernel, so a short fault needs them to run concurrently.
	var group errgroup.Group
	shapeDevice := func(commandPrefix []string, device, dropRules string, hasLoss bool, bytesPerSecond int64) {
		group.Go(func() error {
			return runScript(commandPrefix, buildDeviceScript(device, dropRules, hasLoss, bytesPerSecond))
		})
	}
	shapeDevice(n.getCommandPrefix(memberIndex), peerLink.name, inbound, hasPeerLoss, peers.BytesPerSecond)
	shapeDevice(n.getCommandPrefix(memberIndex), clientLink.name, client, hasClientLoss, 0)
	shapeDevice(nil, formatPortName(peerLink, memberIndex), outbound, hasPeerLoss, peers.BytesPerSecond)
	shapeDevice(nil, formatPortName(clientLink, memberIndex), client, hasClientLoss, 0)
	return group.Wait()
}

// buildDropRules returns nftables rules for IP packets. ARP is never dropped.
func buildDropRules(addressField string, loss, burstLength float64, blockedIDs, memberIDs []uint64) (rules string) {
	for _, id := range blockedIDs {
		if id == 0 {
			return "meta protocol ip drop;"
		}
		rules += fmt.Sprintf("ip %s %s drop;", addressField, peerLink.getAddress(slices.Index(memberIDs, id)))
	}
	if loss > 0 && burstLength > 1 {
		rules += fmt.Sprintf("meta protocol ip numgen inc mod %.0f < %.0f drop;", burstLength/loss, burstLength)
	} else if loss > 0 {
		rules += fmt.Sprintf("meta protocol ip numgen random mod %d < %.0f drop;", lossResolution, loss*lossResolution)
	}
	return rules
}

// buildDeviceScript replaces the ingress rules and the egress rate limit of
// device. With hasLoss it also segments outgoing data, so that the other end
// drops single packets and not 64 KiB aggregates.
func buildDeviceScript(device, dropRules string, hasLoss bool, bytesPerSecond int64) string {
	segmentCount, queue := defaultGSOSegments, "noqueue"
	if hasLoss {
		segmentCount = 1
	}
	if bytesPerSecond > 0 {
		queue = fmt.Sprintf("tbf rate %dbps burst 256kb latency 50ms", bytesPerSecond) // For tc, "bps" is bytes per second.
	}
	ruleset := fmt.Sprintf("add table netdev t_%s; delete table netdev t_%[1]s;", device)
	if dropRules != "" {
		ruleset += fmt.Sprintf("table netdev t_%s { chain loss { type filter hook ingress device %[1]q priority 0; %s }; }", device, dropRules)
	}
	return fmt.Sprintf("ip link set dev %s gso_max_segs %d; nft '%s'; tc qdisc replace dev %[1]s root %[4]s\n", device, segmentCount, ruleset, queue)
}

// readPeerTraffic reads the bridge ports, which receive what their members send.
// A counter that cannot be read stays 0, which reports show as unmeasured.
func readPeerTraffic(traffic []LinkTraffic) {
	const portReceivedField, portSentField = 0, 8
	table, _ := os.ReadFile("/proc/thread-self/net/dev")
	for i := range traffic {
		_, counters, _ := strings.Cut(string(table), formatPortName(peerLink, i)+":")
		if fields := strings.Fields(counters); len(fields) > portSentField {
			traffic[i].SentBytes, _ = strconv.ParseInt(fields[portReceivedField], 10, 64)
			traffic[i].ReceivedBytes, _ = strconv.ParseInt(fields[portSentField], 10, 64)
		}
	}
}

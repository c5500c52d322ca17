package testbed

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/bench/latency"
)

// link is one of the three networks. Each has a bridge in the benchmark's own
// namespace, with one veth pair per member. The member's end is named after the link.
type link struct {
	name   string
	subnet string
}

var (
	peerLink   = link{"peer", "10.212.1"}
	clientLink = link{"client", "10.212.2"}
	// monitoringLink has no faults.
	monitoringLink = link{"monitor", "10.212.3"}
)

const maxNamespaceMembers = 250

func (l link) getAddress(memberIndex int) string {
	return fmt.Sprintf("%s.%d", l.subnet, memberIndex+1)
}

func formatPortName(l link, memberIndex int) string { return fmt.Sprintf("%s%d", l.name, memberIndex) }

// network holds one namespace per member. The namespaces have no name, so the
// kernel deletes them when the benchmark exits, however it exits.
type network struct {
	hosts    []*host
	relayLag atomic.Pointer[latency.Histogram]
}

// host is the network namespace of one member.
type host struct {
	namespace    *os.File
	peer, client linkEnds
}

func formatMonitoringURL(memberIndex int) string {
	return "http://" + monitoringLink.getAddress(memberIndex) + ":2381"
}

// runScript runs a shell script that stops at the first error, in the namespace
// selected by commandPrefix.
func runScript(commandPrefix []string, script string, arguments ...string) error {
	commandLine := slices.Concat(commandPrefix, []string{"sh", "-ec", script, "sh"}, arguments)
	if output, err := exec.Command(commandLine[0], commandLine[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("run %q: %w: %s", script, err, output)
	}
	return nil
}

// buildCommandPrefix returns nil for an empty namespacePath.
func buildCommandPrefix(namespacePath string) []string {
	if namespacePath == "" {
		return nil
	}
	return []string{"nsenter", "--net=" + namespacePath, "--"}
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
		ip link add name br-monitor address 02:00:00:00:00:02 up type bridge
		ip address add %s.254/24 dev br-client
		ip address add %s.254/24 dev br-monitor`, clientLink.subnet, monitoringLink.subnet)); err != nil {
		return nil, err
	}
	n := &network{}
	n.relayLag.Store(new(latency.Histogram))
	for i, member := range members {
		namespace, err := createNamespace()
		if err != nil {
			return n, fmt.Errorf("create network namespace: %w", err)
		}
		path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), namespace.Fd())
		n.hosts = append(n.hosts, &host{namespace, newLinkEnds(peerLink, i, path), newLinkEnds(clientLink, i, path)})
		for _, l := range []link{peerLink, clientLink, monitoringLink} {
			if err := attachMember(l, i, path); err != nil {
				return n, err
			}
		}
		member.CommandPrefix = append(buildCommandPrefix(path), member.CommandPrefix...)
		member.ClientURL, member.PeerURL = replaceHost(member.ClientURL, clientLink.getAddress(i)+":2379"), replaceHost(member.PeerURL, peerLink.getAddress(i)+":2380")
		member.Arguments = append(member.Arguments, "--listen-metrics-urls="+formatMonitoringURL(i))
	}
	for _, member := range members {
		member.InitialCluster = localcluster.FormatInitialCluster(members)
	}
	return n, nil
}

func replaceHost(url, address string) string {
	scheme, _, _ := strings.Cut(url, "://")
	return scheme + "://" + address
}

func newLinkEnds(l link, memberIndex int, namespacePath string) linkEnds {
	port := formatPortName(l, memberIndex)
	return linkEnds{device{name: l.name, namespacePath: namespacePath, relayName: port + "out"}, device{name: port, relayName: port + "in"}}
}

func attachMember(l link, memberIndex int, namespacePath string) error {
	if err := runScript(nil, fmt.Sprintf("ip link add name %s up master br-%s type veth peer name %[2]s netns %s",
		formatPortName(l, memberIndex), l.name, namespacePath)); err != nil {
		return err
	}
	return runScript(buildCommandPrefix(namespacePath), fmt.Sprintf(
		"ip link set dev lo up; ip address add %s/24 dev %s; ip link set dev %[2]s up", l.getAddress(memberIndex), l.name))
}

// close deletes the devices at once, because the kernel frees a namespace
// asynchronously and the next network reuses the names.
func (n *network) close() error {
	err := runScript(nil, `nft flush ruleset
		for port in $(ip -brief link show type veth | cut -d@ -f1); do ip link delete dev $port; done
		ip link delete dev br-peer; ip link delete dev br-client; ip link delete dev br-monitor`)
	for _, host := range n.hosts {
		for _, device := range []device{host.peer.member, host.peer.port, host.client.member, host.client.port} {
			if device.relay != nil {
				err = errors.Join(err, device.relay.close())
			}
		}
		err = errors.Join(err, host.namespace.Close())
	}
	return err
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

// Package links tests peer links on real networks. Each member has a network
// namespace, and reaches its peers through a router in another.
package links

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
	"steadykv.example/steadykv/test/harness"
)

func TestMain(m *testing.M) {
	if testbed.IsInPrivateNetwork() || testbed.CheckNamespaceSupport() != nil {
		m.Run()
	} else if err := testbed.RunInPrivateNetwork(context.Background(), os.Args[1:], os.Stdout, os.Stderr); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// namespace is the ID of the process that keeps a network namespace alive.
type namespace int

func createNamespace(t *testing.T) namespace {
	t.Helper()
	holder := exec.Command("unshare", "--net", "sh", "-ec", "ip link set lo up; echo; exec cat")
	input, err := holder.StdinPipe()
	harness.RequireNoError(t, err)
	output, err := holder.StdoutPipe()
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, holder.Start())
	t.Cleanup(func() { _, _ = input.Close(), holder.Wait() })
	_, err = output.Read(make([]byte, 1))
	harness.RequireNoError(t, err)
	return namespace(holder.Process.Pid)
}

func (n namespace) getCommandPrefix() []string {
	return []string{"nsenter", fmt.Sprintf("--net=/proc/%d/ns/net", n), "--"}
}

func (n namespace) runScript(t *testing.T, script string) {
	t.Helper()
	arguments := append(n.getCommandPrefix(), "sh", "-ec", script)
	harness.RunCommand(t, exec.Command(arguments[0], arguments[1:]...))
}

// routedCluster has member i at 10.1.i.2, on the router's device "port<i>". Clients use separate devices.
type routedCluster struct {
	*harness.Cluster
	t      *testing.T
	router namespace
	number int32
}

var clusterCount atomic.Int32

func newRoutedCluster(t *testing.T, mtu int, arguments ...string) *routedCluster {
	t.Helper()
	if !testbed.IsInPrivateNetwork() {
		t.Skip(testbed.CheckNamespaceSupport())
	}
	c := &routedCluster{t: t, router: createNamespace(t), number: clusterCount.Add(1)}
	c.router.runScript(t, `echo 1 > /proc/sys/net/ipv4/ip_forward
		nft 'table ip router { chain forward { type filter hook forward priority 0; }; chain output { type filter hook output priority 0; }; }'`)
	c.Cluster = harness.NewCluster(t, harness.Options{MemberCount: 3, Arguments: arguments, ConfigureMember: func(member *harness.Member) {
		host, subnet := createNamespace(t), c.getClientSubnet(member)
		device := fmt.Sprintf("client%d-%d", c.number, member.Index)
		host.runScript(t, fmt.Sprintf(`ip link add name uplink mtu %[1]d gso_max_segs 1 up type veth peer name port%[2]d mtu %[1]d netns %[3]d
			ip address add 10.1.%[2]d.2/24 dev uplink; ip route add 10.1.0.0/16 via 10.1.%[2]d.1
			ip link add name client up type veth peer name %[4]s netns %[5]d; ip address add %[6]s.2/24 dev client`,
			mtu, member.Index, c.router, device, os.Getpid(), subnet))
		c.router.runScript(t, fmt.Sprintf("ip address add 10.1.%d.1/24 dev port%[1]d; ip link set port%[1]d up", member.Index))
		namespace(os.Getpid()).runScript(t, fmt.Sprintf("ip address add %s.1/24 dev %s; ip link set %[2]s up", subnet, device))
		member.CommandPrefix = host.getCommandPrefix()
		member.ClientURL, member.PeerURL = "http://"+subnet+".2:2379", fmt.Sprintf("http://10.1.%d.2:2380", member.Index)
	}})
	return c
}

func (c *routedCluster) getClientSubnet(member *harness.Member) string {
	return fmt.Sprintf("10.%d.%d", 2+c.number%250, member.Index)
}

// setRule replaces the router's nftables rule for forwarded packets.
func (c *routedCluster) setRule(rule string) {
	c.t.Helper()
	c.router.runScript(c.t, "nft 'flush chain ip router forward; add rule ip router forward "+rule+"'")
}

func (c *routedCluster) setRouterMTU(mtu int) {
	c.t.Helper()
	for i := range c.Members {
		c.router.runScript(c.t, fmt.Sprintf("ip route replace 10.1.%d.2/32 dev port%[1]d mtu lock %d", i, mtu))
	}
}

func (c *routedCluster) dropICMP() {
	c.t.Helper()
	c.router.runScript(c.t, "nft add rule ip router output ip protocol icmp drop")
}

// dropFragments includes those that the router would create from packets above mtu.
func (c *routedCluster) dropFragments(mtu int) {
	c.t.Helper()
	c.router.runScript(c.t, fmt.Sprintf(`nft 'table ip fragments { chain filter { type filter hook prerouting priority -500;
		ip frag-off & 0x3fff != 0 drop; ip frag-off & 0x4000 == 0 ip length > %d drop; }; }'`, mtu))
}

// useSlowNames replaces the addresses in the peer URLs by names whose lookup takes delay.
func (c *routedCluster) useSlowNames(delay time.Duration) {
	c.t.Helper()
	for _, member := range c.Members {
		address, path := c.getClientSubnet(member)+".1", filepath.Join(c.t.TempDir(), "resolv.conf")
		server, err := net.ListenPacket("udp", address+":53")
		harness.RequireNoError(c.t, err)
		c.t.Cleanup(func() { server.Close() })
		go serveNames(server, delay)
		harness.RequireNoError(c.t, os.WriteFile(path, []byte("nameserver "+address+"\noptions timeout:20\n"), 0o600))
		member.CommandPrefix = append(member.CommandPrefix, "unshare", "--mount", "sh", "-ec", `mount --bind "$0" /etc/resolv.conf; exec "$@"`, path)
		member.Arguments = append(member.Arguments, "--listen-peer-urls="+member.PeerURL)
		member.PeerURL = "http://" + member.Name + ".test:2380"
	}
	for _, member := range c.Members {
		member.InitialCluster = localcluster.FormatInitialCluster(c.Members)
	}
}

// serveNames resolves "member<i>.test" until server is closed.
func serveNames(server net.PacketConn, delay time.Duration) {
	for buffer := make([]byte, 1500); ; {
		count, source, err := server.ReadFrom(buffer)
		if err != nil {
			return
		}
		var message dnsmessage.Message
		if message.Unpack(buffer[:count]) != nil || len(message.Questions) != 1 {
			continue
		}
		question := message.Questions[0]
		message.Response, message.Authoritative = true, true
		if suffix, isMember := strings.CutPrefix(question.Name.String(), "member"); isMember && question.Type == dnsmessage.TypeA {
			message.Answers = []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: [4]byte{10, 1, suffix[0] - '0', 2}},
			}}
		}
		if response, err := message.Pack(); err == nil {
			time.AfterFunc(delay, func() { _, _ = server.WriteTo(response, source) })
		}
	}
}

package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// runVariants runs test with and without TLS and UDP.
func runVariants(t *testing.T, test func(t *testing.T, config Config)) {
	t.Parallel()
	secured := generateTLSConfig(t)
	for name, config := range map[string]Config{
		"plain":     {},
		"tls":       {ServerTLS: secured, ClientTLS: secured},
		"plain-tcp": {DisableUDP: true},
		"tls-tcp":   {ServerTLS: secured, ClientTLS: secured, DisableUDP: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, config)
		})
	}
}

func expectDatagram(t *testing.T, from, to *testMember) {
	t.Helper()
	datagram := bytes.Repeat([]byte{7}, MaxDatagramBytes)
	waitUntil(t, "a datagram", func() bool {
		from.SendDatagram(to.id, datagram)
		return slices.ContainsFunc(to.getMessages(), func(message []byte) bool { return bytes.Equal(message, datagram) })
	})
}

func expectNoReset(t *testing.T, members ...*testMember) {
	t.Helper()
	for _, member := range members {
		if count := member.getResetCount(); count != 1 {
			t.Errorf("member %d had %d sessions, expected 1", member.id, count)
		}
	}
}

func TestDelivery(t *testing.T) {
	runVariants(t, func(t *testing.T, config Config) {
		first, second := startPair(t, config)
		exchangeMessages(t, first, second, append(generateMessages(1, 300, 256<<10), make([]byte, MaxMessageBytes)))
		waitUntil(t, "acknowledgement", func() bool { return first.GetLinkStats(2).QueuedBytes == 0 })
		expectDatagram(t, first, second)
		expectDatagram(t, second, first)
		if first.Send(2) || first.Send(2, make([]byte, MaxMessageBytes+1)) || first.Send(3, []byte{1}) {
			t.Error("Send accepted an empty, oversized or unaddressable message")
		}
	})
}

func TestDeliveryUnderFaults(t *testing.T) {
	t.Parallel()
	secured := generateTLSConfig(t)
	for name, fault := range map[string]LinkFault{
		"loss":      {LossIn: 0.3, LossOut: 0.3},
		"inbound":   {LossIn: 0.3},
		"bursts":    {LossIn: 0.3, LossOut: 0.3, BurstLength: 10},
		"delay":     {LossOut: 0.05, Delay: 20 * time.Millisecond},
		"bandwidth": {BytesPerSecond: 10 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := startPair(t, Config{ServerTLS: secured, ClientTLS: secured})
			first.SetFault(fault)
			exchangeMessages(t, first, second, generateMessages(2, 300, 128<<10))
			first.SetFault(LinkFault{})
			exchangeMessages(t, first, second, generateMessages(3, 50, 128<<10))
			expectNoReset(t, first, second)
		})
	}
}

func TestPartialReceiptLastsUntilTheMessageIsComplete(t *testing.T) {
	t.Parallel()
	first, second := startPair(t, Config{})
	first.SetFault(LinkFault{BytesPerSecond: 256 << 10})
	messages := [][]byte{make([]byte, 4<<20)}
	sendMessages(t, first, second, messages)
	waitUntil(t, "a part of the message arrives", func() bool { return second.HasPartialReceipt(1) })
	first.SetFault(LinkFault{})
	expectMessages(t, second, 0, messages)
	waitUntil(t, "the partial receipt ends", func() bool { return !second.HasPartialReceipt(1) })
}

func TestLossMovesChannelToUDPAndBack(t *testing.T) {
	t.Parallel()
	first, second := startPair(t, Config{})
	first.SetFault(LinkFault{LossOut: 0.3})
	waitUntil(t, "retransmissions over UDP", func() bool {
		exchangeMessages(t, first, second, generateMessages(4, 20, 256<<10))
		stats := first.GetLinkStats(2)
		return stats.IsDegraded && stats.RetransmittedPackets > 0
	})
	first.SetFault(LinkFault{})
	waitUntil(t, "the return to TCP", func() bool { return !first.GetLinkStats(2).IsDegraded })
	exchangeMessages(t, first, second, generateMessages(5, 20, 256<<10))
	expectNoReset(t, first, second)
}

func TestSessionSurvivesPartition(t *testing.T) {
	runVariants(t, func(t *testing.T, config Config) {
		config.MaxQueuedBytes = 1 << 20
		first, second := startPair(t, config)
		first.SetFault(LinkFault{BlockedIn: []uint64{0}, BlockedOut: []uint64{2}})
		var accepted [][]byte
		for _, message := range generateMessages(6, 1000, 64<<10) {
			if first.Send(2, message) {
				accepted = append(accepted, message)
			}
		}
		waitForMode(t, first, second, ModeDown)
		if stats := first.GetLinkStats(2); len(accepted) == 1000 || stats.QueuedBytes > 1<<20+lengthPrefixBytes || stats.OldestUnacknowledged == 0 {
			t.Fatalf("accepted %d messages with %+v, expected a full queue of 1 MiB", len(accepted), stats)
		}
		first.SetFault(LinkFault{})
		expectMessages(t, second, 0, accepted)
		expectNoReset(t, first, second)
	})
}

func TestSessionSurvivesBrokenConnections(t *testing.T) {
	runVariants(t, func(t *testing.T, config Config) {
		first, second := startPair(t, config)
		messages := generateMessages(7, 400, 256<<10)
		s := first.getLink(2).getSession()
		for chunk := range slices.Chunk(messages, 80) {
			sendMessages(t, first, second, chunk)
			waitUntil(t, "a connection to break", func() bool {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				return s.connection != nil && s.connection.socket.Close() == nil
			})
		}
		expectMessages(t, second, 0, messages)
		expectNoReset(t, first, second)
	})
}

func TestRestartedPeerReconnects(t *testing.T) {
	runVariants(t, func(t *testing.T, config Config) {
		first, second := startPair(t, config)
		second.Close()
		waitUntil(t, "the link to go down", func() bool { return first.GetLinkStats(2).Mode == ModeDown })
		first.Send(2, []byte("for the previous session"))
		config.ID, config.ListenURLs = 2, []string{second.url}
		second = startMember(t, config)
		waitUntil(t, "a reset", func() bool { return first.getResetCount() == 2 })
		exchangeMessages(t, first, second, generateMessages(8, 20, 1000))
	})
}

func TestSimultaneousDialsConverge(t *testing.T) {
	t.Parallel()
	for range 20 {
		first, second := startMember(t, Config{ID: 1}), startMember(t, Config{ID: 2})
		go first.addPeer(second)
		second.addPeer(first)
		waitForMode(t, first, second, ModeUDP)
		expectDatagram(t, first, second)
		expectDatagram(t, second, first)
		first.Close()
		second.Close()
	}
}

func TestOneSideWithoutUDP(t *testing.T) {
	t.Parallel()
	first, second := startMember(t, Config{ID: 1}), startMember(t, Config{ID: 2, DisableUDP: true})
	first.addPeer(second)
	waitForMode(t, first, second, ModeTCP)
	exchangeMessages(t, first, second, generateMessages(9, 50, 64<<10))
	expectDatagram(t, first, second)
}

func TestAddressForms(t *testing.T) {
	t.Parallel()
	for _, hosts := range [][2]string{{"0.0.0.0", "127.0.0.1"}, {"127.0.0.1", "localhost"}, {"[::1]", "[::1]"}, {"[::]", "[::1]"}} {
		t.Run(hosts[0], func(t *testing.T) {
			probe, err := net.Listen("tcp", hosts[1]+":0")
			if err != nil {
				t.Skipf("this machine cannot bind %s: %v", hosts[1], err)
			}
			probe.Close()
			listenURLs := []string{"http://" + hosts[0] + ":0"}
			first, second := startMember(t, Config{ID: 1, ListenURLs: listenURLs}), startMember(t, Config{ID: 2, ListenURLs: listenURLs})
			otherMember := startMember(t, Config{ID: 3})
			peerURL := fmt.Sprintf("http://%s:%d", hosts[1], getAddress(second.Addresses()[0]).Port())
			first.SetPeers(map[uint64][]string{2: {"not a URL", otherMember.url, peerURL}})
			waitForMode(t, first, second, ModeUDP)
			expectDatagram(t, second, first)
		})
	}
}

func TestServices(t *testing.T) {
	runVariants(t, func(t *testing.T, config Config) {
		first, second := startPair(t, config)
		if _, err := first.Dial(t.Context(), 2, ServiceForward); !errors.Is(err, RejectionUnavailable) {
			t.Fatalf("Dial without a listener returned %v, expected %v", err, RejectionUnavailable)
		}
		listener := second.Listen(ServiceCatchUp)
		client, err := first.Dial(t.Context(), 2, ServiceCatchUp)
		if err != nil {
			t.Fatal(err)
		}
		server, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		expected := bytes.Join(generateMessages(10, 50, 256<<10), nil)
		go func() {
			_, _ = server.Write(expected)
			server.Close()
		}()
		if actual, err := io.ReadAll(client); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("read %d bytes with error %v, expected %d", len(actual), err, len(expected))
		}
		second.Close()
		if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
			t.Fatalf("Accept after Close returned %v", err)
		}
	})
}

func TestDiscoveryPrecedesIdentity(t *testing.T) {
	runVariants(t, func(t *testing.T, config Config) {
		first := startMember(t, config)
		config.Discover = func() []byte { return []byte("members") }
		second := startMember(t, config)
		if response, err := first.Query(t.Context(), second.url); err != nil || string(response) != "members" {
			t.Fatalf("Query returned %q, %v", response, err)
		}
		if _, err := second.Query(t.Context(), first.url); !errors.Is(err, RejectionUnavailable) {
			t.Fatalf("Query without Discover returned %v", err)
		}
		first.id, second.id = 1, 2
		first.addPeer(second)
		first.SetIdentity(1, testClusterID, first.recorder)
		second.SetIdentity(2, testClusterID, second.recorder)
		exchangeMessages(t, first, second, generateMessages(11, 10, 1000))
	})
}

// getCounter returns the sum of the counters called name.
func getCounter(t *testing.T, registry *prometheus.Registry, name string) (sum float64) {
	t.Helper()
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name {
				sum += metric.GetCounter().GetValue() + float64(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return sum
}

func TestMetrics(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	first, second := startMember(t, Config{ID: 1, Registerer: registry}), startMember(t, Config{ID: 2})
	first.addPeer(second)
	exchangeMessages(t, first, second, [][]byte{make([]byte, 5000)})
	first.SendDatagram(2, make([]byte, MaxDatagramBytes+1))
	for name, minimum := range map[string]float64{
		"etcd_network_peer_sent_bytes_total":        5000,
		"etcd_network_peer_received_bytes_total":    5000,
		"etcd_network_peer_sent_failures_total":     1,
		"etcd_network_peer_round_trip_time_seconds": 1,
	} {
		waitUntil(t, name, func() bool { return getCounter(t, registry, name) >= minimum })
	}
}

package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func expectNoEvents(t *testing.T, member *testMember) {
	t.Helper()
	if resets, messages := member.getResetCount(), len(member.getMessages()); resets != 0 || messages != 0 {
		t.Errorf("member %d had %d sessions and %d messages, expected none", member.id, resets, messages)
	}
}

func TestPeerWithoutTrustedCertificateGetsNothing(t *testing.T) {
	t.Parallel()
	trusted, untrusted := generateTLSConfig(t), generateTLSConfig(t)
	server := startMember(t, Config{ID: 1, ServerTLS: trusted, ClientTLS: trusted, Discover: func() []byte { return []byte("members") }})
	server.Listen(ServiceCatchUp)
	for name, clientTLS := range map[string]*tls.Config{
		"other authority":  {Certificates: untrusted.Certificates, RootCAs: trusted.RootCAs},
		"no certificate":   {RootCAs: trusted.RootCAs},
		"untrusted server": {Certificates: trusted.Certificates, RootCAs: untrusted.RootCAs},
		"no TLS":           nil,
	} {
		client, serverURL := startMember(t, Config{ID: 2, ClientTLS: clientTLS}), server.url
		if clientTLS == nil {
			serverURL = "http://" + server.Addresses()[0].String()
		}
		client.SetPeers(map[uint64][]string{1: {serverURL}})
		response, queryErr := client.Query(t.Context(), serverURL)
		_, dialErr := client.Dial(t.Context(), 1, ServiceCatchUp)
		if sessionErr := client.getLink(1).dialSession(); len(response) != 0 || queryErr == nil || dialErr == nil || sessionErr == nil {
			t.Errorf("%s: answer %q; errors: query %v, service %v, session %v", name, response, queryErr, dialErr, sessionErr)
		}
		expectNoEvents(t, client)
	}
	expectNoEvents(t, server)
}

func TestTLSMemberRejectsPlaintextURL(t *testing.T) {
	t.Parallel()
	server := startMember(t, Config{ID: 1, Discover: func() []byte { return []byte("members") }})
	if response, err := Query(t.Context(), server.url, generateTLSConfig(t)); err == nil {
		t.Fatalf("Query of %s with a TLS configuration returned %q", server.url, response)
	}
}

func TestRejectionsReachTheDialer(t *testing.T) {
	t.Parallel()
	server := startMember(t, Config{ID: 1})
	server.SetRemoved([]uint64{9})
	server.Listen(ServiceCatchUp)
	for expected, test := range map[Rejection]struct {
		config   Config
		serverID uint64
	}{
		RejectionCluster: {Config{ID: 2, ClusterID: testClusterID + 1}, 1},
		RejectionRemoved: {Config{ID: 9}, 1},
		RejectionMember:  {Config{ID: 2}, 3},
	} {
		client := startMember(t, test.config)
		client.SetPeers(map[uint64][]string{test.serverID: {server.url}})
		waitUntil(t, expected.Error(), func() bool { return client.hasRejection(expected) })
		if _, err := client.Dial(t.Context(), test.serverID, ServiceCatchUp); !errors.Is(err, expected) {
			t.Errorf("Dial returned %v, expected %v", err, expected)
		}
		expectNoEvents(t, client)
	}
	expectNoEvents(t, server)
}

func TestOtherVersionIsRejected(t *testing.T) {
	t.Parallel()
	server := startMember(t, Config{ID: 1})
	conn, err := net.Dial("tcp", server.Addresses()[0].String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	request := &handshakeRequest{encoded: make([]byte, requestBytes)}
	if _, err := conn.Write(append(append(request.encoded[:0], handshakeMagic...), protocolVersion+1)); err != nil {
		t.Fatal(err)
	}
	if _, err := readResponse(conn, request); !errors.Is(err, RejectionVersion) {
		t.Fatalf("the response is %v, expected %v", err, RejectionVersion)
	}
}

func TestRemovalEndsSessionAndServices(t *testing.T) {
	t.Parallel()
	first, second := startPair(t, Config{})
	first.Listen(ServiceForward)
	conn, err := second.Dial(t.Context(), 1, ServiceForward)
	if err != nil {
		t.Fatal(err)
	}
	first.SetRemoved([]uint64{2})
	second.SendDatagram(1, []byte("after removal"))
	second.Send(1, []byte("after removal"))
	waitUntil(t, "the rejection", func() bool { return second.hasRejection(RejectionRemoved) })
	if data, _ := io.ReadAll(conn); len(data) != 0 || len(first.getMessages()) != 0 || first.Send(2, []byte{1}) {
		t.Fatal("traffic passed after the removal")
	}
}

func TestIdleConnectionsDoNotExcludePeer(t *testing.T) {
	t.Parallel()
	first, second := startMember(t, Config{ID: 1}), startMember(t, Config{ID: 2})
	for range maxPendingHandshakes + 10 {
		conn, err := net.Dial("tcp", second.Addresses()[0].String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	first.addPeer(second)
	exchangeMessages(t, first, second, generateMessages(1, 5, 1000))
}

// encodeDatagram returns a genuine packet of s without sending it.
func encodeDatagram(s *session, message string) []byte {
	s.packetMutex.Lock()
	defer s.packetMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := s.channel.newPacket(s.transport.getTime(), kindDatagram, nil)
	return s.encoder.appendPacket(nil, &p, []byte(message))
}

func TestInvalidPacketsChangeNothing(t *testing.T) {
	t.Parallel()
	for name, secured := range map[string]*tls.Config{"plain": nil, "tls": generateTLSConfig(t)} {
		t.Run(name, func(t *testing.T) {
			registry := prometheus.NewRegistry()
			sender := startMember(t, Config{ID: 1, ServerTLS: secured, ClientTLS: secured})
			receiver := startMember(t, Config{ID: 2, ServerTLS: secured, ClientTLS: secured, Registerer: registry})
			sender.addPeer(receiver)
			waitForMode(t, sender, receiver, ModeUDP)
			sending, receiving := sender.getLink(2).getSession(), receiver.getLink(1).getSession()
			receiverAddress := getAddress(receiver.Addresses()[0])
			original := encodeDatagram(sending, "original")
			if isVisible := bytes.Contains(original, []byte("original")); isVisible != (secured == nil) {
				t.Fatalf("payload visible on the wire: %v", isVisible)
			}
			if err := sender.udpSockets[0].sendPackets(receiverAddress, original, len(original)); err != nil {
				t.Fatal(err)
			}
			expectMessages(t, receiver, 0, [][]byte{[]byte("original")})

			// A replay, a reflection, garbage, and changes to every byte.
			unsent := encodeDatagram(sending, "unsent")
			invalid := [][]byte{original, encodeDatagram(receiving, "reflected"), {1}, unsent[:packetHeaderBytes-1], make([]byte, 1000)}
			if secured != nil {
				readdressed := encodeDatagram(receiving, "reflected")
				copy(readdressed, unsent[:9])
				plaintext := (&packetCodec{token: receiving.decoder.token}).appendPacket(nil, &packet{number: 1 << 40, kind: kindData}, make([]byte, 100))
				invalid = append(invalid, readdressed, plaintext)
			}
			for index := range unsent {
				invalid = append(invalid, slices.Clone(unsent))
				invalid[len(invalid)-1][index] ^= 0x10
			}
			nonMember, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(receiverAddress))
			if err != nil {
				t.Fatal(err)
			}
			defer nonMember.Close()
			for index, data := range invalid {
				if _, err := nonMember.Write(data); err != nil {
					t.Fatal(err)
				}
				waitUntil(t, "the rejection", func() bool {
					return getCounter(t, registry, "steadykv_network_peer_rejected_packets_total") > float64(index)
				})
				if address := getUDPAddress(receiving); address != getAddress(sender.Addresses()[0]) {
					t.Fatalf("packet %d redirected the session to %v", index, address)
				}
			}
			expectMessages(t, receiver, 0, [][]byte{[]byte("original")})
			exchangeMessages(t, sender, receiver, generateMessages(1, 5, 1000))
			expectDatagram(t, sender, receiver)
			expectNoReset(t, sender, receiver)
		})
	}
}

func getUDPAddress(s *session) netip.AddrPort {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.udpAddress
}

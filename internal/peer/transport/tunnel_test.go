package transport

import (
	"testing"
)

// startTriangle returns members 1 to 3, with a session between each pair.
func startTriangle(t *testing.T, config Config) (members []*testMember) {
	peerURLs := map[uint64][]string{}
	for config.ID = 1; config.ID <= 3; config.ID++ {
		members = append(members, startMember(t, config))
		peerURLs[config.ID] = []string{members[config.ID-1].url}
	}
	for index, member := range members {
		member.addPeer(members[(index+1)%3])
		waitForMode(t, member, members[(index+1)%3], ModeUDP)
	}
	for _, member := range members {
		member.SetPeers(peerURLs)
	}
	return members
}

func TestRingOfOneWayCutsDeliversMessages(t *testing.T) {
	tlsConfig := generateTLSConfig(t)
	for name, config := range map[string]Config{"plaintext": {}, "TLS": {ServerTLS: tlsConfig, ClientTLS: tlsConfig}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := startTriangle(t, config)
			for index, member := range members {
				member.SetFault(LinkFault{BlockedIn: []uint64{members[(index+1)%3].id}})
			}
			for index, member := range members {
				exchangeMessages(t, member, members[(index+1)%3], generateMessages(1, 50, 256<<10))
			}
			for _, member := range members {
				member.SetFault(LinkFault{})
			}
			for _, member := range members {
				for _, s := range member.listSessions() {
					waitUntil(t, "the end of the tunnel", func() bool { return !s.needsTunnel.Load() })
				}
			}
		})
	}
}

// Arbitrary payloads from a peer crash nothing and reach no Handler.
func FuzzTunnelPayload(f *testing.F) {
	f.Add(true, []byte{1, 0, 0, 0, 0, 0, 0, 0, protocolVersion})
	f.Add(true, []byte{2})
	f.Add(false, (&packetCodec{token: 1}).appendPacket(nil, &packet{number: 1, kind: kindDatagram}, []byte("payload")))
	first, second := startPair(f, Config{})
	f.Fuzz(func(t *testing.T, isRequest bool, payload []byte) {
		kind := kindTunneled
		if isRequest {
			kind = kindTunnelRequest
		}
		first.getLink(second.id).getSession().sendOuterPacket(kind, payload)
		if count := len(first.getMessages()) + len(second.getMessages()); count != 0 {
			t.Fatalf("%d messages were delivered, expected 0", count)
		}
	})
}

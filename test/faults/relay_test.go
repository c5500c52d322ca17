package faults

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

const relayBufferBytes = 256 << 10

// peerRelay forwards all TCP and UDP traffic between members, and can corrupt it.
type peerRelay struct {
	t *testing.T

	mutex   sync.Mutex
	pattern []byte
	// pendingCount is the number of occurrences of pattern that remain to be corrupted.
	pendingCount int
}

func startRelayedCluster(t *testing.T, options harness.Options) (*harness.Cluster, *peerRelay) {
	t.Helper()
	relay := &peerRelay{t: t}
	cluster := harness.NewCluster(t, options)
	for _, member := range cluster.Members {
		relay.interceptPeerURL(member)
	}
	cluster.StartMembers(cluster.Members...)
	return cluster, relay
}

// interceptPeerURL listens on the member's peer URL, and moves the member to another port.
func (r *peerRelay) interceptPeerURL(member *harness.Member) {
	port, reservation, err := localcluster.ReservePort()
	harness.RequireNoError(r.t, err)
	advertised, target := strings.TrimPrefix(member.PeerURL, "http://"), fmt.Sprintf("127.0.0.1:%d", port)
	member.Arguments = append(member.Arguments, "--listen-peer-urls=http://"+target)
	// A child that another test has just forked can still hold the sockets with which ReservePort probed the port.
	var listener net.Listener
	var socket net.PacketConn
	harness.WaitUntil(r.t, "the relay binds "+advertised, func() bool {
		if listener == nil {
			listener, _ = net.Listen("tcp", advertised)
		}
		if socket == nil {
			socket, _ = net.ListenPacket("udp", advertised)
		}
		return listener != nil && socket != nil
	})
	r.t.Cleanup(func() {
		listener.Close()
		socket.Close()
		reservation.Close()
	})
	go r.relayConnections(listener, target)
	go r.relayPackets(socket, target)
}

func (r *peerRelay) relayConnections(listener net.Listener, target string) {
	for {
		dialer, err := listener.Accept()
		if err != nil {
			return
		}
		acceptor, err := net.Dial("tcp", target)
		if err != nil {
			dialer.Close()
			continue
		}
		for source, destination := range map[net.Conn]net.Conn{dialer: acceptor, acceptor: dialer} {
			go func() {
				defer destination.Close()
				r.copyData(destination.Write, source)
			}()
		}
	}
}

func (r *peerRelay) relayPackets(socket net.PacketConn, target string) {
	upstreams, buffer := map[string]net.Conn{}, make([]byte, relayBufferBytes)
	defer func() {
		for _, upstream := range upstreams {
			upstream.Close()
		}
	}()
	for {
		count, source, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		upstream := upstreams[source.String()]
		if upstream == nil {
			if upstream, err = net.Dial("udp", target); err != nil {
				continue
			}
			upstreams[source.String()] = upstream
			go func() {
				defer upstream.Close()
				r.copyData(func(data []byte) (int, error) { return socket.WriteTo(data, source) }, upstream)
			}()
		}
		if _, err := upstream.Write(r.corruptData(buffer[:count])); err != nil {
			upstream.Close()
			delete(upstreams, source.String())
		}
	}
}

func (r *peerRelay) copyData(write func([]byte) (int, error), source net.Conn) {
	for buffer := make([]byte, relayBufferBytes); ; {
		count, err := source.Read(buffer)
		if err == nil {
			_, err = write(r.corruptData(buffer[:count]))
		}
		if err != nil {
			return
		}
	}
}

func (r *peerRelay) corruptData(data []byte) []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := bytes.Index(data, r.pattern); r.pendingCount > 0 && index >= 0 {
		data[index] ^= 1
		r.pendingCount--
	}
	return data
}

// corruptDuring inverts the first bit of the next count occurrences of pattern,
// and requires that action causes that many.
func (r *peerRelay) corruptDuring(pattern []byte, count int, action func()) {
	r.t.Helper()
	r.mutex.Lock()
	r.pattern, r.pendingCount = pattern, count
	r.mutex.Unlock()
	action()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pendingCount > 0 {
		r.t.Fatalf("the relay damaged %d occurrences of %q, expected %d", count-r.pendingCount, pattern, count)
	}
}

package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

// These tests act as a peer of release 0.2.0, which has no checksums.

const legacyToken = 0x1122334455667788

func encodeLegacyRequest(request *handshakeRequest) []byte {
	buffer := append([]byte("SKVP\x01"), request.purpose)
	for _, value := range []uint64{request.clusterID, request.from, request.to, request.token, request.resumeToken} {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func encodeLegacyResponse(response handshakeResponse) []byte {
	buffer := binary.LittleEndian.AppendUint64(append([]byte("SKVP\x01"), byte(response.rejection)), response.token)
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(response.answer))), response.answer...)
}

type legacyConn struct {
	net.Conn
	t *testing.T
}

func newLegacyConn(t *testing.T, conn net.Conn, err error) legacyConn {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	return legacyConn{conn, t}
}

func (c legacyConn) writeBytes(data []byte) {
	c.t.Helper()
	if _, err := c.Write(data); err != nil {
		c.t.Fatal(err)
	}
}

func (c legacyConn) readBytes(count int) []byte {
	c.t.Helper()
	data := make([]byte, count)
	if _, err := io.ReadFull(c, data); err != nil {
		c.t.Fatal(err)
	}
	return data
}

// expectBareStream checks that c and service exchange bytes without frames.
func (c legacyConn) expectBareStream(service legacyConn) {
	c.t.Helper()
	c.writeBytes([]byte("ping"))
	service.writeBytes(service.readBytes(4))
	if echo := c.readBytes(4); string(echo) != "ping" {
		c.t.Fatalf("the service echoed %q, expected %q", echo, "ping")
	}
}

// expectLegacyFrames checks that c, as member 2, and member exchange frames without checksums.
func (c legacyConn) expectLegacyFrames(member *testMember) {
	c.t.Helper()
	c.writeBytes(append(appendFrameHeader(nil, &frame{length: 7}, false), "\x03\x00\x00\x00old"...))
	expectMessages(c.t, member, 0, [][]byte{[]byte("old")})
	member.Send(2, []byte("new"))
	for reader := bufio.NewReader(c); ; {
		if _, payload, err := readFrame(reader, false); err != nil {
			c.t.Fatal(err)
		} else if string(payload) == "\x03\x00\x00\x00new" {
			return
		}
	}
}

func TestLegacyDialerIsServed(t *testing.T) {
	t.Parallel()
	member := startMember(t, Config{ID: 1, Discover: func() []byte { return []byte("members") }})
	listener := member.Listen(ServiceCatchUp)
	dial := func(purpose byte, token uint64) (conn legacyConn, remoteToken uint64, answer []byte) {
		raw, err := net.Dial("tcp", member.Addresses()[0].String())
		conn = newLegacyConn(t, raw, err)
		conn.writeBytes(encodeLegacyRequest(&handshakeRequest{purpose: purpose, clusterID: testClusterID, from: 2, to: 1, token: token}))
		header := conn.readBytes(18)
		if string(header[:6]) != "SKVP\x01\x00" {
			t.Fatalf("purpose %d: the response starts with %q", purpose, header[:6])
		}
		return conn, binary.LittleEndian.Uint64(header[6:]), conn.readBytes(int(binary.LittleEndian.Uint32(header[14:])))
	}
	if _, _, answer := dial(purposeQuery, 0); string(answer) != "members" {
		t.Fatalf("the answer is %q, expected %q", answer, "members")
	}

	conn, _, _ := dial(byte(ServiceCatchUp), 0)
	service, err := listener.Accept()
	conn.expectBareStream(newLegacyConn(t, service, err))

	conn, remoteToken, _ := dial(purposeSession, legacyToken)
	conn.expectLegacyFrames(member)
	udp, err := net.Dial("udp", member.Addresses()[0].String())
	newLegacyConn(t, udp, err).writeBytes((&packetCodec{token: remoteToken}).appendPacket(nil, &packet{number: 1, kind: kindDatagram}, []byte("datagram")))
	expectMessages(t, member, 1, [][]byte{[]byte("datagram")})
	if count, err := udp.Read(make([]byte, minPacketBytes)); err != nil || count != packetHeaderBytes {
		t.Fatalf("a ping has %d bytes and error %v, expected %d bytes", count, err, packetHeaderBytes)
	}
}

func TestLegacyAcceptorIsDialed(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	accept := func(response handshakeResponse) legacyConn {
		raw, err := listener.Accept()
		conn := newLegacyConn(t, raw, err)
		if request := conn.readBytes(46); string(request[:5]) != "SKVP\x01" {
			t.Fatalf("the request starts with %q", request[:5])
		}
		conn.writeBytes(encodeLegacyResponse(response))
		return conn
	}
	member, peerURL := startMember(t, Config{ID: 1, DisableUDP: true}), "http://"+listener.Addr().String()
	var answer []byte
	result := make(chan error)
	query := func() {
		var err error
		answer, err = member.Query(t.Context(), peerURL)
		result <- err
	}
	go query()
	accept(handshakeResponse{answer: []byte("members")})
	if err := <-result; err != nil || string(answer) != "members" {
		t.Fatalf("Query returned %q and %v", answer, err)
	}
	go query()
	accept(handshakeResponse{rejection: RejectionUnavailable})
	if err := <-result; !errors.Is(err, RejectionUnavailable) {
		t.Fatalf("Query returned %v, expected %v", err, RejectionUnavailable)
	}

	member.SetPeers(map[uint64][]string{2: {peerURL}})
	accept(handshakeResponse{token: legacyToken}).expectLegacyFrames(member)
	if member.GetLinkStats(2).HasChecksums {
		t.Error("the link reports checksums")
	}
}

package transport

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

// invertEachBit yields each bit index of data, and a copy with that bit inverted.
func invertEachBit(data []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for bit := range 8 * len(data) {
			damaged := slices.Clone(data)
			damaged[bit/8] ^= 1 << (bit % 8)
			if !yield(bit, damaged) {
				return
			}
		}
	}
}

func encodeResponse(request *handshakeRequest, response handshakeResponse) []byte {
	var buffer bytes.Buffer
	_ = writeResponse(&buffer, request, response)
	return buffer.Bytes()
}

func newSentRequest(purpose byte) *handshakeRequest {
	request := &handshakeRequest{purpose: purpose, clusterID: testClusterID, from: 1, to: 2}
	_ = writeRequest(io.Discard, request)
	return request
}

var allPurposes = []byte{purposeSession, byte(ServiceCatchUp), byte(ServiceForward), byte(ServiceHistory), purposeQuery}

func TestDamagedRequestIsRefused(t *testing.T) {
	for _, purpose := range allPurposes {
		sent := newSentRequest(purpose)
		for first, damaged := range invertEachBit(sent.encoded) {
			var received handshakeRequest
			if readRequest(bytes.NewReader(damaged), &received) == nil {
				t.Fatalf("purpose %d: a request with bit %d inverted was accepted", purpose, first)
			}
			// Two bits can make a request pass for one of release 0.2.0. The dialer must not believe the rejection.
			for second, damaged := range invertEachBit(damaged) {
				if second <= first {
					continue
				}
				err := readRequest(bytes.NewReader(damaged), &received)
				if err == nil {
					t.Fatalf("purpose %d: a request with bits %d and %d inverted was accepted", purpose, first, second)
				}
				_, err = readResponse(bytes.NewReader(encodeResponse(&received, handshakeResponse{rejection: RejectionVersion})), sent)
				if !errors.Is(err, errDamaged) {
					t.Fatalf("purpose %d, bits %d and %d: the dialer got %v, expected %v", purpose, first, second, err, errDamaged)
				}
			}
		}
	}
}

// A member stops when it reads RejectionRemoved, so damage must not yield a Rejection either.
func TestDamagedResponseIsRefused(t *testing.T) {
	firstFrame := appendFrameHeader(nil, &frame{flags: flagPing})
	for _, purpose := range allPurposes {
		for _, response := range []handshakeResponse{{}, {rejection: RejectionCluster}, {rejection: RejectionUnavailable}} {
			if purpose == purposeQuery && response.rejection == 0 {
				response.answer = []byte("members")
			}
			request := newSentRequest(purpose)
			for first, damagedOnce := range invertEachBit(encodeResponse(request, response)) {
				for second, damaged := range invertEachBit(damagedOnce) {
					if second > first {
						break
					} else if second == first {
						damaged = damagedOnce
					}
					_, err := readResponse(bytes.NewReader(slices.Concat(damaged, firstFrame)), request)
					if err == nil || errors.As(err, new(Rejection)) {
						t.Fatalf("purpose %d, response %+v, bits %d and %d: the error is %v", purpose, response, first, second, err)
					}
				}
			}
		}
	}
}

// errDamaged, and not io.EOF, shows that the reader does not wait for a damaged length.
func TestDamagedFrameIsRefused(t *testing.T) {
	payload := []byte("payload")
	encoded := append(appendFrameHeader(nil, &frame{length: len(payload), offset: 9}, payload[:3], payload[3:]), payload...)
	if _, actual, err := readFrame(bufio.NewReader(bytes.NewReader(encoded))); err != nil || !bytes.Equal(actual, payload) {
		t.Fatalf("the intact frame has payload %q and error %v", actual, err)
	}
	for bit, damaged := range invertEachBit(encoded) {
		if _, _, err := readFrame(bufio.NewReader(bytes.NewReader(damaged))); !errors.Is(err, errDamaged) {
			t.Fatalf("bit %d: the error is %v, expected %v", bit, err, errDamaged)
		}
	}
}

func TestDamagedPacketIsRefused(t *testing.T) {
	codec := packetCodec{token: 1}
	encoded := codec.appendPacket(nil, &packet{number: 1, kind: kindData}, []byte("payload"))
	if _, payload, ok := codec.decodePacket(encoded); !ok || string(payload) != "payload" {
		t.Fatalf("decodePacket of the intact packet returned %q and %v", payload, ok)
	}
	for bit, damaged := range invertEachBit(encoded) {
		if _, _, ok := codec.decodePacket(damaged); ok {
			t.Fatalf("a packet with bit %d inverted was accepted", bit)
		}
	}
}

func TestChannelRepeatsDamagedData(t *testing.T) {
	t.Parallel()
	secured := generateTLSConfig(t)
	for name, config := range map[string]Config{"plain": {}, "tcp only": {DisableUDP: true}, "tls": {ServerTLS: secured, ClientTLS: secured}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := startPair(t, config)
			original := getConnection(first, second)
			first.SetFault(LinkFault{DamageIn: 0.05, DamageOut: 0.05})
			exchangeMessages(t, first, second, generateMessages(1, 400, 8<<10))
			expectNoReset(t, first, second)
			waitUntil(t, "a new connection", func() bool { return getConnection(first, second) != original })
		})
	}
}

func getConnection(from, to *testMember) *connection {
	s := from.getLink(to.id).getSession()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connection
}

func TestConnectionWithDamagedTLSRecordLengthIsReplaced(t *testing.T) {
	t.Parallel()
	secured := generateTLSConfig(t)
	first, second := startPair(t, Config{ServerTLS: secured, ClientTLS: secured})
	original := getConnection(first, second)
	// The header of an application data record of 16 KiB.
	if _, err := original.socket.Conn.Write([]byte{23, 3, 3, 0x40, 0}); err != nil {
		t.Fatal(err)
	}
	exchangeMessages(t, first, second, generateMessages(1, 5, 100))
	waitUntil(t, "a new connection", func() bool { return getConnection(first, second) != original })
	expectNoReset(t, first, second)
}

func TestServiceDeliversNoDamagedByte(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	sender, receiver := startMember(t, Config{ID: 1}), startMember(t, Config{ID: 2, Registerer: registry})
	sender.addPeer(receiver)
	for _, service := range []Service{ServiceCatchUp, ServiceForward, ServiceHistory} {
		sender.SetFault(LinkFault{})
		listener := receiver.Listen(service)
		dialed, err := sender.Dial(t.Context(), receiver.id, service)
		if err != nil {
			t.Fatal(err)
		}
		accepted, acceptErr := listener.Accept()
		_, intactErr := dialed.Write([]byte("intact"))
		sender.SetFault(LinkFault{DamageOut: 1})
		_, damagedErr := dialed.Write([]byte("damaged"))
		if err := errors.Join(acceptErr, intactErr, damagedErr, dialed.Close()); err != nil {
			t.Fatal(err)
		}
		if data, err := io.ReadAll(accepted); string(data) != "intact" || !errors.Is(err, errDamaged) {
			t.Errorf("service %d delivered %q with error %v, expected %q with %v", service, data, err, "intact", errDamaged)
		}
	}
	if count := getCounter(t, registry, "steadykv_network_peer_damaged_frames_total"); count < 3 {
		t.Errorf("%.0f damaged frames were counted, expected at least 3", count)
	}
}

// BenchmarkChecksums encodes and decodes one frame or packet.
func BenchmarkChecksums(b *testing.B) {
	for _, size := range []int{256, 1400, 40000} {
		payload, buffer := make([]byte, size), []byte(nil)
		b.Run(fmt.Sprintf("frame/bytes=%d", size), func(b *testing.B) {
			var source bytes.Reader
			reader := bufio.NewReaderSize(&source, readBufferBytes)
			for b.Loop() {
				buffer = append(appendFrameHeader(buffer[:0], &frame{length: size}, payload), payload...)
				source.Reset(buffer)
				if _, _, err := readFrame(reader); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprintf("packet/bytes=%d", size), func(b *testing.B) {
			codec := packetCodec{token: 1}
			for b.Loop() {
				buffer = codec.appendPacket(buffer[:0], &packet{number: 1, kind: kindData}, payload)
				if _, _, ok := codec.decodePacket(buffer); !ok {
					b.Fatal("decodePacket refused an intact packet")
				}
			}
		})
	}
}

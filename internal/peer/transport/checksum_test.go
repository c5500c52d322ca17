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
			corrupted := slices.Clone(data)
			corrupted[bit/8] ^= 1 << (bit % 8)
			if !yield(bit, corrupted) {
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

func TestCorruptedRequestIsRejected(t *testing.T) {
	for _, purpose := range allPurposes {
		sent := newSentRequest(purpose)
		for first, corrupted := range invertEachBit(sent.encoded) {
			var received handshakeRequest
			if readRequest(bytes.NewReader(corrupted), &received) == nil {
				t.Fatalf("purpose %d: a request with bit %d inverted was accepted", purpose, first)
			}
			// Two bits can make a request pass for one of release 0.2.0. The dialer must not believe the rejection.
			for second, corrupted := range invertEachBit(corrupted) {
				if second <= first {
					continue
				}
				err := readRequest(bytes.NewReader(corrupted), &received)
				if err == nil {
					t.Fatalf("purpose %d: a request with bits %d and %d inverted was accepted", purpose, first, second)
				}
				_, err = readResponse(bytes.NewReader(encodeResponse(&received, handshakeResponse{rejection: RejectionVersion})), sent)
				if !errors.Is(err, errCorrupted) {
					t.Fatalf("purpose %d, bits %d and %d: the dialer got %v, expected %v", purpose, first, second, err, errCorrupted)
				}
			}
		}
	}
}

// A member stops when it reads RejectionRemoved, so corruption must not yield a Rejection either.
func TestCorruptedResponseIsRejected(t *testing.T) {
	firstFrame := appendFrameHeader(nil, &frame{flags: flagPing})
	for _, purpose := range allPurposes {
		for _, response := range []handshakeResponse{{}, {rejection: RejectionCluster}, {rejection: RejectionUnavailable}} {
			if purpose == purposeQuery && response.rejection == 0 {
				response.response = []byte("members")
			}
			request := newSentRequest(purpose)
			for first, corruptedOnce := range invertEachBit(encodeResponse(request, response)) {
				for second, corrupted := range invertEachBit(corruptedOnce) {
					if second > first {
						break
					} else if second == first {
						corrupted = corruptedOnce
					}
					_, err := readResponse(bytes.NewReader(slices.Concat(corrupted, firstFrame)), request)
					if err == nil || errors.As(err, new(Rejection)) {
						t.Fatalf("purpose %d, response %+v, bits %d and %d: the error is %v", purpose, response, first, second, err)
					}
				}
			}
		}
	}
}

// errCorrupted, and not io.EOF, shows that the reader does not wait for a corrupted length.
func TestCorruptedFrameIsRejected(t *testing.T) {
	payload := []byte("payload")
	encoded := append(appendFrameHeader(nil, &frame{length: len(payload), offset: 9}, payload[:3], payload[3:]), payload...)
	if _, actual, err := readFrame(bufio.NewReader(bytes.NewReader(encoded))); err != nil || !bytes.Equal(actual, payload) {
		t.Fatalf("the intact frame has payload %q and error %v", actual, err)
	}
	for bit, corrupted := range invertEachBit(encoded) {
		if _, _, err := readFrame(bufio.NewReader(bytes.NewReader(corrupted))); !errors.Is(err, errCorrupted) {
			t.Fatalf("bit %d: the error is %v, expected %v", bit, err, errCorrupted)
		}
	}
}

func TestCorruptedPacketIsRejected(t *testing.T) {
	codec := packetCodec{token: 1}
	encoded := codec.appendPacket(nil, &packet{number: 1, kind: kindData}, []byte("payload"))
	if _, payload, ok := codec.decodePacket(encoded); !ok || string(payload) != "payload" {
		t.Fatalf("decodePacket of the intact packet returned %q and %v", payload, ok)
	}
	for bit, corrupted := range invertEachBit(encoded) {
		if _, _, ok := codec.decodePacket(corrupted); ok {
			t.Fatalf("a packet with bit %d inverted was accepted", bit)
		}
	}
}

func TestChannelRepeatsCorruptedData(t *testing.T) {
	t.Parallel()
	secured := generateTLSConfig(t)
	for name, config := range map[string]Config{"plain": {}, "tcp only": {DisableUDP: true}, "tls": {ServerTLS: secured, ClientTLS: secured}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := startPair(t, config)
			original := getConnection(first, second)
			first.SetFault(LinkFault{CorruptionIn: 0.05, CorruptionOut: 0.05})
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

func TestConnectionWithCorruptedTLSRecordLengthIsReplaced(t *testing.T) {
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

func TestServiceDeliversNoCorruptedByte(t *testing.T) {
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
		sender.SetFault(LinkFault{CorruptionOut: 1})
		_, corruptedErr := dialed.Write([]byte("damaged"))
		if err := errors.Join(acceptErr, intactErr, corruptedErr, dialed.Close()); err != nil {
			t.Fatal(err)
		}
		if data, err := io.ReadAll(accepted); string(data) != "intact" || !errors.Is(err, errCorrupted) {
			t.Errorf("service %d delivered %q with error %v, expected %q with %v", service, data, err, "intact", errCorrupted)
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

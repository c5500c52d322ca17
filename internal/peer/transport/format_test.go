package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/testing/testgolden"
)

func TestReplayWindowMatchesSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var window replayWindow
	seen := map[uint64]bool{}
	for range 20000 {
		number := uint64(max(int64(window.largest)+random.Int64N(64)-random.Int64N(1<<random.IntN(14)), 1))
		if random.IntN(500) == 0 {
			number = window.largest + random.Uint64N(10000) + 1
		}
		isRecent := number+64*(replayWindowWords-1) > window.largest
		isAccepted := window.add(number)
		if isAccepted && seen[number] || !isAccepted && isRecent && !seen[number] {
			t.Fatalf("add(%d) = %v with largest %d, seen before: %v", number, isAccepted, window.largest, seen[number])
		}
		seen[number] = seen[number] || isAccepted
		p := packet{largest: window.largest, bitmap: window.getBitmap()}
		if sample := p.getBitmapStart() + random.Uint64N(p.largest-p.getBitmapStart()+1); p.acknowledges(sample) != seen[sample] {
			t.Fatalf("acknowledges(%d) = %v with largest %d", sample, !seen[sample], p.largest)
		}
	}
}

func TestReassemblerAcceptsAnyOrderAndOverlap(t *testing.T) {
	for seed := range uint64(20) {
		random, expected := rand.New(rand.NewPCG(seed, 0)), generateMessages(seed, 100, 128<<10)
		queue := sendQueue{maxBytes: DefaultMaxQueuedBytes}
		for _, message := range expected {
			queue.push(0, [][]byte{message})
		}
		var actual [][]byte
		r := reassembler{deliver: func(message *pool.Buffer) { actual = append(actual, message.Data) }}
		for r.offset < queue.end {
			offset := min(r.offset-min(r.offset, 1000)+random.Uint64N(1<<random.IntN(21)), queue.end-1)
			length := 1 + random.IntN(min(int(queue.end-offset), 1<<random.IntN(16)))
			if err := r.add(offset, bytes.Join(queue.appendRange(nil, offset, length), nil)); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("seed %d: the %d reassembled messages differ from the %d sent", seed, len(actual), len(expected))
		}
	}
}

func TestReassemblerRejectsViolations(t *testing.T) {
	for _, test := range []struct {
		offset uint64
		data   []byte
	}{{0, []byte{0, 0, 0, 0}}, {0, []byte{1, 0, 0, MaxMessageBytes >> 24}}, {receiveWindowBytes, []byte{1}}} {
		if err := new(reassembler).add(test.offset, test.data); err == nil {
			t.Errorf("add(%d, %v) succeeded", test.offset, test.data)
		}
	}
}

func TestPacerYieldsToQueueAndRecovers(t *testing.T) {
	pacer, sample := backgroundPacer{}, tcpSample{minRoundTrip: time.Millisecond}
	runPacer := func(roundTrip time.Duration) float64 {
		for range 100 {
			sample.roundTrip = roundTrip
			sample.acknowledgedBytes += uint64(pacer.rate * minPacerInterval.Seconds())
			pacer.updateRate(minPacerInterval, sample)
		}
		return pacer.rate
	}
	if rate := runPacer(time.Millisecond + targetQueueDelay); rate != minBackgroundRate {
		t.Errorf("rate %.0f at the channel's target delay, expected %d", rate, minBackgroundRate)
	}
	if rate := runPacer(time.Millisecond); rate < 100e6 {
		t.Errorf("rate %.0f without a queue, expected over 100 MB/s", rate)
	}
}

// FuzzPacket passes two decoded packets to a channel that has data in flight.
func FuzzPacket(f *testing.F) {
	codec := packetCodec{token: 1}
	f.Add(codec.appendPacket(nil, &packet{number: 1, kind: kindPing, largest: 20, receivedOffset: 5000, bitmap: [bitmapWords]uint64{3: 1<<20 | 0xf0}}),
		codec.appendPacket(nil, &packet{number: 2, kind: kindData, largest: 9}, []byte{1, 0, 0, 0, 7}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		c, r := newChannel(0, DefaultMaxQueuedBytes), reassembler{deliver: (*pool.Buffer).Release}
		c.enqueue(0, [][]byte{make([]byte, 30000)})
		c.switchToUDP(0)
		for index, data := range [][]byte{nil, first, second} {
			now := time.Duration(index) * time.Millisecond
			if p, payload, ok := codec.decodePacket(data); ok {
				if encoded := codec.appendPacket(nil, &p, payload); !bytes.Equal(encoded, data) {
					t.Fatalf("%x was encoded again as %x", data, encoded)
				}
				if c.handlePacket(now, &p) && r.add(p.offset, payload) != nil {
					return
				}
			}
			c.tick(now)
			for p, length, ok := c.takePacket(now); ok; p, length, ok = c.takePacket(now) {
				if actual := wire.CountBytes(c.queue.appendRange(nil, p.offset, length)); actual != length {
					t.Fatalf("packet at offset %d has %d bytes, expected %d", p.offset, actual, length)
				}
			}
		}
	})
}

func FuzzSealedPacket(f *testing.F) {
	codec := packetCodec{token: 1}
	if err := codec.setKey(make([]byte, keyBytes)); err != nil {
		f.Fatal(err)
	}
	genuine := codec.appendPacket(nil, &packet{number: 1, kind: kindDatagram}, []byte("payload"))
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, _, ok := codec.decodePacket(slices.Clone(data)); ok != bytes.Equal(data, genuine) {
			t.Fatalf("decodePacket(%x) returned %v", data, ok)
		}
	})
}

// FuzzFrames also drives the reassembler.
func FuzzFrames(f *testing.F) {
	first, second := []byte{7, 8}, []byte{2, 0, 0, 0}
	seed := append(appendFrameHeader(nil, &frame{length: 2, offset: 4}, first), first...)
	f.Add(append(appendFrameHeader(seed, &frame{flags: flagPing, length: 4}, second), second...))
	f.Fuzz(func(t *testing.T, data []byte) {
		deliveredBytes := 0
		r := reassembler{deliver: func(message *pool.Buffer) { deliveredBytes += len(message.Data) }}
		for reader := bufio.NewReaderSize(bytes.NewReader(data), readBufferBytes); ; {
			decoded, payload, err := readFrame(reader)
			if err != nil || r.add(decoded.offset, payload) != nil {
				return
			}
			if len(payload) != decoded.length || deliveredBytes > len(data) {
				t.Fatalf("frame %+v has %d bytes; delivered %d of %d", decoded, len(payload), deliveredBytes, len(data))
			}
		}
	})
}

func encodeRequestFields(request *handshakeRequest) []byte {
	buffer := append([]byte("SKVP\x01"), request.purpose)
	for _, value := range []uint64{request.clusterID, request.from, request.to, request.token, request.resumeToken} {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func FuzzHandshake(f *testing.F) {
	query := &handshakeRequest{purpose: purposeQuery, encoded: []byte("request")}
	var request, response bytes.Buffer
	_ = writeRequest(&request, &handshakeRequest{clusterID: 1, from: 2, to: 3})
	_ = writeResponse(&response, query, handshakeResponse{response: []byte("members")})
	f.Add(request.Bytes())
	f.Add(response.Bytes())
	f.Add(testgolden.Read(f, "0.2.0/handshake_request"))
	f.Add(testgolden.Read(f, "0.2.0/handshake_response"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var request handshakeRequest
		if readRequest(bytes.NewReader(data), &request) == nil && !bytes.HasPrefix(data, encodeRequestFields(&request)) {
			t.Fatalf("%x was decoded as request %+v", data, request)
		}
		var response bytes.Buffer
		if decoded, err := readResponse(bytes.NewReader(data), query); err == nil {
			_ = writeResponse(&response, &handshakeRequest{purpose: purposeQuery, encoded: query.encoded}, decoded)
		}
		if !bytes.HasPrefix(data, response.Bytes()) {
			t.Fatalf("%x was encoded again as response %x", data, response.Bytes())
		}
	})
}

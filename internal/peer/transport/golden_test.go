package transport

import (
	"bytes"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/testgolden"
)

func TestReleasedFormats(t *testing.T) {
	codec := packetCodec{token: 1}
	sent := packet{number: 2, kind: kindData, receivedOffset: 5000, largest: 20, delay: time.Millisecond, bitmap: [bitmapWords]uint64{0xf0}, offset: 7}
	testgolden.Compare(t, "0.2.0/packet", codec.appendPacket(nil, &sent, []byte("payload")))
	if err := codec.setKey(make([]byte, keyBytes)); err != nil {
		t.Fatal(err)
	}
	testgolden.Compare(t, "0.2.0/sealed_packet", codec.appendPacket(nil, &sent, []byte("payload")))
	testgolden.Compare(t, "0.2.0/frame_header", appendFrameHeader(nil, &frame{flags: flagPing, length: 2, receivedOffset: 3, offset: 4}, false))

	// This release adds checksums to its own handshakes.
	var request handshakeRequest
	err := readRequest(bytes.NewReader(testgolden.Read(t, "0.2.0/handshake_request")), &request)
	if fields := [...]uint64{request.clusterID, request.from, request.to, request.token, request.resumeToken}; err != nil ||
		request.purpose != purposeSession || request.hasChecksum || fields != [...]uint64{1, 2, 3, 4, 5} {
		t.Errorf("request=%+v error=%v", request, err)
	}
	response, err := readResponse(bytes.NewReader(testgolden.Read(t, "0.2.0/handshake_response")), &request)
	if err != nil || response.token != 6 || response.hasChecksum {
		t.Errorf("response=%+v error=%v", response, err)
	}
}

package transport

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/testgolden"
)

func TestReleasedFormats(t *testing.T) {
	codec := packetCodec{token: 1}
	sent := packet{number: 2, kind: kindData, receivedOffset: 5000, largest: 20, delay: time.Millisecond, bitmap: [bitmapWords]uint64{0xf0}, offset: 7}
	testgolden.Compare(t, "0.4.0/packet", codec.appendPacket(nil, &sent, []byte("payload")))
	if err := codec.setKey(make([]byte, keyBytes)); err != nil {
		t.Fatal(err)
	}
	testgolden.Compare(t, "0.2.0/sealed_packet", codec.appendPacket(nil, &sent, []byte("payload")))
	testgolden.Compare(t, "0.4.0/frame_header", appendFrameHeader(nil, &frame{flags: flagPing, length: 2, receivedOffset: 3, offset: 4}))
}

func TestHandshakeWithoutChecksumIsRejected(t *testing.T) {
	var request handshakeRequest
	err := readRequest(bytes.NewReader(testgolden.Read(t, "0.2.0/handshake_request")), &request)
	if !errors.Is(err, ErrOldRelease) || !errors.Is(err, RejectionVersion) {
		t.Errorf("readRequest returned %v, expected %v and a rejection", err, ErrOldRelease)
	}
	queryResponse := []byte("SKVP\x01\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00" + "\x07\x00\x00\x00members")
	for purpose, response := range map[byte][]byte{purposeSession: testgolden.Read(t, "0.2.0/handshake_response"), purposeQuery: queryResponse} {
		if _, err := readResponse(bytes.NewReader(response), newSentRequest(purpose)); !errors.Is(err, ErrOldRelease) {
			t.Errorf("purpose %d: readResponse returned %v, expected %v", purpose, err, ErrOldRelease)
		}
	}
}

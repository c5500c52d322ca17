package transport

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"steadykv.example/steadykv/internal/base/wire"
)

// Every TCP connection starts, inside TLS if that is configured, with the
// dialer's request and the acceptor's response. Integers are little-endian.
//
//	request                          response
//	 0  "SKVP"        4               0  "SKVP"     4
//	 4  version       1               4  version    1
//	 5  purpose       1               5  rejection  1  0 if accepted
//	 6  cluster ID    8               6  token      8
//	14  dialer ID     8              14  length     4
//	22  acceptor ID   8              18  the response to a query
//	30  token         8
//	38  resume token  8
//
// Each side sends the token that UDP packets addressed to it must carry. The
// resume token is the acceptor's token of the dialer's current session, or random.
// A response that repeats it continues that session on the new connection.
//
//   - The top 16 bits of each token are tokenMarker.
//   - The low 32 bits of the request's token are the checksum of its other bytes.
//   - The response ends with the checksum of the request, as it was received, and the response.
//
// A message with neither the marker nor the checksum is from release 0.2.0, which is rejected.
const (
	handshakeMagic        = "SKVP"
	preambleBytes         = len(handshakeMagic) + 1
	requestBytes          = 46
	requestChecksumOffset = 30
	responseHeaderBytes   = 18
	maxResponseBytes      = 4 << 20

	tokenMarker      = 0xC5A3
	tokenMarkerShift = 48

	// The other purposes are Service values.
	purposeSession  = 0
	purposeCallback = 254
	purposeQuery    = 255
)

var (
	errMismatchedProtocol = errors.New("the other side does not speak the steadykv peer protocol, or only one side uses TLS")
	errProtocolVersion    = errors.New("unsupported peer protocol version")

	// ErrOldRelease reports a peer whose handshake has no checksum.
	ErrOldRelease = errors.New("the peer runs release 0.2.0, which cannot run beside this release: stop all members, and start this release on each")
)

type handshakeRequest struct {
	purpose             byte
	clusterID, from, to uint64
	resumeToken         uint64

	// Set by writeRequest and readRequest.
	token   uint64
	encoded []byte
}

type handshakeResponse struct {
	rejection Rejection
	token     uint64
	response  []byte
}

// writeRequest sends request with a new token.
func writeRequest(destination io.Writer, request *handshakeRequest) error {
	buffer := append([]byte(handshakeMagic), protocolVersion, request.purpose)
	for _, value := range []uint64{request.clusterID, request.from, request.to, generateToken(), cmp.Or(request.resumeToken, generateToken())} {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	binary.LittleEndian.PutUint32(buffer[requestChecksumOffset:], computeRequestChecksum(buffer))
	request.token, request.encoded = binary.LittleEndian.Uint64(buffer[requestChecksumOffset:]), buffer
	_, err := destination.Write(buffer)
	return err
}

func computeRequestChecksum(encoded []byte) uint32 {
	return computeChecksum(encoded[:requestChecksumOffset], encoded[requestChecksumOffset+checksumBytes:])
}

func writeResponse(destination io.Writer, request *handshakeRequest, response handshakeResponse) error {
	buffer := append([]byte(handshakeMagic), protocolVersion, byte(response.rejection))
	buffer = binary.LittleEndian.AppendUint64(buffer, cmp.Or(response.token, generateToken()))
	buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(len(response.response)+checksumBytes)), response.response...)
	buffer = binary.LittleEndian.AppendUint32(buffer, computeChecksum(request.encoded, buffer))
	_, err := destination.Write(buffer)
	return err
}

// readHandshake fills buffer, unless the magic or the version is wrong. It
// returns a reader of the bytes after them.
func readHandshake(source io.Reader, buffer []byte) (*wire.Reader, error) {
	if _, err := io.ReadFull(source, buffer[:preambleBytes]); err != nil {
		return nil, err
	}
	if string(buffer[:len(handshakeMagic)]) != handshakeMagic {
		return nil, errMismatchedProtocol
	}
	if version := buffer[len(handshakeMagic)]; version != protocolVersion {
		return nil, fmt.Errorf("%w %d, expected %d", errProtocolVersion, version, protocolVersion)
	}
	_, err := io.ReadFull(source, buffer[preambleBytes:])
	return wire.NewReader(buffer[preambleBytes:]), err
}

// readRequest fills request. The error wraps a Rejection if one is to be sent.
func readRequest(source io.Reader, request *handshakeRequest) error {
	request.encoded = make([]byte, requestBytes)
	reader, err := readHandshake(source, request.encoded)
	if errors.Is(err, errProtocolVersion) {
		return fmt.Errorf("%w: %w", RejectionVersion, err)
	} else if err != nil {
		return err
	}
	request.purpose, request.clusterID, request.from, request.to = reader.Byte(), reader.Uint64(), reader.Uint64(), reader.Uint64()
	request.token, request.resumeToken = reader.Uint64(), reader.Uint64()

	// The checksum is computed with the marker intact, so that it reveals a corrupted marker.
	marked := slices.Clone(request.encoded)
	binary.LittleEndian.PutUint64(marked[requestChecksumOffset:], setMarker(request.token))
	isChecksumValid := uint32(request.token) == computeRequestChecksum(marked)
	switch {
	case !isChecksumValid && !hasMarker(request.token):
		return fmt.Errorf("%w: %w", RejectionVersion, ErrOldRelease)
	case !isChecksumValid || !hasMarker(request.token):
		return fmt.Errorf("%w: %w", RejectionUnavailable, errCorrupted)
	}
	return nil
}

// readResponse returns a rejection as the error.
func readResponse(source io.Reader, request *handshakeRequest) (handshakeResponse, error) {
	header := make([]byte, responseHeaderBytes)
	reader, err := readHandshake(source, header)
	if err != nil {
		return handshakeResponse{}, err
	}
	response, length := handshakeResponse{rejection: Rejection(reader.Byte()), token: reader.Uint64()}, reader.Uint32()
	isQuery := response.rejection == 0 && request.purpose == purposeQuery
	switch {
	case !hasMarker(response.token) && (response.token == 0 || length == 0):
		return handshakeResponse{}, ErrOldRelease
	case length < checksumBytes || !isQuery && length != checksumBytes:
		return handshakeResponse{}, errCorrupted
	case length > maxResponseBytes:
		return handshakeResponse{}, fmt.Errorf("%w: answer of %d bytes exceeds %d", wire.ErrMalformed, length, maxResponseBytes)
	}
	response.response = make([]byte, length)
	if _, err := io.ReadFull(source, response.response); err != nil {
		return handshakeResponse{}, err
	}
	if _, isValid := cutChecksum(slices.Concat(request.encoded, header, response.response)); !isValid {
		return handshakeResponse{}, errCorrupted
	}
	response.response = response.response[:length-checksumBytes]
	if response.rejection != 0 {
		return response, response.rejection
	}
	return response, nil
}

func hasMarker(token uint64) bool { return token>>tokenMarkerShift == tokenMarker }

func setMarker(token uint64) uint64 {
	return tokenMarker<<tokenMarkerShift | token&(1<<tokenMarkerShift-1)
}

// generateToken returns tokenMarker and 48 unpredictable bits.
func generateToken() uint64 {
	var buffer [8]byte
	_, _ = rand.Read(buffer[:]) // It never fails.
	return setMarker(binary.LittleEndian.Uint64(buffer[:]))
}

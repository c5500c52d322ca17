package transport

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"steadykv/internal/wire"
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
//	22  acceptor ID   8              18  the answer to a query
//	30  token         8
//	38  resume token  8
//
// Each side sends the token that UDP packets addressed to it must carry. The
// resume token is the acceptor's token of the dialer's current session, or 0.
// A response that repeats it continues that session on the new connection.
const (
	handshakeMagic      = "SKVP"
	preambleBytes       = len(handshakeMagic) + 1
	requestBodyBytes    = 41
	responseHeaderBytes = 13
	maxAnswerBytes      = 4 << 20

	// The other purposes are Service values.
	purposeSession = 0
	purposeQuery   = 255
)

var errForeignProtocol = errors.New("the other side does not speak the steadykv peer protocol, or only one side uses TLS")

type handshakeRequest struct {
	purpose             byte
	clusterID, from, to uint64
	token, resumeToken  uint64
}

type handshakeResponse struct {
	rejection Rejection
	token     uint64
	answer    []byte
}

func writeRequest(destination io.Writer, request handshakeRequest) error {
	buffer := append([]byte(handshakeMagic), protocolVersion, request.purpose)
	for _, value := range []uint64{request.clusterID, request.from, request.to, request.token, request.resumeToken} {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	_, err := destination.Write(buffer)
	return err
}

func writeResponse(destination io.Writer, response handshakeResponse) error {
	buffer := append([]byte(handshakeMagic), protocolVersion, byte(response.rejection))
	buffer = binary.LittleEndian.AppendUint64(buffer, response.token)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(response.answer)))
	_, err := destination.Write(append(buffer, response.answer...))
	return err
}

// readHandshake checks the magic and the version, and reads size further bytes.
func readHandshake(source io.Reader, size int) (*wire.Reader, error) {
	buffer := make([]byte, preambleBytes+size)
	if _, err := io.ReadFull(source, buffer[:preambleBytes]); err != nil {
		return nil, err
	}
	if string(buffer[:len(handshakeMagic)]) != handshakeMagic {
		return nil, errForeignProtocol
	}
	if version := buffer[len(handshakeMagic)]; version != protocolVersion {
		return nil, fmt.Errorf("%w: version %d, expected %d", RejectionVersion, version, protocolVersion)
	}
	_, err := io.ReadFull(source, buffer[preambleBytes:])
	return wire.NewReader(buffer[preambleBytes:]), err
}

func readRequest(source io.Reader) (handshakeRequest, error) {
	reader, err := readHandshake(source, requestBodyBytes)
	if err != nil {
		return handshakeRequest{}, err
	}
	return handshakeRequest{
		purpose: reader.Byte(), clusterID: reader.Uint64(), from: reader.Uint64(), to: reader.Uint64(),
		token: reader.Uint64(), resumeToken: reader.Uint64(),
	}, nil
}

// readResponse returns a rejection as the error.
func readResponse(source io.Reader) (handshakeResponse, error) {
	reader, err := readHandshake(source, responseHeaderBytes)
	if err != nil {
		return handshakeResponse{}, err
	}
	response := handshakeResponse{rejection: Rejection(reader.Byte()), token: reader.Uint64()}
	if response.rejection != 0 {
		return response, response.rejection
	}
	length := reader.Uint32()
	if length > maxAnswerBytes {
		return response, fmt.Errorf("%w: answer of %d bytes exceeds %d", wire.ErrMalformed, length, maxAnswerBytes)
	}
	response.answer = make([]byte, length)
	_, err = io.ReadFull(source, response.answer)
	return response, err
}

// generateToken returns an unpredictable value other than 0.
func generateToken() uint64 {
	var buffer [8]byte
	_, _ = rand.Read(buffer[:]) // It never fails.
	return max(binary.LittleEndian.Uint64(buffer[:]), 1)
}

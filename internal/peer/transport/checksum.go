package transport

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// Every checksum is a little-endian CRC32C.
const checksumBytes = 4

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errCorrupted = errors.New("checksum mismatch: the data was damaged in transit")
)

// computeChecksum returns the checksum of the concatenation of parts.
func computeChecksum(parts ...[]byte) (checksum uint32) {
	for _, part := range parts {
		checksum = crc32.Update(checksum, castagnoli, part)
	}
	return checksum
}

// appendChecksum appends the checksum of buffer[start:].
func appendChecksum(buffer []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

// cutChecksum returns data without the checksum at its end, and whether that matches.
func cutChecksum(data []byte) (content []byte, isValid bool) {
	end := len(data) - checksumBytes
	if end < 0 {
		return nil, false
	}
	return data[:end], computeChecksum(data[:end]) == binary.LittleEndian.Uint32(data[end:])
}

// reportCorruption counts and logs err if it is a checksum mismatch on socket.
func (t *Transport) reportCorruption(socket *peerSocket, err error) {
	if errors.Is(err, errCorrupted) {
		t.metrics.corruptedFrames.Inc()
		t.logLimiter.Do(func() {
			t.logger.Warn("closing a peer connection that delivered damaged data", "address", socket.RemoteAddr().String())
		})
	}
}

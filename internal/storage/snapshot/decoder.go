package snapshot

import (
	"fmt"

	"github.com/klauspost/compress/zstd"
)

// receivedResponse is a response whose body is decompressed, unless err is set.
type receivedResponse struct {
	response
	messageBytes int
	err          error
}

// responseDecoder verifies and decompresses messages. It needs no state of the receiver, so it can run ahead of that.
type responseDecoder struct{ zstd *zstd.Decoder }

// decodeMessage may retain message.
func (d *responseDecoder) decodeMessage(message []byte) receivedResponse {
	decoded := receivedResponse{messageBytes: len(message)}
	decoded.response, decoded.err = decodeResponse(message)
	if decoded.err != nil || decoded.bodyKind != bodyCompressedRecord {
		return decoded
	}
	if d.zstd == nil {
		// NewReader fails only for invalid options.
		d.zstd, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxMessageBytes))
	}
	record, err := d.zstd.DecodeAll(decoded.body, nil)
	if err != nil {
		decoded.err = fmt.Errorf("decompress catch-up record: %w", err)
	}
	decoded.body = record
	return decoded
}

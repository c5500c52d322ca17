package api

import (
	"encoding/binary"
	"io"

	"golang.org/x/net/http2"
)

const (
	// pingDeferralBytes is the data that a client receives between two answered
	// bandwidth pings. The client sets its window to twice that.
	pingDeferralBytes = 256 << 10

	// bandwidthPing is the frame with which grpc-go estimates the bandwidth-delay product.
	bandwidthPing = "\x00\x00\x08\x06\x00\x00\x00\x00\x00" + "\x02\x04\x10\x10\x09\x0e\x07\x07"
	// windowUpdateHeader starts a WINDOW_UPDATE frame for the whole connection.
	windowUpdateHeader = "\x00\x00\x04\x08\x00\x00\x00\x00\x00"
)

// pingDeferrer passes on a client's HTTP/2 byte stream, but withholds each
// bandwidth ping until the client has acknowledged pingDeferralBytes.
//
// A grpc-go client sends that ping after any DATA frame if none is outstanding.
// With prompt answers, every response and watch event therefore costs two more
// packets. Keepalive pings have another payload and are not delayed. See
// journal/write-path.md.
type pingDeferrer struct {
	source io.Reader
	// remainingBytes is the part of the preface or current frame that is still in source.
	remainingBytes int
	// unread is the part of buffer that Read returns next.
	unread []byte
	buffer [len(windowUpdateHeader) + 4 + len(bandwidthPing)]byte

	hasDeferredPing   bool
	acknowledgedBytes int
}

func newPingDeferrer(source io.Reader) *pingDeferrer {
	return &pingDeferrer{source: source, remainingBytes: len(http2.ClientPreface)}
}

func (d *pingDeferrer) Read(destination []byte) (int, error) {
	for len(d.unread) == 0 && d.remainingBytes == 0 {
		if err := d.startFrame(); err != nil {
			return 0, err
		}
	}
	if len(d.unread) > 0 {
		length := copy(destination, d.unread)
		d.unread = d.unread[length:]
		return length, nil
	}
	length, err := d.source.Read(destination[:min(len(destination), d.remainingBytes)])
	d.remainingBytes -= length
	return length, err
}

// startFrame reads a frame header, and the payload too if the frame matters here.
func (d *pingDeferrer) startFrame() error {
	header := d.buffer[:frameHeaderBytes]
	if _, err := io.ReadFull(d.source, header); err != nil {
		return err
	}
	payloadBytes := int(binary.BigEndian.Uint32(header) >> 8)
	isWindowUpdate := string(header) == windowUpdateHeader
	if !isWindowUpdate && string(header) != bandwidthPing[:frameHeaderBytes] {
		d.unread, d.remainingBytes = header, payloadBytes
		return nil
	}
	frame := d.buffer[:frameHeaderBytes+payloadBytes]
	if _, err := io.ReadFull(d.source, frame[frameHeaderBytes:]); err != nil {
		return err
	}
	switch {
	case !d.hasDeferredPing && string(frame) == bandwidthPing:
		d.hasDeferredPing, d.acknowledgedBytes, frame = true, 0, nil
	case d.hasDeferredPing && isWindowUpdate:
		d.acknowledgedBytes += int(binary.BigEndian.Uint32(frame[frameHeaderBytes:]))
		if d.acknowledgedBytes >= pingDeferralBytes {
			d.hasDeferredPing, frame = false, append(frame, bandwidthPing...)
		}
	}
	d.unread = frame
	return nil
}

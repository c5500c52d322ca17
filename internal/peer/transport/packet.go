package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math"
	"time"

	"steadykv.example/steadykv/internal/base/wire"
)

// A UDP packet, with little-endian integers:
//
//	 0  version          1
//	 1  token            8  chosen at random by the receiver for this session
//	 9  number           8  from 1; never reused, not even by a retransmission
//	17  kind             1
//	18  received offset  8  the sender has every channel byte below it
//	26  largest          8  the largest packet number that the sender received
//	34  delay            4  microseconds since it did
//	38  bitmap          32  received numbers; the last word contains largest
//	70  offset           8  kindData only
//	    payload             none in kindAcknowledgement; padding in kindPing
//	    checksum         4  of everything before it; absent under TLS
//
// Under TLS, everything from byte 17 is sealed with AES-256-GCM. The nonce is
// the packet number, and the first 17 bytes are the associated data.
const (
	protocolVersion   = 1
	packetPrefixBytes = 17
	packetHeaderBytes = 70
	tagBytes          = 16
	keyBytes          = 32
	// dataOverheadBytes is what a kindData packet adds to its payload.
	dataOverheadBytes = packetHeaderBytes + 8 + max(checksumBytes, tagBytes)
	minPacketBytes    = 548 // fits the 576 bytes that every IPv4 host accepts
	maxPacketBytes    = 32 << 10
	// maxOffset keeps arithmetic on received offsets and numbers from overflowing.
	maxOffset = 1 << 62

	bitmapWords       = 4
	replayWindowWords = 64
)

// padding is the payload of the pings that probe the path MTU.
var padding [maxPacketBytes]byte

type packetKind byte

const (
	kindAcknowledgement packetKind = iota
	kindPing                       // requests an immediate acknowledgement
	kindDatagram
	kindData // channel bytes; requests an immediate acknowledgement
	// tunnel.go describes these.
	kindTunnelRequest
	kindTunneled
)

type packet struct {
	number         uint64
	kind           packetKind
	receivedOffset uint64
	largest        uint64
	delay          time.Duration
	bitmap         [bitmapWords]uint64
	offset         uint64
}

// getBitmapStart returns the smallest packet number that the bitmap covers.
func (p *packet) getBitmapStart() uint64 {
	return (max(p.largest/64, bitmapWords-1) - (bitmapWords - 1)) * 64
}

// acknowledges requires getBitmapStart() <= number <= p.largest.
func (p *packet) acknowledges(number uint64) bool {
	return p.bitmap[bitmapWords-1-(p.largest/64-number/64)]&(1<<(number%64)) != 0
}

// packetCodec encodes or decodes the packets of one direction of a session.
// It is not safe for concurrent use.
type packetCodec struct {
	token uint64
	aead  cipher.AEAD // nil without TLS
	nonce [12]byte
}

func (c *packetCodec) setKey(key []byte) error {
	block, err := aes.NewCipher(key)
	if err == nil {
		c.aead, err = cipher.NewGCM(block)
	}
	return err
}

func (c *packetCodec) getNonce(number uint64) []byte {
	binary.LittleEndian.PutUint64(c.nonce[:], number)
	return c.nonce[:]
}

// appendPacket appends the encoding of p with the concatenation of payload.
func (c *packetCodec) appendPacket(buffer []byte, p *packet, payload ...[]byte) []byte {
	start := len(buffer)
	buffer = append(buffer, protocolVersion)
	buffer = binary.LittleEndian.AppendUint64(buffer, c.token)
	buffer = binary.LittleEndian.AppendUint64(buffer, p.number)
	body := len(buffer)
	buffer = append(buffer, byte(p.kind))
	buffer = binary.LittleEndian.AppendUint64(buffer, p.receivedOffset)
	buffer = binary.LittleEndian.AppendUint64(buffer, p.largest)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(min(p.delay.Microseconds(), math.MaxUint32)))
	for _, word := range p.bitmap {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	if p.kind == kindData {
		buffer = binary.LittleEndian.AppendUint64(buffer, p.offset)
	}
	for _, part := range payload {
		buffer = append(buffer, part...)
	}
	if c.aead != nil {
		return c.aead.Seal(buffer[:body], c.getNonce(p.number), buffer[body:], buffer[start:body])
	}
	return appendChecksum(buffer, start)
}

// getPadding returns the payload that gives a ping size bytes.
func (c *packetCodec) getPadding(size int) []byte {
	if c.aead != nil {
		return padding[:size-packetHeaderBytes-tagBytes]
	}
	return padding[:size-packetHeaderBytes-checksumBytes]
}

// readToken returns the token of an encoded packet, or 0 if data is not one.
func readToken(data []byte) uint64 {
	if len(data) < packetHeaderBytes || data[0] != protocolVersion {
		return 0
	}
	return binary.LittleEndian.Uint64(data[1:])
}

// decodePacket verifies and decrypts data in place. The payload aliases it.
func (c *packetCodec) decodePacket(data []byte) (p packet, payload []byte, ok bool) {
	if readToken(data) != c.token {
		return p, nil, false
	}
	p.number = binary.LittleEndian.Uint64(data[9:])
	body := data[packetPrefixBytes:]
	if c.aead != nil {
		var err error
		if body, err = c.aead.Open(body[:0], c.getNonce(p.number), body, data[:packetPrefixBytes]); err != nil {
			return p, nil, false
		}
	} else {
		content, isValid := cutChecksum(data)
		if !isValid {
			return p, nil, false
		}
		body = content[packetPrefixBytes:]
	}
	reader := wire.NewReader(body)
	p.kind = packetKind(reader.Byte())
	p.receivedOffset = reader.Uint64()
	p.largest = reader.Uint64()
	p.delay = time.Duration(reader.Uint32()) * time.Microsecond
	for index := range p.bitmap {
		p.bitmap[index] = reader.Uint64()
	}
	if p.kind == kindData {
		p.offset = reader.Uint64()
	}
	payload = reader.Raw(reader.Remaining())
	return p, payload, reader.Err() == nil && p.kind <= kindTunneled && p.number != 0 && max(p.number, p.offset) < maxOffset
}

// replayWindow records the recently received packet numbers. It is also the
// source of selective acknowledgements.
type replayWindow struct {
	largest uint64
	words   [replayWindowWords]uint64 // a ring; bit n%64 of word n/64
}

// add records number. It returns false for a duplicate, or a number too old to tell.
func (w *replayWindow) add(number uint64) bool {
	current, index := w.largest/64, number/64
	if index+replayWindowWords <= current {
		return false
	}
	for next := current + 1; next <= min(index, current+replayWindowWords); next++ {
		w.words[next%replayWindowWords] = 0
	}
	w.largest = max(w.largest, number)
	word, bit := &w.words[index%replayWindowWords], uint64(1)<<(number%64)
	isNew := *word&bit == 0
	*word |= bit
	return isNew
}

func (w *replayWindow) getBitmap() (bitmap [bitmapWords]uint64) {
	for age := range min(bitmapWords, w.largest/64+1) {
		bitmap[bitmapWords-1-age] = w.words[(w.largest/64-age)%replayWindowWords]
	}
	return bitmap
}

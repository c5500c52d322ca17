package load

import (
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// The numbers of WatchResponse.events, Event.kv and KeyValue.key.
	eventsField, keyValueField, keyField = 11, 2, 1
	// maxEventHeadBytes holds an event's type, two field headers and a key.
	maxEventHeadBytes = 16 + MaxNameBytes
)

// EventScanner counts the events of one encoded WatchResponse, which is written to it in parts of any size.
type EventScanner struct {
	EventCount int
	// header has the received bytes of a field's tag and its length or varint.
	header []byte
	// remainingBytes is the unread part of the current field.
	remainingBytes uint64
	isInFirstEvent bool
	firstEventHead []byte
}

// Write never fails.
func (s *EventScanner) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if s.remainingBytes == 0 {
			s.addHeaderByte(rest[0])
			rest = rest[1:]
			continue
		}
		length := int(min(s.remainingBytes, uint64(len(rest))))
		if s.isInFirstEvent {
			s.firstEventHead = append(s.firstEventHead, rest[:min(length, maxEventHeadBytes-len(s.firstEventHead))]...)
		}
		s.remainingBytes -= uint64(length)
		rest = rest[length:]
	}
	return len(data), nil
}

func (s *EventScanner) addHeaderByte(value byte) {
	s.header = append(s.header, value)
	number, payloadBytes, headerBytes := readFieldHeader(s.header)
	if headerBytes == 0 {
		return
	}
	if number == eventsField {
		s.EventCount++
	}
	s.header, s.remainingBytes, s.isInFirstEvent = s.header[:0], payloadBytes, number == eventsField && s.EventCount == 1
}

// readFieldHeader reads a field that is a varint, or the start of one with a length. headerBytes is 0 if data ends before.
func readFieldHeader(data []byte) (number protowire.Number, payloadBytes uint64, headerBytes int) {
	number, wireType, tagBytes := protowire.ConsumeTag(data)
	if tagBytes < 0 {
		return 0, 0, 0
	}
	value, valueBytes := protowire.ConsumeVarint(data[tagBytes:])
	if valueBytes < 0 {
		return 0, 0, 0
	}
	if wireType == protowire.BytesType {
		payloadBytes = value
	}
	return number, payloadBytes, tagBytes + valueBytes
}

// GetFirstKey returns the start of the first event's key, or nil.
func (s *EventScanner) GetFirstKey() []byte {
	rest := s.firstEventHead
	for _, expected := range [...]protowire.Number{keyValueField, keyField} {
		for number := protowire.Number(0); number != expected; {
			var payloadBytes uint64
			var headerBytes int
			number, payloadBytes, headerBytes = readFieldHeader(rest)
			if headerBytes == 0 {
				return nil
			}
			rest = rest[headerBytes:]
			if length := min(payloadBytes, uint64(len(rest))); number == expected {
				rest = rest[:length]
			} else {
				rest = rest[length:]
			}
		}
	}
	return rest
}

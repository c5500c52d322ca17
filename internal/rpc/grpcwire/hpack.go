package grpcwire

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// This file has the header compression of RFC 7541. Package hpack keeps two maps and
// a string for each entry of a table, which grpc-go fills with its calls' timeouts.

const (
	// FieldOverheadBytes is added to the lengths of a field's name and value in every limit.
	FieldOverheadBytes = 32
	staticFieldCount   = 61

	// The first byte of each representation has one of these patterns before an integer.
	patternIndexed     = 0x80
	patternAddsToTable = 0x40
	patternTableSize   = 0x20
	literalIndexMask   = 0x0f
	// patternHuffman precedes the length of a compressed string.
	patternHuffman = 0x80

	errCompression = http2.ConnectionError(http2.ErrCodeCompression)
)

// HeaderField is a decoded field, whose slices are valid until the next one is decoded.
type HeaderField struct {
	Name, Value []byte
	// IsValid is false if the field has a character that HTTP/2 forbids.
	IsValid bool
}

var staticFields = func() (fields [staticFieldCount]HeaderField) {
	for i := range fields {
		decoded, _ := hpack.NewDecoder(0, nil).DecodeFull([]byte{patternIndexed | byte(i+1)})
		fields[i] = HeaderField{[]byte(decoded[0].Name), []byte(decoded[0].Value), true}
	}
	return fields
}()

// HeaderTable is the dynamic table of a connection's input, in two objects without pointers. The zero value is empty.
type HeaderTable struct {
	// data has the name and the value of each of entries, oldest first.
	data    []byte
	entries []tableEntry
	// reducedBytes is what the sender has taken from HeaderTableBytes.
	reducedBytes int
	// startOffset is the offset of data[0]. Offsets wrap around.
	startOffset uint16
}

type tableEntry struct {
	offset, nameBytes, valueBytes uint16
	isValid                       bool
}

func (t *HeaderTable) getField(index int) (HeaderField, error) {
	switch {
	case index == 0 || index > staticFieldCount+len(t.entries):
		return HeaderField{}, errCompression
	case index <= staticFieldCount:
		return staticFields[index-1], nil
	}
	entry := t.entries[staticFieldCount+len(t.entries)-index]
	data := t.data[entry.offset-t.startOffset:]
	return HeaderField{data[:entry.nameBytes], data[entry.nameBytes:][:entry.valueBytes], entry.isValid}, nil
}

// addField adds field, which must not point into the table.
func (t *HeaderTable) addField(field HeaderField) {
	freeBytes := HeaderTableBytes - t.reducedBytes - len(field.Name) - len(field.Value) - FieldOverheadBytes
	t.evictEntries(freeBytes)
	if freeBytes >= 0 {
		t.entries = append(t.entries, tableEntry{t.startOffset + uint16(len(t.data)), uint16(len(field.Name)), uint16(len(field.Value)), field.IsValid})
		t.data = append(append(t.data, field.Name...), field.Value...)
	}
}

// evictEntries removes the oldest entries until the table is empty or has at most maxBytes.
func (t *HeaderTable) evictEntries(maxBytes int) {
	entryCount, byteCount := 0, 0
	for entryCount < len(t.entries) && len(t.data)-byteCount+(len(t.entries)-entryCount)*FieldOverheadBytes > maxBytes {
		byteCount += int(t.entries[entryCount].nameBytes + t.entries[entryCount].valueBytes)
		entryCount++
	}
	t.entries, t.data = slices.Delete(t.entries, 0, entryCount), slices.Delete(t.data, 0, byteCount)
	t.startOffset += uint16(byteCount)
}

// DecodeBlock passes each field of a complete header block to emit. It overwrites scratch.
func (t *HeaderTable) DecodeBlock(block []byte, scratch *bytes.Buffer, emit func(HeaderField)) (err error) {
	for len(block) > 0 && block[0]&^(patternTableSize-1) == patternTableSize {
		var maxBytes int
		maxBytes, block, err = cutInteger(block, patternTableSize-1)
		if err != nil || maxBytes > HeaderTableBytes {
			return errCompression
		}
		t.reducedBytes = HeaderTableBytes - maxBytes
		t.evictEntries(maxBytes)
	}
	for len(block) > 0 {
		var field HeaderField
		if field, block, err = t.cutField(block, scratch); err != nil {
			return err
		}
		emit(field)
	}
	return nil
}

// FindPath returns the :path of block and the fields after it, or nil unless it precedes every change of the table.
// The path is valid until the next use of the table or of scratch.
func (t *HeaderTable) FindPath(block []byte, scratch *bytes.Buffer) (path, rest []byte) {
	for len(block) > 0 && (block[0] >= patternIndexed || block[0] < patternTableSize) {
		field, rest, err := t.cutField(block, scratch)
		if err != nil {
			break
		}
		if string(field.Name) == ":path" {
			return field.Value, rest
		}
		block = rest
	}
	return nil, nil
}

// SkipFields takes the rest of FindPath. It decodes only the fields that change the table.
func (t *HeaderTable) SkipFields(fields []byte, scratch *bytes.Buffer) (err error) {
	for len(fields) > 0 && err == nil {
		switch first := fields[0]; {
		case first >= patternIndexed:
			_, fields, err = cutInteger(fields, patternIndexed-1)
		case first >= patternTableSize:
			_, fields, err = t.cutField(fields, scratch)
		default:
			fields, err = skipLiteral(fields)
		}
	}
	return err
}

func skipLiteral(field []byte) (rest []byte, err error) {
	nameIndex, rest, err := cutInteger(field, literalIndexMask)
	if err == nil && nameIndex == 0 {
		_, rest, err = cutEncodedString(rest)
	}
	if err == nil {
		_, rest, err = cutEncodedString(rest)
	}
	return rest, err
}

func (t *HeaderTable) cutField(block []byte, scratch *bytes.Buffer) (field HeaderField, rest []byte, err error) {
	indexMask := byte(literalIndexMask)
	switch first := block[0]; {
	case first >= patternIndexed:
		indexMask = patternIndexed - 1
	case first >= patternAddsToTable:
		indexMask = patternAddsToTable - 1
	case first >= patternTableSize:
		return field, nil, errCompression
	}
	index, rest, err := cutInteger(block, indexMask)
	if err != nil {
		return field, nil, err
	}
	scratch.Reset()
	switch field, err = t.getField(index); {
	case block[0] >= patternIndexed:
		return field, rest, err
	case index == 0:
		rest, err = cutString(rest, scratch)
	default:
		scratch.Write(field.Name)
	}
	nameBytes := scratch.Len()
	if err == nil {
		rest, err = cutString(rest, scratch)
	}
	if err != nil {
		return field, nil, err
	}
	field.Name, field.Value = scratch.Bytes()[:nameBytes], scratch.Bytes()[nameBytes:]
	field.IsValid = isValidField(field.Name, field.Value)
	if block[0] >= patternAddsToTable {
		t.addField(field)
	}
	return field, rest, nil
}

// cutInteger decodes the integer that starts in the bits mask of data[0].
func cutInteger(data []byte, mask byte) (value int, rest []byte, err error) {
	if len(data) == 0 {
		return 0, nil, errCompression
	}
	if data[0]&mask < mask {
		return int(data[0] & mask), data[1:], nil
	}
	excess, length := binary.Uvarint(data[1:])
	if length <= 0 || excess > math.MaxInt32-math.MaxUint8 {
		return 0, nil, errCompression
	}
	return int(mask) + int(excess), data[1+length:], nil
}

func cutEncodedString(data []byte) (encoded, rest []byte, err error) {
	length, rest, err := cutInteger(data, patternHuffman-1)
	if err != nil || length > len(rest) {
		return nil, nil, errCompression
	}
	return rest[:length], rest[length:], nil
}

// cutString appends the string at the start of data to destination.
func cutString(data []byte, destination *bytes.Buffer) (rest []byte, err error) {
	encoded, rest, err := cutEncodedString(data)
	if err != nil {
		return nil, err
	}
	if data[0] < patternHuffman {
		destination.Write(encoded)
	} else if _, err := hpack.HuffmanDecode(destination, encoded); err != nil {
		return nil, errCompression
	}
	return rest, nil
}

var isForbiddenInName, isForbiddenInValue = func() (inName, inValue [256]bool) {
	for b := range rune(256) {
		inName[b], inValue[b] = !httpguts.IsTokenRune(b) || 'A' <= b && b <= 'Z', b < ' ' && b != '\t' || b == 0x7f
	}
	return inName, inValue
}()

func containsForbidden(text []byte, isForbidden *[256]bool) bool {
	for _, b := range text {
		if isForbidden[b] {
			return true
		}
	}
	return false
}

func isValidField(name, value []byte) bool {
	name = bytes.TrimPrefix(name, []byte(":"))
	return len(name) > 0 && !containsForbidden(name, &isForbiddenInName) && !containsForbidden(value, &isForbiddenInValue)
}

// appendField encodes a field as literals, so that the sender needs no table.
func appendField(block []byte, field hpack.HeaderField) []byte {
	const statusOKIndex, contentTypeIndex, indexMask = 8, 31, 0x0f
	switch {
	case field.Name == ":status" && field.Value == "200":
		return append(block, patternIndexed|statusOKIndex)
	case field.Name == "content-type":
		block = append(block, indexMask, contentTypeIndex-indexMask)
	default:
		block = appendString(append(block, 0), field.Name)
	}
	return appendString(block, field.Value)
}

func appendString(block []byte, text string) []byte {
	const lengthMask = patternHuffman - 1
	block = append(block, byte(min(len(text), lengthMask)))
	if len(text) >= lengthMask {
		block = binary.AppendUvarint(block, uint64(len(text)-lengthMask))
	}
	return append(block, text...)
}

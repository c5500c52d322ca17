// Package wire has the primitives of every binary disk and network format:
// varints, little-endian integers and length-prefixed byte strings. Integers
// are written with encoding/binary's Append functions.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"steadykv.example/steadykv/internal/base/version"
)

// ErrMalformed is wrapped by every error that a Reader reports.
var ErrMalformed = errors.New("malformed encoding")

// AppendBytes appends value with a uvarint length prefix.
func AppendBytes(destination, value []byte) []byte {
	return append(binary.AppendUvarint(destination, uint64(len(value))), value...)
}

// AppendString appends value with a uvarint length prefix.
func AppendString(destination []byte, value string) []byte {
	return append(binary.AppendUvarint(destination, uint64(len(value))), value...)
}

// AppendStrings appends a uvarint count and then each of values.
func AppendStrings(destination []byte, values []string) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(values)))
	for _, value := range values {
		destination = AppendString(destination, value)
	}
	return destination
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(destination []byte, value bool) []byte {
	if value {
		return append(destination, 1)
	}
	return append(destination, 0)
}

// Reader decodes a byte slice. After the first error every method returns a
// zero value, so a decoder checks Err or Finish once, at the end.
type Reader struct {
	data   []byte
	offset int
	err    error
}

// NewReader returns a Reader at the start of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Offset returns the number of bytes consumed.
func (r *Reader) Offset() int { return r.offset }

// Remaining returns the number of unread bytes, which is 0 after an error.
func (r *Reader) Remaining() int { return len(r.data) - r.offset }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Fail records an error with reason, unless there already is one.
func (r *Reader) Fail(reason string) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s at offset %d of %d", ErrMalformed, reason, r.offset, len(r.data))
		r.offset = len(r.data)
	}
}

// FailUnsupported is Fail for a subject that a later release may define, such as
// "command kind 12". The error wraps version.ErrUnsupported too.
func (r *Reader) FailUnsupported(subject string) {
	if r.err == nil {
		r.Fail(subject)
		r.err = fmt.Errorf("%w is %w", r.err, version.ErrUnsupported)
	}
}

// Version reads the version byte of the format name, which must be 1 to maxVersion.
func (r *Reader) Version(name string, maxVersion byte) byte {
	value := r.Byte()
	if value == 0 {
		r.Fail(name + " version 0")
	} else if value > maxVersion {
		r.FailUnsupported(fmt.Sprintf("%s version %d", name, value))
	}
	return value
}

// Finish returns the first error, or an error if bytes remain unread.
func (r *Reader) Finish() error {
	if r.Remaining() != 0 {
		r.Fail("trailing bytes")
	}
	return r.err
}

// Raw returns the next length bytes. The result aliases the input.
func (r *Reader) Raw(length int) []byte {
	if length < 0 || length > r.Remaining() {
		r.Fail("truncated field")
		return nil
	}
	end := r.offset + length
	value := r.data[r.offset:end:end]
	r.offset = end
	return value
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if r.offset < len(r.data) {
		r.offset++
		return r.data[r.offset-1]
	}
	r.Fail("truncated field")
	return 0
}

// Bool reads a value written by AppendBool.
func (r *Reader) Bool() bool {
	value := r.Byte()
	if value > 1 {
		r.Fail("invalid boolean")
	}
	return value == 1
}

// Uint32 reads four little-endian bytes.
func (r *Reader) Uint32() uint32 {
	if value := r.Raw(4); value != nil {
		return binary.LittleEndian.Uint32(value)
	}
	return 0
}

// Uint64 reads eight little-endian bytes.
func (r *Reader) Uint64() uint64 {
	if value := r.Raw(8); value != nil {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

// Uvarint reads a value written by binary.AppendUvarint.
func (r *Reader) Uvarint() uint64 {
	if r.offset < len(r.data) && r.data[r.offset] < 0x80 {
		r.offset++
		return uint64(r.data[r.offset-1])
	}
	value, length := binary.Uvarint(r.data[r.offset:])
	if length <= 0 {
		r.Fail("invalid varint")
		return 0
	}
	r.offset += length
	return value
}

// Varint reads a value written by binary.AppendVarint.
func (r *Reader) Varint() int64 {
	zigzag := r.Uvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Count reads a uvarint count of elements that each take at least one byte. It
// rejects a count above Remaining, so the result is safe as an allocation size.
func (r *Reader) Count() int {
	count := r.Uvarint()
	if count > uint64(r.Remaining()) {
		r.Fail("count exceeds the remaining bytes")
		return 0
	}
	return int(count)
}

// Bytes reads a value written by AppendBytes. The result aliases the input.
func (r *Reader) Bytes() []byte {
	// A length of one byte needs no call.
	if rest := r.data[r.offset:]; len(rest) > 0 && int(rest[0]) < min(len(rest), 0x80) {
		end := 1 + int(rest[0])
		r.offset += end
		return rest[1:end:end]
	}
	return r.Raw(r.Count())
}

// Text reads a value written by AppendString.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Strings reads values written by AppendStrings.
func (r *Reader) Strings() []string {
	var values []string
	for range r.Count() {
		values = append(values, r.Text())
	}
	return values
}

// CountBytes returns the length of the message that consists of parts.
func CountBytes(parts [][]byte) (byteCount int) {
	for _, part := range parts {
		byteCount += len(part)
	}
	return byteCount
}

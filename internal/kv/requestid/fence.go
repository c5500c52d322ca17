package requestid

import (
	"encoding/base64"
	"encoding/binary"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wire"
)

// A fence keeps a write that a proxy has abandoned from being applied after one that the proxy sent later.
//
//   - Each copy of a write has a Number above the proxy's Floor.
//   - When the proxy abandons a write, it raises its Floor to the highest Number of that write's copies.
//   - The Table keeps the highest Floor of the applied copies, and rejects a copy whose Number does not exceed it.
//
// A rejected copy has no effect. If its caller still waits, the proxy sends another with a new Number.

const (
	// FenceKey is the header field with the result of Fence.Format. Members ignore it below cluster version 4.
	FenceKey = "steadykv-fence"
	// FenceSlot is the slot of Fence.Session whose Record.Sequence is the highest Floor. It takes no write.
	FenceSlot = 0
	// MaxFenceBytes bounds the output of AppendFence.
	MaxFenceBytes = SessionBytes + 2*binary.MaxVarintLen64
)

// Rejections of one copy.
var (
	ErrFenced = status.Error(codes.FailedPrecondition, "steadykv: the write was overtaken by one that follows an abandoned write")
	// ErrUnknownFence is ErrUnknownSession for Fence.Session.
	ErrUnknownFence   = status.Error(codes.FailedPrecondition, "steadykv: unknown session in "+FenceKey)
	errMalformedFence = status.Error(codes.InvalidArgument, "steadykv: malformed header field "+FenceKey)
)

// Fence orders one copy of a write.
type Fence struct {
	// Session is the same for all writes of a proxy, until the cluster has evicted it.
	Session       Session
	Floor, Number uint64
}

// AppendFence appends fence:
//
//	AppendSession | floor uvarint | number uvarint
func AppendFence(destination []byte, fence Fence) []byte {
	destination = AppendSession(destination, fence.Session)
	destination = binary.AppendUvarint(destination, fence.Floor)
	return binary.AppendUvarint(destination, fence.Number)
}

// ReadFence reads the output of AppendFence.
func ReadFence(reader *wire.Reader) Fence {
	return Fence{ReadSession(reader), reader.Uvarint(), reader.Uvarint()}
}

// Format returns the output of AppendFence in base64 without padding, or "" for the zero value.
func (f Fence) Format() string {
	if f == (Fence{}) {
		return ""
	}
	var data [MaxFenceBytes]byte
	var text [2 * MaxFenceBytes]byte
	return string(base64.RawStdEncoding.AppendEncode(text[:0], AppendFence(data[:0], f)))
}

// ParseFence parses a result of Fence.Format other than "".
func ParseFence(text string) (Fence, error) {
	var buffer [MaxFenceBytes]byte
	data, err := base64.RawStdEncoding.AppendDecode(buffer[:0], []byte(text))
	reader := wire.NewReader(data)
	fence := ReadFence(reader)
	if err != nil || reader.Finish() != nil {
		return Fence{}, errMalformedFence
	}
	return fence, nil
}

// PassFence records the Floor of a copy in the entry at index, and returns nil if that copy may be applied.
func (t *Table) PassFence(fence Fence, index uint64) error {
	record := t.useSlot(fence.Session, FenceSlot, index)
	if record == nil {
		return ErrUnknownFence
	}
	record.Sequence = max(record.Sequence, fence.Floor)
	if fence.Number <= record.Sequence {
		return ErrFenced
	}
	return nil
}

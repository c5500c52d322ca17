package load

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/testing/bench/payload"
)

// The field numbers of etcd's requests.
const (
	keyField                                                     = 1 // of each operation, and of KeyValue
	putValueField, rangeLimitField                               = 2, 3
	txnCompareField, txnSuccessField, txnFailureField            = 1, 2, 3
	compareTargetField, compareKeyField, compareModRevisionField = 2, 3, 6
	rangeOperationField, putOperationField, deleteOperationField = 1, 2, 3
)

// requestEncoder encodes the requests that sendWrite and sendRead make clientv3 build. Its fields are scratch space.
type requestEncoder struct{ key, value, message, txn []byte }

func appendBytesField(destination []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(destination, number, protowire.BytesType), content)
}

func appendVarintField(destination []byte, number protowire.Number, value int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(destination, number, protowire.VarintType), uint64(value))
}

// appendOperation appends a RequestOp that holds request.
func appendOperation(destination []byte, branchField, operationField protowire.Number, request []byte) []byte {
	destination = protowire.AppendTag(destination, branchField, protowire.BytesType)
	destination = protowire.AppendVarint(destination, uint64(protowire.SizeTag(operationField)+protowire.SizeBytes(len(request))))
	return appendBytesField(destination, operationField, request)
}

func copyToBuffer(data []byte) *pool.Buffer {
	buffer := pool.Get(len(data))
	buffer.Data = append(buffer.Data, data...)
	return buffer
}

func (e *requestEncoder) encodeRead(m *model, keyIndex int) *pool.Buffer {
	e.key = m.appendKey(e.key[:0], keyIndex)
	e.message = appendVarintField(appendBytesField(e.message[:0], keyField, e.key), rangeLimitField, 1)
	return copyToBuffer(e.message)
}

func (e *requestEncoder) encodeWrite(m *model, attempt keyAttempt, scheduledAt time.Time) *pool.Buffer {
	e.key = m.appendKey(e.key[:0], attempt.keyIndex)
	e.message = appendVarintField(e.message[:0], compareTargetField, int64(pb.Compare_MOD))
	e.message = appendBytesField(e.message, compareKeyField, e.key)
	e.message = appendVarintField(e.message, compareModRevisionField, attempt.getExpectedRevision())
	e.txn = appendBytesField(e.txn[:0], txnCompareField, e.message)

	e.message = appendBytesField(e.message[:0], keyField, e.key)
	keyLength := len(e.message)
	if attempt.kind == writeDelete {
		e.txn = appendOperation(e.txn, txnSuccessField, deleteOperationField, e.message)
	} else {
		header := payload.Header{KeyIndex: uint32(attempt.keyIndex), Sequence: attempt.before.sequence + 1, ScheduledUnixNanos: scheduledAt.UnixNano()}
		e.value = m.values.AppendValue(e.value[:0], header)
		e.message = appendBytesField(e.message, putValueField, e.value)
		e.txn = appendOperation(e.txn, txnSuccessField, putOperationField, e.message)
	}
	e.txn = appendOperation(e.txn, txnFailureField, rangeOperationField, e.message[:keyLength])
	return copyToBuffer(e.txn)
}

package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"steadykv.example/steadykv/internal/base/admission"
)

const (
	// maxTxnNesting bounds the stack that decodes a TxnRequest, which no budget counts. Each level also counts against --max-txn-ops.
	maxTxnNesting = 256
	// excessiveOperationCount exceeds every budget.
	excessiveOperationCount = 1 << 40
)

// estimateDecodedBytes returns the memory of the decoded form of request and of its command.
func estimateDecodedBytes(m *method, request []byte) int64 {
	byteCount := 2 * int64(len(request))
	if m.fullName == pb.KV_Txn_FullMethodName {
		byteCount += admission.DecodedOperationBytes * countOperations(request, 0)
	}
	return byteCount
}

// countOperations counts the compares and operations, up to a malformed field, in a
// TxnRequest if depth is even, and otherwise in a RequestOp. It returns excessiveOperationCount beyond maxTxnNesting.
func countOperations(message []byte, depth int) (count int64) {
	const nestedTxnField, compareField = 4, 1
	if depth > 2*maxTxnNesting+1 {
		return excessiveOperationCount
	}
	for len(message) > 0 && count < excessiveOperationCount {
		number, kind, tagLength := protowire.ConsumeTag(message)
		if tagLength < 0 {
			break
		}
		length := protowire.ConsumeFieldValue(number, kind, message[tagLength:])
		if length < 0 {
			break
		}
		isTxn := depth%2 == 0
		if isTxn {
			count++
		}
		if kind == protowire.BytesType && (isTxn && number != compareField || number == nestedTxnField) {
			nested, _ := protowire.ConsumeBytes(message[tagLength:])
			count += countOperations(nested, depth+1)
		}
		message = message[tagLength+length:]
	}
	return count
}

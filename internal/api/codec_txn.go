package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// simpleTxn holds, in one allocation, every part of a compare-and-swap: one
// comparison of a mod revision, one Put, and a Range of one key on failure.
type simpleTxn struct {
	compares    [1]*pb.Compare
	compare     pb.Compare
	modRevision pb.Compare_ModRevision

	success      [1]*pb.RequestOp
	putOperation pb.RequestOp
	putChoice    pb.RequestOp_RequestPut
	put          pb.PutRequest

	failure      [1]*pb.RequestOp
	getOperation pb.RequestOp
	getChoice    pb.RequestOp_RequestRange
	get          pb.RangeRequest
}

// fieldReader reads the fields of a protobuf message in ascending order. A field
// that is out of order, repeated, unknown or malformed stays unread.
type fieldReader []byte

// readBytes returns nil if the next field is not number, which must be below 16.
func (r *fieldReader) readBytes(number protowire.Number) []byte {
	if len(*r) == 0 || uint64((*r)[0]) != protowire.EncodeTag(number, protowire.BytesType) {
		return nil
	}
	value, length := protowire.ConsumeBytes((*r)[1:])
	if length < 0 {
		return nil
	}
	*r = (*r)[1+length:]
	return value[:len(value):len(value)]
}

// readInteger returns false if the next field is not number, which must be below 16.
func (r *fieldReader) readInteger(number protowire.Number) (int64, bool) {
	if len(*r) == 0 || uint64((*r)[0]) != protowire.EncodeTag(number, protowire.VarintType) {
		return 0, false
	}
	value, length := protowire.ConsumeVarint((*r)[1:])
	if length < 0 {
		return 0, false
	}
	*r = (*r)[1+length:]
	return int64(value), true
}

// decodeSimplePut decodes a Put that has only a key, a value and a lease, aliasing
// data. For any other input it returns false and leaves request unchanged.
func decodeSimplePut(data []byte, request *pb.PutRequest) bool {
	message := fieldReader(data)
	key, value := message.readBytes(1), message.readBytes(2)
	lease, _ := message.readInteger(3)
	if len(message) > 0 {
		return false
	}
	request.Key, request.Value, request.Lease = key, value, lease
	return true
}

// decode decodes the transaction with which Kubernetes creates and
// updates objects, aliasing data. For any other input it returns false and
// leaves request unchanged. The field numbers are those of etcd's rpc.proto.
func (txn *simpleTxn) decode(data []byte, request *pb.TxnRequest) bool {
	message := fieldReader(data)
	compare, success, failure := fieldReader(message.readBytes(1)), fieldReader(message.readBytes(2)), fieldReader(message.readBytes(3))
	hasFailure := failure != nil
	put, get := fieldReader(success.readBytes(2)), fieldReader(failure.readBytes(1))
	target, _ := compare.readInteger(2)
	if target != int64(pb.Compare_MOD) || put == nil || hasFailure && get == nil || len(message)+len(success)+len(failure) > 0 {
		return false
	}
	var hasRevision bool
	txn.compare.Target, txn.compare.Key, txn.compare.TargetUnion = pb.Compare_MOD, compare.readBytes(3), &txn.modRevision
	txn.modRevision.ModRevision, hasRevision = compare.readInteger(6)
	txn.get.Key = get.readBytes(1)
	txn.get.Limit, _ = get.readInteger(3)
	if !hasRevision || len(compare)+len(get) > 0 || !decodeSimplePut(put, &txn.put) {
		return false
	}
	txn.compares[0], txn.success[0], txn.failure[0] = &txn.compare, &txn.putOperation, &txn.getOperation
	txn.putChoice.RequestPut, txn.putOperation.Request = &txn.put, &txn.putChoice
	txn.getChoice.RequestRange, txn.getOperation.Request = &txn.get, &txn.getChoice
	request.Compare, request.Success = txn.compares[:], txn.success[:]
	if hasFailure {
		request.Failure = txn.failure[:]
	}
	return true
}

package load

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/testing/bench/payload"
)

// requestEncoder encodes the requests that sendWrite and sendRead make clientv3 build. It reuses their messages.
type requestEncoder struct {
	txn               pb.TxnRequest
	expectedRevision  pb.Compare_ModRevision
	put               pb.PutRequest
	deletion          pb.DeleteRangeRequest
	get               pb.RangeRequest
	putOps, deleteOps []*pb.RequestOp
}

func newRequestEncoder() *requestEncoder {
	e := new(requestEncoder)
	e.txn.Compare = []*pb.Compare{{Target: pb.Compare_MOD, TargetUnion: &e.expectedRevision}}
	e.txn.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &e.get}}}
	e.putOps = []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &e.put}}}
	e.deleteOps = []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &e.deletion}}}
	return e
}

func (e *requestEncoder) encodeRead(m *model, keyIndex int) *pool.Buffer {
	e.get.Key, e.get.Limit = m.appendKey(e.get.Key[:0], keyIndex), 1
	return encodeMessage(&e.get)
}

func (e *requestEncoder) encodeWrite(m *model, attempt keyAttempt, scheduledAt time.Time) *pool.Buffer {
	key := m.appendKey(e.get.Key[:0], attempt.keyIndex)
	e.get.Key, e.get.Limit = key, 0
	e.txn.Compare[0].Key, e.expectedRevision.ModRevision = key, attempt.getExpectedRevision()
	if attempt.kind == writeDelete {
		e.txn.Success, e.deletion.Key = e.deleteOps, key
	} else {
		header := payload.Header{KeyIndex: uint32(attempt.keyIndex), Sequence: attempt.before.sequence + 1, ScheduledUnixNanos: scheduledAt.UnixNano()}
		e.txn.Success, e.put.Key, e.put.Value = e.putOps, key, m.values.AppendValue(e.put.Value[:0], header)
	}
	return encodeMessage(&e.txn)
}

func encodeMessage(message proto.Message) *pool.Buffer {
	buffer := pool.Get(proto.Size(message))
	buffer.Data, _ = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer.Data, message) // Only invalid strings fail, and requests have none.
	return buffer
}

package load

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/wire"
)

// responseDecoder decodes the frequent responses without allocations, and leaves the others to proto.Unmarshal.
// A result aliases its encoding, and is valid until the next call. Its header has only the revision.
// A malformed message loses its remaining fields, which fails the checks of the response.
type responseDecoder struct {
	header pb.ResponseHeader
	txn    pb.TxnResponse
	watch  pb.WatchResponse
	events []*decodedEvent
}

type decodedEvent struct {
	event             mvccpb.Event
	current, previous mvccpb.KeyValue
}

// emptyPutResponses stands for the responses of a Txn with one put and no prev_kv.
var emptyPutResponses = []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{}}}}

func decodeFully[Message any, Pointer interface {
	*Message
	proto.Message
}](encoded []byte) (Pointer, error) {
	message := Pointer(new(Message))
	return message, proto.Unmarshal(encoded, message)
}

func (d *responseDecoder) decodeHeader(encoded []byte) *pb.ResponseHeader {
	const revisionField = 3
	d.header.Revision = int64(wire.FindField(encoded, revisionField).Varint)
	return &d.header
}

func (d *responseDecoder) decodeTxn(encoded []byte) (*pb.TxnResponse, error) {
	const headerField, succeededField, responsesField, putField, previousField = 1, 2, 3, 2, 2
	d.txn.Header, d.txn.Succeeded, d.txn.Responses = nil, false, nil
	for field := range wire.IterateFields(encoded) {
		switch field.Number {
		case headerField:
			d.txn.Header = d.decodeHeader(field.Bytes)
		case succeededField:
			d.txn.Succeeded = field.Varint != 0
		case responsesField:
			put := wire.FindField(field.Bytes, putField)
			if d.txn.Responses != nil || put.Number == 0 || wire.FindField(put.Bytes, previousField).Number != 0 {
				return decodeFully[pb.TxnResponse](encoded)
			}
			d.txn.Responses = emptyPutResponses
		}
	}
	return &d.txn, nil
}

func (d *responseDecoder) decodeWatch(encoded []byte) (*pb.WatchResponse, error) {
	const headerField, watchIDField, eventsField = 1, 2, 11
	d.watch.Header, d.watch.WatchId, d.watch.Events = nil, 0, d.watch.Events[:0]
	for field := range wire.IterateFields(encoded) {
		switch field.Number {
		case headerField:
			d.watch.Header = d.decodeHeader(field.Bytes)
		case watchIDField:
			d.watch.WatchId = int64(field.Varint)
		case eventsField:
			if len(d.watch.Events) == len(d.events) {
				d.events = append(d.events, new(decodedEvent))
			}
			d.watch.Events = append(d.watch.Events, d.events[len(d.watch.Events)].decode(field.Bytes))
		default:
			return decodeFully[pb.WatchResponse](encoded)
		}
	}
	return &d.watch, nil
}

func (e *decodedEvent) decode(encoded []byte) *mvccpb.Event {
	const typeField, currentField, previousField = 1, 2, 3
	e.event.Type, e.event.Kv, e.event.PrevKv = mvccpb.Event_PUT, nil, nil
	for field := range wire.IterateFields(encoded) {
		switch field.Number {
		case typeField:
			e.event.Type = mvccpb.Event_EventType(field.Varint)
		case currentField:
			e.event.Kv = decodeKeyValue(&e.current, field.Bytes)
		case previousField:
			e.event.PrevKv = decodeKeyValue(&e.previous, field.Bytes)
		}
	}
	return &e.event
}

func decodeKeyValue(keyValue *mvccpb.KeyValue, encoded []byte) *mvccpb.KeyValue {
	const createRevisionField, modRevisionField, versionField, valueField, leaseField = 2, 3, 4, 5, 6
	keyValue.Reset()
	for field := range wire.IterateFields(encoded) {
		switch field.Number {
		case keyField:
			keyValue.Key = field.Bytes
		case createRevisionField:
			keyValue.CreateRevision = int64(field.Varint)
		case modRevisionField:
			keyValue.ModRevision = int64(field.Varint)
		case versionField:
			keyValue.Version = int64(field.Varint)
		case valueField:
			keyValue.Value = field.Bytes
		case leaseField:
			keyValue.Lease = int64(field.Varint)
		}
	}
	return keyValue
}

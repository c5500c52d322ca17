package load

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func addEncodedSeeds(f *testing.F, messages ...proto.Message) {
	for _, message := range messages {
		encoded, err := proto.Marshal(message)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(encoded)
	}
}

// normalizeEncoding decodes data into message, and returns the encoding that a server would send.
func normalizeEncoding(t *testing.T, data []byte, message proto.Message) []byte {
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, message); err != nil {
		t.Skip(err)
	}
	encoded, err := proto.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func FuzzDecodeWatchAgreesWithProtobuf(f *testing.F) {
	keyValue := &mvccpb.KeyValue{Key: []byte("k"), CreateRevision: 2, ModRevision: 9, Version: 3, Value: []byte("v"), Lease: -4}
	events := []*mvccpb.Event{{Kv: keyValue, PrevKv: keyValue}, {Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte("d")}}}
	addEncodedSeeds(f, &pb.WatchResponse{Header: &pb.ResponseHeader{MemberId: 1, Revision: 9}, WatchId: 5, Events: events},
		&pb.WatchResponse{Events: events[1:]}, &pb.WatchResponse{WatchId: -1}, &pb.WatchResponse{Canceled: true, CompactRevision: 3})
	var decoder responseDecoder
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decoder.decodeWatch(data)
		expected := new(pb.WatchResponse)
		actual, err := decoder.decodeWatch(normalizeEncoding(t, data, expected))
		isHeaderEqual := actual.Header.GetRevision() == expected.Header.GetRevision()
		expected.Header = actual.Header
		if err != nil || !isHeaderEqual || !proto.Equal(actual, expected) {
			t.Errorf("decoded %v with err=%v and isHeaderEqual=%t, expected %v", actual, err, isHeaderEqual, expected)
		}
	})
}

func FuzzDecodeTxnAgreesWithProtobuf(f *testing.F) {
	get := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{Count: 1}}}
	addEncodedSeeds(f, &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: 9}, Succeeded: true, Responses: emptyPutResponses},
		&pb.TxnResponse{Responses: []*pb.ResponseOp{get}}, &pb.TxnResponse{Responses: []*pb.ResponseOp{emptyPutResponses[0], emptyPutResponses[0]}})
	var decoder responseDecoder
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decoder.decodeTxn(data)
		expected := new(pb.TxnResponse)
		actual, err := decoder.decodeTxn(normalizeEncoding(t, data, expected))
		isHeaderEqual := actual.Header.GetRevision() == expected.Header.GetRevision()
		expected.Header = actual.Header
		if len(expected.Responses) == 1 && len(actual.Responses) == 1 && expected.Responses[0].GetResponsePut() != nil {
			expected.Responses[0].GetResponsePut().Header = actual.Responses[0].GetResponsePut().GetHeader()
		}
		if err != nil || !isHeaderEqual || !proto.Equal(actual, expected) {
			t.Errorf("decoded %v with err=%v and isHeaderEqual=%t, expected %v", actual, err, isHeaderEqual, expected)
		}
	})
}

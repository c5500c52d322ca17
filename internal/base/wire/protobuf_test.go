package wire

import (
	"bytes"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func FuzzFindFieldAgreesWithTheDecoder(f *testing.F) {
	f.Add([]byte("\x08\x01\x12\x05\x0a\x01k\x18\x07"))
	f.Add([]byte("\x12\x7f"))
	f.Fuzz(func(t *testing.T, data []byte) {
		FindField(data, 2, 3)
		var event mvccpb.Event
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, &event) != nil {
			return
		}
		data, err := proto.Marshal(&event)
		if key, revision := FindField(data, 2, 1).Bytes, int64(FindField(data, 2, 3).Varint); err != nil || !bytes.Equal(key, event.Kv.GetKey()) || revision != event.Kv.GetModRevision() {
			t.Errorf("found key %q and revision %d in %v (error %v)", key, revision, &event, err)
		}
	})
}

package load

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// recordingConnection keeps the latest request, and fails its call.
type recordingConnection struct {
	grpc.ClientConnInterface
	request []byte
}

func (c *recordingConnection) Invoke(_ context.Context, _ string, request, _ any, _ ...grpc.CallOption) (err error) {
	c.request, err = proto.Marshal(request.(proto.Message))
	return errors.Join(err, errors.New("not sent"))
}

func TestLeanRequestsEqualThoseOfClientV3(t *testing.T) {
	config := NewReferenceConfig()
	config.KeyCount = 10
	g, err := newGenerator(config)
	if err != nil {
		t.Fatal(err)
	}
	connection, encoder, scheduledAt := new(recordingConnection), new(requestEncoder), time.Now()
	client := clientv3.NewKVFromKVClient(pb.NewKVClient(connection), nil)
	for keyIndex, kind := range []writeKind{writePut, writeDelete, writeConflict, writePut} {
		attempt := keyAttempt{keyIndex: keyIndex, kind: kind, before: keyState{keyVersion: keyVersion{revision: 7, sequence: 3, version: 2}}}
		_, _ = g.sendWrite(t.Context(), client, attempt, scheduledAt)
		if actual := encoder.encodeWrite(g.model, attempt, scheduledAt).Data; !bytes.Equal(actual, connection.request) {
			t.Errorf("kind=%d: the write is %q, expected %q", kind, actual, connection.request)
		}
		_ = g.sendRead(t.Context(), client, keyIndex)
		if actual := encoder.encodeRead(g.model, keyIndex).Data; !bytes.Equal(actual, connection.request) {
			t.Errorf("the read is %q, expected %q", actual, connection.request)
		}
	}
}

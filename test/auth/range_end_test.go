package auth_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/test/harness"
)

// storedKeys has a key in each interval between the bounds that the test uses.
var storedKeys = []string{"\x00", "\x00\x00", "a", "b", "b\x00", "c", "d"}

// testRange is a key and a range_end.
type testRange struct{ key, end string }

// listSelectedKeys is the test's own definition of a range.
func (r testRange) listSelectedKeys() []string {
	return slices.DeleteFunc(slices.Clone(storedKeys), func(key string) bool {
		if r.end == "" {
			return key != r.key
		}
		return key < r.key || r.end != "\x00" && key >= r.end
	})
}

// appendRangeEnd encodes the field even if end is empty, so that the server decodes an empty slice instead of nil.
func appendRangeEnd[Message proto.Message](message Message, end string) Message {
	reflected := message.ProtoReflect()
	tag := protowire.AppendTag(nil, reflected.Descriptor().Fields().ByName("range_end").Number(), protowire.BytesType)
	reflected.SetUnknown(protowire.AppendString(tag, end))
	return message
}

// listRangeRequests returns each kind of request that has a range_end.
func listRangeRequests(keys testRange) (requests []request) {
	key := []byte(keys.key)
	read := appendRangeEnd(&pb.RangeRequest{Key: key}, keys.end)
	creation := appendRangeEnd(&pb.WatchCreateRequest{Key: key}, keys.end)
	for _, direct := range []request{
		{"KV/Range", read},
		{"KV/Txn", &pb.TxnRequest{Compare: []*pb.Compare{appendRangeEnd(&pb.Compare{Key: key}, keys.end)}}},
		{"KV/Txn", &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}}},
		{"KV/DeleteRange", appendRangeEnd(&pb.DeleteRangeRequest{Key: key, PrevKv: true}, keys.end)},
	} {
		requests = append(requests, direct, request{"KV/Txn", nestOperation(direct.message)})
	}
	return append(requests, request{"KV/RangeStream", read}, request{"Watch/Watch", &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: creation}}})
}

func expectKeys(t *testing.T, description string, keyValues []*mvccpb.KeyValue, expected []string) {
	t.Helper()
	if !slices.EqualFunc(keyValues, expected, func(keyValue *mvccpb.KeyValue, key string) bool { return bytes.Equal(keyValue.Key, []byte(key)) }) {
		t.Errorf("%s returned %v, expected the keys %q", description, keyValues, expected)
	}
}

func TestEmptyOrOpenRangeEndNeedsPermissionForEverySelectedKey(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	member := connect(t, cluster, 0)
	conns := map[string]*grpc.ClientConn{"member": member, "proxy": cluster.NewClient(cluster.StartProxy()).ActiveConnection()}
	root, agent := logIn(t, member, "root"), logIn(t, member, "agent")
	expectError(t, nil, invoke(root, member, "KV/DeleteRange", &pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}))
	restoreKeys := func() {
		puts := &pb.TxnRequest{}
		for _, key := range storedKeys {
			puts.Success = append(puts.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key)}}})
		}
		expectError(t, nil, invoke(root, member, "KV/Txn", puts))
	}
	restoreKeys()
	ranges := []testRange{{"\x00", ""}, {"\x00", "\x00"}, {"b", ""}, {"b", "\x00"}, {"b", "b\x00"}, {"b", "d"}, {"d", "\x00"}}
	for _, granted := range ranges {
		permission := appendRangeEnd(&authpb.Permission{PermType: authpb.Permission_READWRITE, Key: []byte(granted.key)}, granted.end)
		expectError(t, nil, invoke(root, member, "Auth/RoleGrantPermission", &pb.AuthRoleGrantPermissionRequest{Name: "agent", Perm: permission}))
		for _, requested := range ranges {
			selected := requested.listSelectedKeys()
			var expectedErr error
			if slices.ContainsFunc(selected, func(key string) bool { return !slices.Contains(granted.listSelectedKeys(), key) }) {
				expectedErr = rpctypes.ErrGRPCPermissionDenied
			}
			for name, conn := range conns {
				for _, sent := range listRangeRequests(requested) {
					description := fmt.Sprintf("with permission for %q, %s {%v} on the %s", granted, sent.method, sent.message, name)
					response, err := call(agent, conn, sent.method, sent.message)
					if fmt.Sprint(err) != fmt.Sprint(expectedErr) {
						t.Fatalf("%s returned %v, expected %v", description, err, expectedErr)
					}
					if err != nil {
						continue
					}
					switch response := response.(type) {
					case *pb.RangeResponse:
						expectKeys(t, description, response.Kvs, selected)
					case *pb.DeleteRangeResponse:
						expectKeys(t, description, response.PrevKvs, selected)
						restoreKeys()
					}
				}
			}
		}
		revocation := &pb.AuthRoleRevokePermissionRequest{Role: "agent", Key: []byte(granted.key), RangeEnd: []byte(granted.end)}
		expectError(t, nil, invoke(root, member, "Auth/RoleRevokePermission", revocation))
	}
}

func TestWatchWithEmptyRangeEndDeliversOnlyItsKey(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	conn := connect(t, cluster, 0)
	root := logIn(t, conn, "root")
	putKeys := func() {
		for _, key := range []string{"secret", "agent/z", "agent/key"} {
			expectError(t, nil, invoke(root, conn, "KV/Put", &pb.PutRequest{Key: []byte(key)}))
		}
	}
	putKeys()
	stream, err := pb.NewWatchClient(conn).Watch(logIn(t, conn, "agent"))
	harness.RequireNoError(t, err)
	creation := appendRangeEnd(&pb.WatchCreateRequest{Key: []byte("agent/key"), StartRevision: 1}, "")
	harness.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: creation}}))
	// Two events are replayed, and the third is live.
	for eventCount := 0; eventCount < 3; {
		response, err := stream.Recv()
		harness.RequireNoError(t, err)
		for _, event := range response.Events {
			expectKeys(t, "the watch", []*mvccpb.KeyValue{event.Kv}, []string{"agent/key"})
			eventCount++
			if eventCount == 2 {
				putKeys()
			}
		}
	}
}

package api

import (
	"bytes"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func FuzzRequestDescriptionIsShortAndHasNoSecret(f *testing.F) {
	f.Add([]byte("key\n"))
	f.Add(bytes.Repeat([]byte("\x12\x7f\x22"), 1000))
	f.Fuzz(func(t *testing.T, key []byte) {
		const secret = "hunter2"
		if text := describeRequest(pb.KV_Txn_FullMethodName, key); len(text) > 4*maxDescriptionBytes || strings.Contains(text, "\n") {
			t.Errorf("description %q is too long or has a line break", text)
		}
		put := &pb.PutRequest{Key: key, Value: []byte(secret)}
		for method, request := range map[string]proto.Message{
			pb.KV_Put_FullMethodName: put,
			pb.KV_Txn_FullMethodName: &pb.TxnRequest{
				Compare: []*pb.Compare{{Key: key, TargetUnion: &pb.Compare_Value{Value: put.Value}}},
				Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
			},
			pb.Auth_UserAdd_FullMethodName:            &pb.AuthUserAddRequest{Name: "name", Password: secret, HashedPassword: secret},
			pb.Auth_UserChangePassword_FullMethodName: &pb.AuthUserChangePasswordRequest{Name: "name", Password: secret, HashedPassword: secret},
			pb.Auth_Authenticate_FullMethodName:       &pb.AuthenticateRequest{Name: secret, Password: secret},
		} {
			encoded, _ := proto.Marshal(request)
			if text := describeRequest(method, encoded); strings.Contains(text, secret) && !bytes.Contains(key, []byte(secret)) {
				t.Errorf("the description of %s is %q", method, text)
			}
		}
	})
}

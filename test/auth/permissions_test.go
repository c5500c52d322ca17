// Package auth_test checks authentication and permissions on real processes.
package auth_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"steadykv.example/steadykv/test/harness"
)

const (
	password    = "password"
	agentLease  = 1
	secretLease = 2
)

// startCluster returns a cluster with auth enabled. The user "agent" may read and
// write agent/*, read shared/* and write inbox/*. agentLease holds agent/key, and
// secretLease holds secret.
func startCluster(t *testing.T, options harness.Options) *harness.Cluster {
	options.Arguments = append(options.Arguments, "--bcrypt-cost=4")
	return enableAuth(t, harness.StartCluster(t, options))
}

func enableAuth(t *testing.T, cluster *harness.Cluster) *harness.Cluster {
	for _, command := range []string{
		"user add root:" + password, "user grant-role root root", "user add agent:" + password, "role add agent", "user grant-role agent agent",
		"role grant-permission --prefix agent readwrite agent/", "role grant-permission --prefix agent read shared/",
		"role grant-permission --prefix agent write inbox/",
	} {
		harness.RunCommand(t, cluster.NewEtcdctl(strings.Fields(command)...))
	}
	conn, ctx := connect(t, cluster, 0), harness.NewContext(t)
	expectError(t, nil, invoke(ctx, conn, "Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: agentLease, TTL: 600}))
	expectError(t, nil, invoke(ctx, conn, "Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: secretLease, TTL: 600}))
	expectError(t, nil, invoke(ctx, conn, "KV/Put", &pb.PutRequest{Key: []byte("agent/key"), Lease: agentLease}))
	expectError(t, nil, invoke(ctx, conn, "KV/Put", &pb.PutRequest{Key: []byte("secret"), Lease: secretLease}))
	expectError(t, nil, invoke(ctx, conn, "Auth/AuthEnable", &pb.AuthEnableRequest{}))
	return cluster
}

// connect returns a connection to one member, without the retries of clientv3.
func connect(t *testing.T, cluster *harness.Cluster, memberIndex int, options ...grpc.DialOption) *grpc.ClientConn {
	transport := insecure.NewCredentials()
	if cluster.ClientTLS != nil {
		transport = credentials.NewTLS(cluster.ClientTLS)
	}
	_, address, _ := strings.Cut(cluster.Members[memberIndex].ClientURL, "://")
	conn, err := grpc.NewClient(address, append(options, grpc.WithTransportCredentials(transport), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))...)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// logIn returns a context whose calls carry a token of user.
func logIn(t *testing.T, conn *grpc.ClientConn, user string) context.Context {
	t.Helper()
	ctx := harness.NewContext(t)
	response, err := pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: user, Password: password})
	harness.RequireNoError(t, err)
	return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, response.Token)
}

func newMessage(descriptor protoreflect.MessageDescriptor) proto.Message {
	messageType, _ := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	return messageType.New().Interface()
}

func findMethod(name string) protoreflect.MethodDescriptor {
	descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName("etcdserverpb." + strings.ReplaceAll(name, "/", ".")))
	return descriptor.(protoreflect.MethodDescriptor)
}

// call sends request to method, as "Service/Method", and returns the first
// response. A rejected watch is an error.
func call(ctx context.Context, conn *grpc.ClientConn, method string, request proto.Message) (proto.Message, error) {
	return callMethod(ctx, conn, findMethod(method), request)
}

func callMethod(ctx context.Context, conn *grpc.ClientConn, descriptor protoreflect.MethodDescriptor, request proto.Message) (proto.Message, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fullName, response := fmt.Sprint("/", descriptor.Parent().FullName(), "/", descriptor.Name()), newMessage(descriptor.Output())
	if !descriptor.IsStreamingServer() {
		return response, conn.Invoke(ctx, fullName, request, response)
	}
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: descriptor.IsStreamingClient()}, fullName)
	if err != nil {
		return nil, err
	}
	if err := stream.SendMsg(request); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	err = stream.RecvMsg(response)
	if watched, isWatch := response.(*pb.WatchResponse); isWatch && watched.Canceled {
		err = errors.New(watched.CancelReason)
	}
	return response, err
}

func invoke(ctx context.Context, conn *grpc.ClientConn, method string, request proto.Message) error {
	_, err := call(ctx, conn, method, request)
	return err
}

func expectError(t *testing.T, expected, actual error) {
	t.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Fatalf("error %v, expected %v", actual, expected)
	}
}

func newWatchRequest(key, end string) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(end)}}}
}

// nestOperation returns a Txn that has request in a nested branch that is not taken.
func nestOperation(request proto.Message) *pb.TxnRequest {
	operation := &pb.RequestOp{}
	switch request := request.(type) {
	case *pb.RangeRequest:
		operation.Request = &pb.RequestOp_RequestRange{RequestRange: request}
	case *pb.PutRequest:
		operation.Request = &pb.RequestOp_RequestPut{RequestPut: request}
	case *pb.DeleteRangeRequest:
		operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}
	case *pb.TxnRequest:
		operation.Request = &pb.RequestOp_RequestTxn{RequestTxn: request}
	}
	return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Failure: []*pb.RequestOp{operation}}}}}}
}

type request struct {
	method  string
	message proto.Message
}

func listKeyRequests() (requests []request) {
	for _, keys := range [][2]string{
		{"agent/other", ""}, {"shared/key", ""}, {"inbox/key", ""}, {"other", ""}, {"agent0", ""},
		{"agent/x", "agent0"}, {"agent/x", "agent1"}, {"shared/", "shared0"}, {"inbox/", "inbox0"}, {"shared/", "\x00"},
	} {
		key, end := []byte(keys[0]), []byte(keys[1])
		for _, direct := range []request{
			{"KV/Range", &pb.RangeRequest{Key: key, RangeEnd: end, CountOnly: true}},
			{"KV/Put", &pb.PutRequest{Key: key}},
			{"KV/Put", &pb.PutRequest{Key: key, PrevKv: true}},
			{"KV/Put", &pb.PutRequest{Key: key, Lease: secretLease}},
			{"KV/DeleteRange", &pb.DeleteRangeRequest{Key: key, RangeEnd: end}},
			{"KV/DeleteRange", &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: true}},
			{"KV/Txn", &pb.TxnRequest{Compare: []*pb.Compare{{Key: key, RangeEnd: end}}}},
		} {
			requests = append(requests, direct, request{"KV/Txn", nestOperation(direct.message)})
		}
		requests = append(requests, request{"KV/RangeStream", &pb.RangeRequest{Key: key, RangeEnd: end}}, request{"Watch/Watch", newWatchRequest(keys[0], keys[1])})
	}
	for _, id := range []int64{agentLease, secretLease, 99} {
		requests = append(requests, request{"Lease/LeaseKeepAlive", &pb.LeaseKeepAliveRequest{ID: id}},
			request{"Lease/LeaseTimeToLive", &pb.LeaseTimeToLiveRequest{ID: id}}, request{"Lease/LeaseTimeToLive", &pb.LeaseTimeToLiveRequest{ID: id, Keys: true}},
			request{"Lease/LeaseRevoke", &pb.LeaseRevokeRequest{ID: id}})
	}
	return append(requests,
		request{"Auth/UserGet", &pb.AuthUserGetRequest{Name: "agent"}}, request{"Auth/UserGet", &pb.AuthUserGetRequest{Name: "root"}},
		request{"Auth/RoleGet", &pb.AuthRoleGetRequest{Role: "agent"}}, request{"Auth/RoleGet", &pb.AuthRoleGetRequest{Role: "root"}},
		request{"Auth/UserChangePassword", &pb.AuthUserChangePasswordRequest{Name: "root", Password: "changed"}},
		request{"Maintenance/Alarm", &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}})
}

// listEmptyRequests returns a request for every method outside the KV and Watch services.
func listEmptyRequests() (requests []request) {
	requests = append(requests, request{"KV/Compact", &pb.CompactionRequest{Revision: 2}},
		request{"Cluster/MemberAdd", &pb.MemberAddRequest{PeerURLs: []string{"http://127.0.0.1:1"}, IsLearner: true}},
		request{"Cluster/MemberUpdate", &pb.MemberUpdateRequest{PeerURLs: []string{"http://127.0.0.1:1"}}},
		request{"Auth/RoleGrantPermission", &pb.AuthRoleGrantPermissionRequest{Perm: &authpb.Permission{}}})
	listed := map[string]bool{}
	for _, existing := range requests {
		listed[existing.method] = true
	}
	for _, service := range []grpc.ServiceDesc{pb.Lease_ServiceDesc, pb.Cluster_ServiceDesc, pb.Maintenance_ServiceDesc, pb.Auth_ServiceDesc} {
		descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service.ServiceName))
		methods := descriptor.(protoreflect.ServiceDescriptor).Methods()
		for index := range methods.Len() {
			if name := fmt.Sprint(descriptor.Name(), "/", methods.Get(index).Name()); !listed[name] {
				requests = append(requests, request{name, newMessage(methods.Get(index).Input())})
			}
		}
	}
	return requests
}

func TestEveryCallIsPermittedOrDeniedAsInEtcd(t *testing.T) {
	t.Parallel()
	reference, actual := connect(t, startCluster(t, harness.Options{UseEtcd: true}), 0), connect(t, startCluster(t, harness.Options{MemberCount: 3}), 2)
	anonymous := harness.NewContext(t)
	invalid := metadata.AppendToOutgoingContext(anonymous, rpctypes.TokenFieldNameGRPC, "invalid")
	for _, caller := range []struct {
		name                            string
		referenceContext, actualContext context.Context
	}{{"anonymous", anonymous, anonymous}, {"invalid token", invalid, invalid}, {"agent", logIn(t, reference, "agent"), logIn(t, actual, "agent")}} {
		for _, sent := range append(listEmptyRequests(), listKeyRequests()...) {
			expected, err := invoke(caller.referenceContext, reference, sent.method, sent.message), invoke(caller.actualContext, actual, sent.method, sent.message)
			// Without valid credentials, the cause in the error may differ.
			if (err == nil) != (expected == nil) || caller.name == "agent" && fmt.Sprint(err) != fmt.Sprint(expected) {
				t.Errorf("%s: %s {%v}: error %v, but etcd returns %v", caller.name, sent.method, sent.message, err, expected)
			}
		}
	}
}

func TestManagementResponsesMatchEtcd(t *testing.T) {
	t.Parallel()
	reference, actual := connect(t, startCluster(t, harness.Options{UseEtcd: true}), 0), connect(t, startCluster(t, harness.Options{}), 0)
	referenceContext, actualContext := logIn(t, reference, "root"), logIn(t, actual, "root")
	grant := func(access authpb.Permission_Type, key, end string) proto.Message {
		return &pb.AuthRoleGrantPermissionRequest{Name: "role", Perm: &authpb.Permission{PermType: access, Key: []byte(key), RangeEnd: []byte(end)}}
	}
	for _, message := range []proto.Message{
		&pb.AuthEnableRequest{}, &pb.AuthRoleAddRequest{}, &pb.AuthRoleAddRequest{Name: "role"}, &pb.AuthRoleAddRequest{Name: "root"},
		&pb.AuthUserAddRequest{Name: "user", Options: &authpb.UserAddOptions{NoPassword: true}}, &pb.AuthUserGrantRoleRequest{User: "user", Role: "missing"},
		&pb.AuthUserGrantRoleRequest{User: "user", Role: "role"}, &pb.AuthUserGrantRoleRequest{User: "user", Role: "agent"},
		grant(authpb.Permission_READ, "b", "c"), grant(authpb.Permission_WRITE, "b", "c"), grant(authpb.Permission_READ, "a", ""), grant(authpb.Permission_READ, "c", "a"),
		&pb.AuthRoleGrantPermissionRequest{Name: "role"}, &pb.AuthRoleGetRequest{Role: "role"}, &pb.AuthRoleGetRequest{Role: "root"},
		&pb.AuthRoleRevokePermissionRequest{Role: "role", Key: []byte("a")}, &pb.AuthUserRevokeRoleRequest{Name: "user", Role: "agent"},
		&pb.AuthUserGetRequest{Name: "user"}, &pb.AuthRoleDeleteRequest{Role: "role"}, &pb.AuthUserGetRequest{Name: "user"},
		&pb.AuthUserChangePasswordRequest{Name: "agent", Password: "changed"}, &pb.AuthUserDeleteRequest{Name: "root"}, &pb.AuthRoleDeleteRequest{Role: "root"},
		&pb.AuthUserListRequest{}, &pb.AuthRoleListRequest{}, &pb.AuthUserDeleteRequest{Name: "user"}, &pb.AuthStatusRequest{},
		&pb.AuthDisableRequest{}, &pb.AuthStatusRequest{}, &pb.AuthenticateRequest{Name: "root", Password: password},
	} {
		method := strings.TrimSuffix(string(message.ProtoReflect().Descriptor().Name()), "Request")
		if strings.HasPrefix(method, "AuthUser") || strings.HasPrefix(method, "AuthRole") {
			method = strings.TrimPrefix(method, "Auth")
		}
		// The repetition checks the errors for a change that was already made.
		for range 2 {
			expected, expectedErr := call(referenceContext, reference, "Auth/"+method, message)
			response, err := call(actualContext, actual, "Auth/"+method, message)
			if status.Convert(err).Message() != status.Convert(expectedErr).Message() || !areEqualWithoutHeader(response, expected) {
				t.Errorf("%s {%v}: {%v} and error %v, but etcd returns {%v} and error %v", method, message, response, err, expected, expectedErr)
			}
		}
	}
}

func newUserClient(t *testing.T, cluster *harness.Cluster, user string) *clientv3.Client {
	t.Helper()
	client, err := clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints(), TLS: cluster.ClientTLS, Username: user, Password: password, Logger: zap.NewNop()})
	harness.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

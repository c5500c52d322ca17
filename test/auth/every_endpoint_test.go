package auth_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/timeline"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// unansweredTimeout ends the requests to a member that waits for a leader or its disk, which counts as a refusal.
const unansweredTimeout = 3 * time.Second

const acceptCommand = "accept-unverified-disks"

var (
	authErrorPattern = regexp.MustCompile(`permission denied|user name is empty|invalid auth token|authentication failed|unknown session`)
	// namePattern matches the keys and users of startCluster as a label or a JSON string.
	namePattern = regexp.MustCompile(`"(secret|agent|former)`)
)

// outsider is a caller without the root role, and without permission for the key "secret".
type outsider struct {
	name, token string
	// credentials is NAME:PASSWORD or empty.
	credentials string
}

// endpoint sends one request that needs a permission.
type endpoint struct {
	name string
	send func(ctx context.Context, caller outsider) error
}

// newDeniedRequest returns a valid request of method that concerns the key "secret", its lease or the user root.
func newDeniedRequest(method protoreflect.MethodDescriptor) proto.Message {
	key, peerURLs := []byte("secret"), []string{"http://127.0.0.1:1"}
	leader := &electionpb.LeaderKey{Name: key, Key: key, Rev: 3, Lease: secretLease}
	for _, message := range []proto.Message{
		&pb.RangeRequest{Key: key}, &pb.PutRequest{Key: key}, &pb.DeleteRangeRequest{Key: key}, nestOperation(&pb.PutRequest{Key: key}),
		&pb.CompactionRequest{Revision: 2}, newWatchRequest("secret", ""), &pb.LeaseGrantRequest{TTL: 600}, &pb.LeaseRevokeRequest{ID: secretLease},
		&pb.LeaseKeepAliveRequest{ID: secretLease}, &pb.LeaseTimeToLiveRequest{ID: secretLease, Keys: true},
		&pb.MemberAddRequest{PeerURLs: peerURLs, IsLearner: true}, &pb.MemberUpdateRequest{PeerURLs: peerURLs},
		&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}, &pb.AuthenticateRequest{Name: "root", Password: "wrong"},
		&pb.AuthUserAddRequest{Name: "added", Password: password}, &pb.AuthUserGetRequest{Name: "root"}, &pb.AuthUserDeleteRequest{Name: "agent"},
		&pb.AuthUserChangePasswordRequest{Name: "root", Password: "changed"}, &pb.AuthUserGrantRoleRequest{User: "agent", Role: "root"},
		&pb.AuthUserRevokeRoleRequest{Name: "agent", Role: "agent"}, &pb.AuthRoleAddRequest{Name: "added"}, &pb.AuthRoleGetRequest{Role: "root"},
		&pb.AuthRoleDeleteRequest{Role: "agent"}, &pb.AuthRoleGrantPermissionRequest{Name: "agent", Perm: &authpb.Permission{Key: key}},
		&pb.AuthRoleRevokePermissionRequest{Role: "agent", Key: []byte("agent/"), RangeEnd: []byte("agent0")},
		&lockpb.LockRequest{Name: key, Lease: agentLease}, &lockpb.UnlockRequest{Key: key}, &electionpb.CampaignRequest{Name: key, Lease: agentLease},
		&electionpb.ProclaimRequest{Leader: leader}, &electionpb.ResignRequest{Leader: leader}, &electionpb.LeaderRequest{Name: key},
	} {
		if message.ProtoReflect().Descriptor() == method.Input() {
			return message
		}
	}
	return newMessage(method.Input())
}

// findJSONPath returns the path in the google.api.http option of method, or "".
func findJSONPath(method protoreflect.MethodDescriptor) (path string) {
	method.Options().ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.FullName() == "google.api.http" {
			path = value.Message().Get(field.Message().Fields().ByName("post")).String()
		}
		return true
	})
	return path
}

// sendHTTP returns an error for a status other than 200, or if the first object of the response reports one.
func sendHTTP(ctx context.Context, method, url, authorization string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if name, secret, hasPassword := strings.Cut(authorization, ":"); hasPassword {
		request.SetBasicAuth(name, secret)
	} else if authorization != "" {
		request.Header.Set("Authorization", authorization)
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body)
		return fmt.Errorf("status %d: %s", response.StatusCode, text)
	}
	var first json.RawMessage
	if err := json.NewDecoder(response.Body).Decode(&first); err != nil {
		return err
	}
	if bytes.HasPrefix(first, []byte(`{"error"`)) || bytes.Contains(first, []byte(`"cancel_reason"`)) {
		return errors.New(string(first))
	}
	return nil
}

func addToken(ctx context.Context, caller outsider) context.Context {
	if caller.token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, caller.token)
}

// listCallEndpoints returns each method of etcd's services over gRPC and JSON, and those of lock tokens and of session.
func listCallEndpoints(t *testing.T, target *harness.Member, session requestid.Session) (endpoints []endpoint) {
	conn, err := grpc.NewClient(strings.TrimPrefix(target.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	harness.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	var nextSlot atomic.Uint32
	for _, service := range []grpc.ServiceDesc{
		pb.KV_ServiceDesc, pb.Watch_ServiceDesc, pb.Lease_ServiceDesc, pb.Cluster_ServiceDesc, pb.Maintenance_ServiceDesc, pb.Auth_ServiceDesc,
		lockpb.Lock_ServiceDesc, electionpb.Election_ServiceDesc,
	} {
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service.ServiceName))
		harness.RequireNoError(t, err)
		methods := descriptor.(protoreflect.ServiceDescriptor).Methods()
		for index := range methods.Len() {
			method := methods.Get(index)
			name, request, path := string(method.Name()), newDeniedRequest(method), findJSONPath(method)
			endpoints = append(endpoints, endpoint{name, func(ctx context.Context, caller outsider) error {
				_, err := callMethod(addToken(ctx, caller), conn, method, request)
				return err
			}})
			if fullName := fmt.Sprint("/", service.ServiceName, "/", name); slices.Contains(requestid.WriteMethods[:], fullName) {
				endpoints = append(endpoints, endpoint{name + " with a request ID", func(ctx context.Context, caller outsider) error {
					id := requestid.ID{Session: session, Slot: nextSlot.Add(1), Sequence: 1}
					return sendIdentifiedWrite(addToken(ctx, caller), conn, fullName, id, request)
				}})
			}
			body, err := protojson.Marshal(request)
			harness.RequireNoError(t, err)
			if path != "" {
				endpoints = append(endpoints, endpoint{name + " " + path, func(ctx context.Context, caller outsider) error {
					return sendHTTP(ctx, http.MethodPost, target.ClientURL+path, caller.token, body)
				}})
			}
		}
	}
	for _, name := range []string{"Issue", "Wait", "Delete"} {
		endpoints = append(endpoints, endpoint{"LockTicket/" + name, func(ctx context.Context, caller outsider) error {
			return conn.Invoke(addToken(ctx, caller), "/steadykv.LockTicket/"+name, &mvccpb.KeyValue{Key: []byte("secret/2"), CreateRevision: 3}, &mvccpb.KeyValue{})
		}})
	}
	open := requestid.AppendOpenRequest(nil, requestid.OpenRequest{Secret: 1, SlotCount: requestid.MinSessionSlots})
	for method, request := range map[string][]byte{
		requestid.OpenMethod: open, requestid.ClientOpenMethod: open,
		// The secret is the only credential of this call.
		requestid.RetireMethod: requestid.AppendID(nil, requestid.ID{Session: requestid.Session{Index: session.Index, Secret: session.Secret + 1}, Sequence: 1}),
	} {
		endpoints = append(endpoints, endpoint{method, func(ctx context.Context, caller outsider) error {
			_, err := harness.InvokeEncoded(addToken(ctx, caller), conn, method, request)
			return err
		}})
	}
	return endpoints
}

// sendIdentifiedWrite returns the error of the call, or the outcome of the write.
func sendIdentifiedWrite(ctx context.Context, conn *grpc.ClientConn, etcdMethod string, id requestid.ID, request proto.Message) error {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(requestid.AppendID(nil, id), request)
	if err != nil {
		return err
	}
	response, err := harness.InvokeEncoded(ctx, conn, requestid.FormatWriteMethod(etcdMethod), encoded)
	if err == nil {
		_, err = requestid.DecodeOutcome(response)
	}
	return err
}

// listOperatorEndpoints returns the operator's HTTP endpoints, with a token and with a password.
func listOperatorEndpoints(target *harness.Member, memberID uint64) (endpoints []endpoint) {
	for _, line := range []string{
		"GET " + api.TopPath, "GET " + api.TopPath + "?by=user", "GET " + api.TopPath + "?by=address", "GET " + api.UsagePath, "GET " + api.LimitsPath,
		"POST " + api.LimitsPath, "POST " + api.AcceptUnverifiedDisksPath, "POST " + api.DiskCopiesPath + "?" + api.CopyCountParameter + "=0",
		fmt.Sprintf("POST %s?%s=%x&%s=true", api.PlacementPath, api.MemberParameter, memberID, api.CordonedParameter),
	} {
		method, path, _ := strings.Cut(line, " ")
		body := []byte(`{"user":"root","max_leases":1}`)
		endpoints = append(endpoints, endpoint{line + " with a token", func(ctx context.Context, caller outsider) error {
			return sendHTTP(ctx, method, target.ClientURL+path, caller.token, body)
		}}, endpoint{line + " with a password", func(ctx context.Context, caller outsider) error {
			return sendHTTP(ctx, method, target.ClientURL+path, caller.credentials, body)
		}})
	}
	return endpoints
}

// writeBackup returns a continuous backup of the present state.
func writeBackup(t *testing.T, source *harness.Member) (location string) {
	binary, location := harness.BuildSteadykv(t), filepath.Join(t.TempDir(), "backups")
	writer := exec.Command(binary, "backup", "run", location, "--endpoints="+source.ClientURL, "--user=root:"+password)
	harness.RequireNoError(t, writer.Start())
	defer func() { _, _ = writer.Process.Kill(), writer.Wait() }()
	harness.WaitUntil(t, "the full backup is written", func() bool {
		return exec.Command(binary, "backup", "extract", location, "unused", "--dry-run").Run() == nil
	})
	return location
}

// joinAsReplica returns nil if a replica with the credentials of caller has been added, which is when it creates its data directory.
func joinAsReplica(ctx context.Context, replica, target *harness.Member, caller outsider) error {
	output, err := exec.CommandContext(ctx, replica.Binary, "replica", "--endpoints="+target.ClientURL, "--user="+caller.credentials, "--",
		"--name="+replica.Name, "--data-dir="+replica.DataDirectory, "--listen-client-urls="+replica.ClientURL, "--listen-peer-urls="+replica.PeerURL,
		"--marker-dir="+replica.DataDirectory+".markers", "--host-record-dir="+replica.HostRecordDirectory).CombinedOutput()
	if _, statErr := os.Stat(replica.DataDirectory); statErr == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", err, output)
}

// listCommands returns each command that takes --user. backupLocation is a result of writeBackup, and replica is not a member.
func listCommands(t *testing.T, target, replica *harness.Member, backupLocation string) (endpoints []endpoint) {
	binary := harness.BuildSteadykv(t)
	endpoints = append(endpoints, endpoint{"steadykv replica", func(ctx context.Context, caller outsider) error { return joinAsReplica(ctx, replica, target, caller) }})
	for _, line := range []string{
		"top", "usage", "limit list", "limit set --prefix=secret --max-keys=1", "limit remove --prefix=secret", "member disk-copies 0",
		"member set member0 --leader-priority=1", "member cordon member0", "member uncordon member0", "member accept-unverified-disks",
		"snapshot save PATH", "backup run PATH", "backup restore-keys LOCATION --prefix=secret", "backup restore-keys LOCATION --prefix=secret --dry-run",
	} {
		endpoints = append(endpoints, endpoint{"steadykv " + line, func(ctx context.Context, caller outsider) error {
			path := filepath.Join(t.TempDir(), "output")
			arguments := append(strings.Fields(strings.NewReplacer("PATH", path, "LOCATION", backupLocation).Replace(line)), "--endpoints="+target.ClientURL, "--user="+caller.credentials)
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			if strings.HasPrefix(line, "backup run") {
				defer time.AfterFunc(unansweredTimeout, cancel).Stop()
			}
			output, err := exec.CommandContext(ctx, binary, arguments...).CombinedOutput()
			if saved, _ := filepath.Glob(filepath.Join(path, "*", "full", "*")); err == nil || len(saved) > 0 {
				return nil
			}
			return fmt.Errorf("%w: %s", err, output)
		}})
	}
	return endpoints
}

// memberState puts a member into one state, and returns it.
type memberState struct {
	name    string
	prepare func(t *testing.T, cluster *harness.Cluster, leader *harness.Member) *harness.Member
	// hasNoQuorum means that the user "former" is deleted before prepare, and not after it.
	hasNoQuorum bool
	// openNames has the calls that docs/security.md lets a member answer by its own outdated state.
	openNames []string
}

func listMemberStates() []memberState {
	getFollower := func(_ *testing.T, cluster *harness.Cluster, leader *harness.Member) *harness.Member {
		return cluster.ListOthers(leader)[0]
	}
	invokeAsRoot := func(t *testing.T, conn *grpc.ClientConn, method string, request proto.Message) {
		expectError(t, nil, invoke(logIn(t, conn, "root"), conn, method, request))
	}
	outdated := []string{"Status", "MemberList", acceptCommand}
	return []memberState{
		{name: "leader", prepare: func(_ *testing.T, _ *harness.Cluster, leader *harness.Member) *harness.Member { return leader }},
		{name: "follower", prepare: getFollower},
		{name: "proxy", prepare: func(_ *testing.T, cluster *harness.Cluster, _ *harness.Member) *harness.Member {
			return cluster.StartProxy()
		}},
		// The command finds a leader, and sends nothing.
		{name: "replica", openNames: []string{acceptCommand}, prepare: func(t *testing.T, cluster *harness.Cluster, _ *harness.Member) *harness.Member {
			replica, err := cluster.NewReplica()
			harness.RequireNoError(t, err)
			replica.JoinArguments = append(replica.JoinArguments, "--user=root:"+password)
			cluster.StartMembers(replica)
			return replica
		}},
		{name: "lagging", openNames: outdated, prepare: func(t *testing.T, cluster *harness.Cluster, leader *harness.Member) *harness.Member {
			follower := getFollower(t, cluster, leader)
			cluster.SetFault(leader, harness.Fault{Link: transport.LinkFault{Delay: 500 * time.Millisecond, Peers: []uint64{cluster.ReadStatus(follower).ID}}})
			return follower
		}},
		{name: "hung disk", openNames: outdated, prepare: func(t *testing.T, cluster *harness.Cluster, leader *harness.Member) *harness.Member {
			follower := getFollower(t, cluster, leader)
			cluster.HangDiskWithWriter(follower, newRootClient(t, []string{leader.ClientURL}))
			return follower
		}},
		{name: "importing", prepare: startImportingFollower, openNames: outdated},
		{name: "isolated", openNames: outdated, prepare: func(_ *testing.T, cluster *harness.Cluster, leader *harness.Member) *harness.Member {
			return isolateFollower(cluster, leader)
		}},
		{name: "isolated before auth enable", openNames: append(outdated, "Hash", "HashKV", "Defragment"),
			prepare: func(t *testing.T, cluster *harness.Cluster, leader *harness.Member) *harness.Member {
				conn := connect(t, cluster, leader.Index)
				invokeAsRoot(t, conn, "Auth/AuthDisable", &pb.AuthDisableRequest{})
				expectError(t, nil, invoke(harness.NewContext(t), connect(t, cluster, getFollower(t, cluster, leader).Index), "KV/Range", readSecret))
				isolated := isolateFollower(cluster, leader)
				expectError(t, nil, invoke(harness.NewContext(t), conn, "Auth/AuthEnable", &pb.AuthEnableRequest{}))
				return isolated
			}},
		{name: "no quorum", hasNoQuorum: true, prepare: func(_ *testing.T, cluster *harness.Cluster, leader *harness.Member) *harness.Member {
			for _, member := range cluster.ListOthers(leader) {
				member.Kill()
			}
			return leader
		}},
		{name: "unverified disks", hasNoQuorum: true, openNames: []string{"Status", "MemberList"}, prepare: func(t *testing.T, cluster *harness.Cluster, _ *harness.Member) *harness.Member {
			// Each member has the deletion of the user "former".
			for _, member := range cluster.Members {
				invokeAsRoot(t, connect(t, cluster, member.Index), "KV/Range", readSecret)
			}
			cluster.Kill()
			for _, member := range cluster.Members[:2] {
				cluster.DeleteMarkers(member)
				harness.RequireNoError(t, member.Start())
			}
			cluster.WaitForError(cluster.Members[0], acceptCommand)
			return cluster.Members[0]
		}},
		{name: "empty and alone", hasNoQuorum: true, prepare: func(t *testing.T, cluster *harness.Cluster, leader *harness.Member) *harness.Member {
			cluster.Kill()
			harness.RequireNoError(t, errors.Join(leader.Erase(), leader.Start()))
			harness.WaitUntil(t, "the member answers", func() bool { return cluster.ReadStatus(leader).Phase != "" })
			return leader
		}},
	}
}

// describeProtectedState returns what a request of an outsider would change, even if its response has timed out.
func describeProtectedState(t *testing.T, root *clientv3.Client, member *harness.Member) string {
	ctx := harness.NewContext(t)
	// A compaction fails the read at revision 1.
	_, compactionErr := root.Get(ctx, "secret", clientv3.WithRev(1))
	keys, keysErr := root.Get(ctx, "secret", clientv3.WithPrefix())
	auth, authErr := root.AuthStatus(ctx)
	alarms, alarmsErr := root.AlarmList(ctx)
	members, membersErr := root.MemberList(ctx)
	harness.RequireNoError(t, errors.Join(compactionErr, keysErr, authErr, alarmsErr, membersErr))
	limits := exec.Command(harness.BuildSteadykv(t), "limit", "list", "--endpoints="+member.ClientURL, "--user=root:"+password, "--command-timeout="+harness.Timeout.String())
	return fmt.Sprint(keys.Kvs, auth.AuthRevision, alarms.Alarms, len(members.Members), harness.RunCommand(t, limits))
}

func TestEveryEndpointRefusesOutsidersInEachMemberState(t *testing.T) {
	t.Parallel()
	for _, state := range listMemberStates() {
		t.Run(state.name, func(t *testing.T) {
			t.Parallel()
			checkEndpointsInState(t, state)
		})
	}
}

func checkEndpointsInState(t *testing.T, state memberState) {
	cluster := startCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-log-bytes=4194304", "--enable-pprof"}})
	leader := findLeaderAsRoot(t, cluster)
	leaderID, root := cluster.ReadStatus(leader).ID, newRootClient(t, []string{leader.ClientURL})
	_, err := root.UserAdd(harness.NewContext(t), "former", password)
	harness.RequireNoError(t, err)
	_, err = root.UserGrantRole(harness.NewContext(t), "former", "root")
	harness.RequireNoError(t, err)
	backupLocation := writeBackup(t, leader)
	// A restore of the backup would delete this key.
	_, err = root.Put(harness.NewContext(t), "secret/later", "")
	harness.RequireNoError(t, err)
	// The outsiders know the secret of this session, as a former administrator would.
	session, err := harness.OpenSession(harness.NewContext(t), root.ActiveConnection(), requestid.MaxSessionSlots)
	harness.RequireNoError(t, err)
	replica, err := cluster.NewReplica()
	harness.RequireNoError(t, err)
	callers := []outsider{{name: "anonymous"}, {"impostor", "invalid", "root:wrong"}}
	for _, name := range []string{"agent", "former"} {
		response, err := root.Authenticate(harness.NewContext(t), name, password)
		harness.RequireNoError(t, err)
		callers = append(callers, outsider{name, response.Token, name + ":" + password})
	}
	// Each member knows the user "former" as an administrator.
	for _, member := range cluster.Members {
		expectError(t, nil, invoke(addToken(harness.NewContext(t), callers[3]), connect(t, cluster, member.Index), "KV/Range", readSecret))
	}
	var target *harness.Member
	if !state.hasNoQuorum {
		target = state.prepare(t, cluster, leader)
	}
	_, err = root.UserDelete(harness.NewContext(t), "former")
	harness.RequireNoError(t, err)
	if state.hasNoQuorum {
		target = state.prepare(t, cluster, leader)
	} else {
		before := describeProtectedState(t, root, leader)
		defer func() {
			if after := describeProtectedState(t, root, leader); after != before {
				t.Errorf("the state has changed from %s to %s", before, after)
			}
		}()
	}

	var requests sync.WaitGroup
	for _, listed := range slices.Concat(listCallEndpoints(t, target, session), listOperatorEndpoints(target, leaderID), listCommands(t, target, replica, backupLocation)) {
		method, _, _ := strings.Cut(listed.name, " ")
		if strings.Contains(listed.name, acceptCommand) {
			method = acceptCommand
		}
		for _, caller := range callers {
			isOpenToUsers := slices.Contains([]string{"Status", "MemberList", "LeaseGrant", requestid.OpenMethod, requestid.ClientOpenMethod}, method)
			if method == "AuthStatus" || isOpenToUsers && caller.name == "agent" || slices.Contains(state.openNames, method) {
				continue
			}
			// Only a proxy serves ClientOpenMethod.
			requiresAuthError := state.name == "leader"
			if method == requestid.ClientOpenMethod {
				requiresAuthError = state.name == "proxy"
			}
			requests.Go(func() { expectRefusal(t, listed, caller, requiresAuthError) })
		}
	}
	requests.Wait()
	for _, path := range []string{
		"/metrics", "/health", "/readyz?verbose", "/livez?verbose", "/version", api.StatusPath,
		"/debug/pprof/cmdline", "/debug/pprof/goroutine?debug=1", "/debug/pprof/heap?debug=1", "/debug/vars",
	} {
		ctx, cancel := context.WithTimeout(t.Context(), unansweredTimeout)
		body, err := target.Request(ctx, http.MethodGet, path, nil)
		cancel()
		if found := namePattern.FindString(fmt.Sprint(string(body), err)); found != "" {
			t.Errorf("%s names %s", path, found)
		}
	}
}

// The endpoints under /debug/ need no user, so no default may enable one.
func TestDebugEndpointsAreOffByDefault(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Arguments: []string{"--unsafe-fault-injection=false"}})
	replica, err := cluster.NewReplica()
	harness.RequireNoError(t, err)
	replica.JoinArguments = append(replica.JoinArguments, "--user=root:"+password)
	cluster.StartMembers(replica)
	for _, target := range []*harness.Member{cluster.Members[0], replica, cluster.StartProxy()} {
		for _, line := range []string{
			"GET /debug/pprof/", "GET /debug/pprof/heap", "GET /debug/pprof/goroutine?debug=2", "GET /debug/pprof/cmdline", "GET /debug/pprof/profile?seconds=1",
			"GET /debug/pprof/symbol", "GET /debug/pprof/trace", "GET /debug/vars", "GET /debug/requests", "GET /debug/events",
			"POST " + timeline.Path, "DELETE " + timeline.Path, "PUT " + api.FaultsPath, "POST /debug/reset-routing?disable",
		} {
			method, path, _ := strings.Cut(line, " ")
			if err := sendHTTP(harness.NewContext(t), method, target.ClientURL+path, "", []byte("{}")); !strings.HasPrefix(fmt.Sprint(err), "status 404") {
				t.Errorf("%s at %s gave the error %v, expected status 404", line, target.Name, err)
			}
		}
	}
}

// expectRefusal with requiresAuthError also shows that the request is valid, so that other states do not refuse it for that.
func expectRefusal(t *testing.T, listed endpoint, caller outsider, requiresAuthError bool) {
	timeout := unansweredTimeout
	if requiresAuthError {
		timeout = harness.Timeout
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	if err := listed.send(ctx, caller); err == nil || requiresAuthError && !authErrorPattern.MatchString(err.Error()) {
		t.Errorf("%s by %s gave the error %v, expected a refusal", listed.name, caller.name, err)
	}
}

package auth_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

var faultCountFlag = flag.Int("faults", 3, "number of faults in TestInterruptedClientsGetOnlyTheirOwnData")

// stallingConn sometimes delays a read, and splits each write at a random offset.
type stallingConn struct{ net.Conn }

func (c stallingConn) Read(data []byte) (int, error) {
	if rand.N(200) == 0 {
		time.Sleep(rand.N(300 * time.Millisecond))
	}
	return c.Conn.Read(data)
}

func (c stallingConn) Write(data []byte) (int, error) {
	firstBytes, err := c.Conn.Write(data[:rand.N(len(data)+1)])
	if err != nil {
		return firstBytes, err
	}
	secondBytes, err := c.Conn.Write(data[firstBytes:])
	return firstBytes + secondBytes, err
}

// dialUnreliably returns a stallingConn that is closed or reset after a random time.
func dialUnreliably(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	time.AfterFunc(rand.N(2*time.Second), func() {
		_ = conn.(*net.TCPConn).SetLinger(-rand.N(2))
		conn.Close()
	})
	return stallingConn{conn}, nil
}

// deriveValue returns the only valid value of key that has byteCount bytes.
func deriveValue(key []byte, byteCount int) []byte {
	value := make([]byte, byteCount)
	// A value with an odd length is compressible.
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%s %d", key, byteCount))).Read(value[:byteCount>>(byteCount%2)])
	return value
}

// tenant is a user with access only to the keys that start with its name.
type tenant struct {
	t                    *testing.T
	name                 string
	transport            credentials.TransportCredentials
	putCount, eventCount atomic.Int64
}

func (u *tenant) checkKeyValues(keyValues ...*mvccpb.KeyValue) {
	for _, kv := range keyValues {
		if kv != nil && (!bytes.HasPrefix(kv.Key, []byte(u.name)) || !bytes.Equal(kv.Value, deriveValue(kv.Key, len(kv.Value)))) {
			u.t.Errorf("%s got the key %q with a value that it has not written: %.32x", u.name, kv.Key, kv.Value)
		}
	}
}

func (u *tenant) sendRandomRequest(ctx context.Context, client pb.KVClient) {
	ctx, cancel := context.WithTimeout(ctx, rand.N(time.Millisecond<<rand.N(12)))
	defer cancel()
	key := fmt.Appendf(nil, "%s/%d", u.name, rand.N(100))
	put := &pb.PutRequest{Key: key, Value: deriveValue(key, 1+rand.N(1<<rand.N(18))), PrevKv: rand.N(2) == 0}
	list := &pb.RangeRequest{Key: []byte(u.name), RangeEnd: key}
	switch rand.N(6) {
	case 0:
		response, _ := client.Range(ctx, list)
		u.checkKeyValues(response.GetKvs()...)
	case 1:
		for stream, err := client.RangeStream(ctx, list); err == nil; {
			var chunk *pb.RangeStreamResponse
			chunk, err = stream.Recv()
			u.checkKeyValues(chunk.GetRangeResponse().GetKvs()...)
		}
	case 2:
		response, _ := client.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestPut{RequestPut: put}}, {Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}},
		}})
		for _, result := range response.GetResponses() {
			u.checkKeyValues(append(result.GetResponseRange().GetKvs(), result.GetResponsePut().GetPrevKv())...)
		}
	case 3:
		if _, err := client.Range(ctx, readSecret); err == nil {
			u.t.Errorf("%s has read the key %q", u.name, readSecret.Key)
		}
	default:
		if response, err := client.Put(ctx, put); err == nil {
			u.checkKeyValues(response.PrevKv)
			u.putCount.Add(1)
		}
	}
}

// checkWatch requires consecutive versions of each key from a recent revision on.
func (u *tenant) checkWatch(ctx context.Context, conn *grpc.ClientConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	time.AfterFunc(rand.N(time.Second), cancel)
	current, _ := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte(u.name)})
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	if err != nil {
		return
	}
	revision, previous := max(1, current.GetHeader().GetRevision()-rand.Int64N(1<<rand.N(13))), map[string]*mvccpb.KeyValue{}
	request := newWatchRequest(u.name, clientv3.GetPrefixRangeEnd(u.name))
	request.GetCreateRequest().StartRevision, request.GetCreateRequest().PrevKv = revision+1, rand.N(2) == 0
	for err = stream.Send(request); err == nil; {
		var response *pb.WatchResponse
		response, err = stream.Recv()
		for _, event := range response.GetEvents() {
			u.checkKeyValues(event.Kv, event.PrevKv)
			last, needsPrevious := previous[string(event.Kv.Key)], request.GetCreateRequest().PrevKv && event.Kv.Version > 1
			if event.Kv.ModRevision <= revision || last != nil && event.Kv.Version != last.Version+1 || needsPrevious != (event.PrevKv != nil) {
				u.t.Errorf("version %d of %q at revision %d, with previous version %d, follows version %d and revision %d",
					event.Kv.Version, event.Kv.Key, event.Kv.ModRevision, event.PrevKv.GetVersion(), last.GetVersion(), revision)
			}
			revision, previous[string(event.Kv.Key)] = event.Kv.ModRevision, event.Kv
			u.eventCount.Add(1)
		}
	}
}

// useConnection makes concurrent calls on one connection, with a token or with the certificate.
func (u *tenant) useConnection(ctx context.Context, member *harness.Member) {
	conn, err := grpc.NewClient("passthrough:///"+strings.TrimPrefix(member.ClientURL, "https://"), grpc.WithTransportCredentials(u.transport),
		grpc.WithContextDialer(dialUnreliably), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	if err != nil {
		u.t.Error(err)
		return
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if login, err := pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: u.name, Password: password}); err == nil && rand.N(2) == 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, login.Token)
	}
	var callers sync.WaitGroup
	for i := range 4 {
		callers.Go(func() {
			for wait.Sleep(ctx, time.Millisecond) == nil {
				if i%2 == 0 {
					u.checkWatch(ctx, conn)
				} else {
					u.sendRandomRequest(ctx, pb.NewKVClient(conn))
				}
			}
		})
	}
	callers.Wait()
}

// Buffers, descriptors and watch rows pass from one client to another, here after
// cancellations, timeouts, stalls and disconnections at random times.
func TestInterruptedClientsGetOnlyTheirOwnData(t *testing.T) {
	options := harness.NewFaultOptions(3, harness.SmallBufferFlag)
	options.Authority = testcert.NewAuthority(t)
	cluster := startCluster(t, options)
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	var tenants []*tenant
	for _, name := range []string{"first", "other"} {
		for _, command := range []string{"user add NAME:" + password, "role add NAME", "user grant-role NAME NAME", "role grant-permission --prefix NAME readwrite NAME"} {
			harness.RunCommand(t, cluster.NewEtcdctl(strings.Fields(strings.ReplaceAll(command, "NAME", name))...))
		}
		tenants = append(tenants, &tenant{t: t, name: name, transport: credentials.NewTLS(options.Authority.NewClientConfig(options.Authority.Issue(t, name)))})
	}
	for _, u := range tenants {
		for _, member := range cluster.Members {
			clients.Go(func() {
				for ctx.Err() == nil && !t.Failed() {
					u.useConnection(ctx, member)
				}
			})
		}
	}
	waitForProgress := func() {
		for _, u := range tenants {
			putCount, eventCount := u.putCount.Load()+50, u.eventCount.Load()+50
			harness.WaitUntil(t, "a tenant writes and watches", func() bool { return t.Failed() || u.putCount.Load() > putCount && u.eventCount.Load() > eventCount })
		}
	}
	for i := 0; i < *faultCountFlag && !t.Failed(); i++ {
		waitForProgress()
		switch leader := cluster.WaitForLeader(); i % 3 {
		case 0:
			leader.Kill()
			waitForProgress()
			cluster.StartMembers(leader)
		case 1:
			cluster.SetFault(leader, harness.NewIsolation())
			waitForProgress()
			cluster.SetFault(leader, harness.Fault{})
		default:
			follower := cluster.ListOthers(leader)[0]
			cluster.HangDiskUntilForwarding(follower)
			waitForProgress()
			cluster.SetFault(follower, harness.Fault{})
		}
		cluster.WaitForMembers(cluster.Members...)
	}
	for _, u := range tenants {
		t.Logf("%s: %d puts, %d events", u.name, u.putCount.Load(), u.eventCount.Load())
	}
}

package clients

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"steadykv/test/harness"
)

func getAddress(member *harness.Member) string {
	return strings.TrimPrefix(member.ClientURL, "http://")
}

// startLoop runs testdata/loop_MODULE.py with the endpoints of members until the test ends.
// The script connects at once, and makes its calls after beginCalls.
func startLoop(t *testing.T, module string, members ...*harness.Member) (beginCalls func()) {
	ctx, cancel := context.WithTimeout(context.Background(), harness.Timeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, findPython(t, module), "testdata/loop_"+module+".py")
	for _, member := range members {
		command.Args = append(command.Args, getAddress(member))
	}
	command.Env, command.Stderr = append(os.Environ(), "no_proxy=127.0.0.1"), t.Output()
	input, err := command.StdinPipe()
	harness.RequireNoError(t, err)
	output, err := command.StdoutPipe()
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		input.Close()
		harness.RequireNoError(t, command.Wait())
	})
	_, err = bufio.NewReader(output).ReadString('\n')
	harness.RequireNoError(t, err)
	return func() {
		_, err := input.Write([]byte("\n"))
		harness.RequireNoError(t, err)
	}
}

// runLoopDuringIsolation runs the loop of module on a follower that is cut off for
// isolationDuration, and then so far behind that it replaces its state.
func runLoopDuringIsolation(t *testing.T, module string, isolationDuration time.Duration) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	ctx, follower := harness.NewContext(t), cluster.ListOthers(cluster.WaitForLeader())[0]
	peers := cluster.ListOthers(follower)
	beginCalls := startLoop(t, module, follower, peers[0], peers[1])
	// No write is in flight at the cut. A state transfer would leave its outcome unknown, as in etcd.
	cluster.SetFault(follower, harness.NewIsolation())
	cluster.WaitForStatus(follower, "is unavailable", func(status harness.Status) bool { return status.Mode == "unavailable" })
	beginCalls()
	writer := cluster.NewClient(peers...)
	for range 16 {
		_, err := writer.Put(ctx, "large", harness.NewRandomValue(256<<10))
		harness.RequireNoError(t, err)
	}
	time.Sleep(isolationDuration)
	cluster.SetFault(follower, harness.Fault{})
	cluster.WaitForMembers(follower)
	// The loop must also succeed on the recovered member.
	time.Sleep(time.Second)
}

// The isolation outlasts the script's retry_timeout.
func TestPatroniKeepsItsLeaderLock(t *testing.T) { runLoopDuringIsolation(t, "patroni", 7*time.Second) }

func TestPatroniKeepsItsLeaderLockInARollingRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	startLoop(t, "patroni", cluster.Members...)()
	for _, member := range cluster.Members {
		time.Sleep(500 * time.Millisecond)
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		cluster.StartMembers(member)
	}
}

func TestPythonGRPCClientWaitsForItsMember(t *testing.T) {
	runLoopDuringIsolation(t, "etcd3", 3*time.Second)
}

func TestJSONClientWaitsForItsMember(t *testing.T) { runLoopDuringIsolation(t, "json", 3*time.Second) }

// dialRoundRobin returns a connection like those of grpc-java and C-core, which retry no call.
func dialRoundRobin(t *testing.T, members []*harness.Member) *grpc.ClientConn {
	var state resolver.State
	for _, member := range members {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: getAddress(member)})
	}
	addresses := manual.NewBuilderWithScheme("members")
	addresses.InitialState(state)
	// A short backoff reaches a member before it has caught up.
	reconnection := grpc.ConnectParams{MinConnectTimeout: harness.Timeout}
	reconnection.Backoff.BaseDelay, reconnection.Backoff.MaxDelay, reconnection.Backoff.Multiplier = time.Millisecond, time.Millisecond, 1
	conn, err := grpc.NewClient("members:///", grpc.WithResolvers(addresses), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(reconnection), grpc.WithNoProxy(), grpc.WithDefaultServiceConfig(`{"loadBalancingPolicy":"round_robin"}`))
	harness.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestRoundRobinClientFailsNoCallInARollingRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	ctx, conn := harness.NewContext(t), dialRoundRobin(t, cluster.Members)
	kv := pb.NewKVClient(conn)
	loadCtx, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var callers errgroup.Group
	for _, call := range []func() error{
		func() error {
			_, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("key")})
			return err
		},
		func() error {
			stream, err := kv.RangeStream(ctx, &pb.RangeRequest{Key: []byte("key")})
			if err == nil {
				_, err = stream.Recv()
			}
			return err
		},
		func() error {
			stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
			if err == nil {
				// Recv reports their failures.
				_, _ = stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}), stream.CloseSend()
				_, err = stream.Recv()
			}
			return err
		},
	} {
		callers.Go(func() (err error) {
			for ; err == nil && loadCtx.Err() == nil; time.Sleep(time.Millisecond) {
				err = call()
			}
			return err
		})
	}
	for i, member := range cluster.Members {
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		if i == 0 {
			harness.RequireNoError(t, member.Wipe())
		}
		cluster.StartMembers(member)
	}
	stopLoad()
	harness.RequireNoError(t, callers.Wait())
}

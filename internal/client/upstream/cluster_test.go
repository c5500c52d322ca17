package upstream

import (
	"context"
	"encoding/base64"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/requestid"
)

// fakeMember answers MemberList and requestid.SuccessionMethod, Status with DeadlineExceeded, and any other method with Unimplemented unless isHung.
type fakeMember struct {
	pb.UnimplementedClusterServer
	listed                *pb.Member
	membership            *atomic.Pointer[[]*fakeMember]
	server                *grpc.Server
	isHung, holdsRenewals atomic.Bool
	// readMutex stops the reads of all connections while it is locked.
	readMutex sync.RWMutex
}

func (m *fakeMember) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	response := &pb.MemberListResponse{Header: &pb.ResponseHeader{ClusterId: 1, MemberId: m.listed.ID}}
	for _, other := range *m.membership.Load() {
		response.Members = append(response.Members, other.listed)
	}
	return response, nil
}

type pausableListener struct {
	net.Listener
	readMutex *sync.RWMutex
}

func (l pausableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return pausableConnection{conn, l.readMutex}, err
}

type pausableConnection struct {
	net.Conn
	readMutex *sync.RWMutex
}

func (c pausableConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.readMutex.RLock()
	defer c.readMutex.RUnlock()
	return byteCount, err
}

// startFakeCluster returns a Cluster that is connected to the first two of three members. The third has not joined.
func startFakeCluster(t *testing.T) (cluster *Cluster, members []*fakeMember) {
	var membership atomic.Pointer[[]*fakeMember]
	for id := range uint64(3) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		m := &fakeMember{listed: &pb.Member{ID: id + 1, ClientURLs: []string{"http://" + listener.Addr().String()}}, membership: &membership}
		m.server = grpc.NewServer(grpc.StaticStreamWindowSize(1<<30), grpc.StaticConnWindowSize(1<<30), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			method, _ := grpc.MethodFromServerStream(stream)
			if m.isHung.Load() || m.holdsRenewals.Load() && method == pb.Lease_LeaseKeepAlive_FullMethodName {
				<-stream.Context().Done()
			}
			if method == requestid.SuccessionMethod {
				var notRestored emptypb.Empty
				notRestored.ProtoReflect().SetUnknown(wire.AppendBool(requestid.AppendIncarnations(make([]byte, 9), []uint64{1}), m.listed.ID == 1))
				return stream.SendMsg(&notRestored)
			}
			if method == pb.Maintenance_Status_FullMethodName {
				return status.Error(codes.DeadlineExceeded, "deadline exceeded")
			}
			return status.Error(codes.Unimplemented, "unknown method")
		}))
		pb.RegisterClusterServer(m.server, m)
		go func() { _ = m.server.Serve(pausableListener{listener, &m.readMutex}) }()
		t.Cleanup(m.server.Stop)
		members = append(members, m)
	}
	membership.Store(new(members[:2]))
	cluster, err := New(Config{Endpoints: slices.Concat(members[0].listed.ClientURLs, members[1].listed.ClientURLs), RefreshInterval: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	waitUntil(t, "two members are connected", func() bool { return len(cluster.GetStatistics().Endpoints) == 2 })
	return cluster, members
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func openRoute(t *testing.T, cluster *Cluster, token string) *Route {
	route, err := cluster.OpenRoute(t.Context(), Metadata{Token: token})
	if err != nil {
		t.Fatal(err)
	}
	return route
}

// Bug 1514.
func TestIdentityHasWhetherTheMemberHasFewClients(t *testing.T) {
	cluster, _ := startFakeCluster(t)
	cluster.update(func(time.Time) {
		for _, m := range cluster.policy.ListMembers() {
			if identity := m.GetIdentity(); identity.HasFewClients != (identity.MemberID == 1) {
				t.Errorf("identity=%+v, expected HasFewClients only for member 1", identity)
			}
		}
	})
}

func TestIdleRouteLeavesAHungMember(t *testing.T) {
	t.Parallel()
	cluster, members := startFakeCluster(t)
	route := openRoute(t, cluster, "")
	for _, m := range members {
		m.isHung.Store(m.listed.ClientURLs[0] == route.link.member.Endpoint.URL)
	}
	route.SetIdleTimeout(time.Millisecond)
	waitUntil(t, "the route has moved", func() bool { return errors.Is(context.Cause(route.Context()), ErrMoved) })
}

// This is a test of bug 1931.
func TestSharedDelayDoesNotExtendTheIdleTimer(t *testing.T) {
	t.Parallel()
	cluster, _ := startFakeCluster(t)
	route := openRoute(t, cluster, "")
	cluster.update(cluster.policy.RecordSlowConnect)
	route.SetIdleTimeout(time.Second)
	route.link.checkIdle()
	cluster.update(func(time.Time) {
		probe := route.link.idleProbe
		if _, interval := probe.Advance(route.link.CountReads()+1, time.Hour); interval > 500*time.Millisecond {
			t.Errorf("interval=%v, expected at most half of the idle timeout of 1s", interval)
		}
	})
}

func TestRouteWithJWTOutlastsAShortSilence(t *testing.T) {
	t.Parallel()
	cluster, _ := startFakeCluster(t)
	withSimpleToken, withJWT := openRoute(t, cluster, "token.1"), openRoute(t, cluster, "eyJhbGciOiJIUzI1NiJ9.e30.c2lnbmF0dXJl")
	cluster.update(func(now time.Time) {
		for _, m := range cluster.policy.StartPings(0, now) {
			if m != withJWT.link.member {
				cluster.policy.RecordPing(m, now)
			}
		}
		withJWT.link.moveRoutes(now.Add(300 * time.Millisecond))
		if simpleErr, jwtErr := withSimpleToken.Context().Err(), withJWT.Context().Err(); simpleErr == nil || jwtErr != nil {
			t.Errorf("simpleErr=%v and jwtErr=%v, expected only the first route to end", simpleErr, jwtErr)
		}
	})
}

func TestRouteWithJWTIsReopenedToAcceptRedirects(t *testing.T) {
	t.Parallel()
	for claims, isMoveExpected := range map[string]bool{`{"exp":99999999999}`: true, `{"exp":1,"login_proof":"a"}`: true, `{"exp":1}`: false} {
		cluster, _ := startFakeCluster(t)
		route := openRoute(t, cluster, "eyJhbGciOiJIUzI1NiJ9."+base64.RawURLEncoding.EncodeToString([]byte(claims))+".c2lnbmF0dXJl")
		cluster.update(func(now time.Time) {
			route.acceptsRedirect, route.link.hasFinalRoutes = false, true
			route.link.moveRoutes(now)
		})
		if hasMoved := errors.Is(context.Cause(route.Context()), ErrMoved); hasMoved != isMoveExpected {
			t.Errorf("claims=%s: hasMoved is %v", claims, hasMoved)
		}
	}
}

func TestReplacementOfALostMemberIsFoundBeforeTheNextRefresh(t *testing.T) {
	t.Parallel()
	cluster, members := startFakeCluster(t)
	members[0].membership.Store(new(members[1:]))
	members[0].server.Stop()
	waitUntil(t, "the new member is connected", func() bool {
		// Calls shorten the delay of a dial.
		_, _ = cluster.Call(t.Context(), Request{Method: pb.KV_Range_FullMethodName})
		return slices.Contains(cluster.GetStatistics().Endpoints, members[2].listed.ClientURLs[0])
	})
}

func TestPingsForAnUnansweredRenewalBackOff(t *testing.T) {
	t.Parallel()
	cluster, members := startFakeCluster(t)
	for _, m := range members {
		m.holdsRenewals.Store(true)
	}
	const duration, maxPingCount = 3 * time.Second, 30
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	stream, err := openRoute(t, cluster, "").NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, pb.Lease_LeaseKeepAlive_FullMethodName)
	if err != nil {
		t.Fatal(err)
	}
	_ = stream.SendMsg(&pb.LeaseKeepAliveRequest{ID: 1})
	_ = stream.RecvMsg(&pb.LeaseKeepAliveResponse{})
	if count := cluster.GetStatistics().Pings; count == 0 || count > maxPingCount {
		t.Errorf("%d pings within %v, expected 1 to %d", count, duration, maxPingCount)
	}
}

func TestSlowSocketEndsADialWithAConnectTimeout(t *testing.T) {
	cluster := Cluster{config: Config{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}}}
	if _, err := cluster.dial(t.Context(), endpoint{"http", "member:2379"}, time.Millisecond); !errors.Is(err, errSlowConnect) {
		t.Errorf("err=%v, expected %v", err, errSlowConnect)
	}
}

// expiredContext has passed its deadline, but its timer has not fired.
type expiredContext struct{ context.Context }

func (expiredContext) Deadline() (time.Time, bool) { return time.Unix(1, 0), true }

// Bug 1880. Each change of the proxy after such a timeout made all writes wait for a retirement.
func TestTimeoutAtTheCallersDeadlineCausesNoFailover(t *testing.T) {
	cluster, _ := startFakeCluster(t)
	_, err := cluster.Call(expiredContext{t.Context()}, Request{Method: pb.Maintenance_Status_FullMethodName})
	if copyCount := cluster.GetStatistics().FailoverCopies; status.Code(err) != codes.DeadlineExceeded || copyCount > 1 {
		t.Errorf("the call has the error %v after %d further copies, expected DeadlineExceeded after at most one hedged copy", err, copyCount)
	}
}

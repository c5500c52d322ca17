package frontend

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"steadykv.example/steadykv/internal/rpc/grpcserver"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

const (
	drainTestTimeout = 30 * time.Second
	// lateService has a handler that starts late, as in a starved process.
	lateService = "retry late"
)

type testConnectionKey struct{}

// testServer is a Frontend whose health service treats every client as a ClientRetrying.
type testServer struct {
	*Frontend
	address   string
	callCount atomic.Int64
}

func (s *testServer) handleCheck(_ any, stream grpc.ServerStream) error {
	var request grpc_health_v1.HealthCheckRequest
	if err := stream.RecvMsg(&request); err != nil {
		return err
	}
	response, err := s.respondToCheck(stream.(*grpcserver.Call), &request)
	if err != nil {
		return err
	}
	return stream.SendMsg(response)
}

// respondToCheck takes the services that start with "read" for reads.
// It records a redirect for the service "redirect", unless it awaited that request's return.
// On probe, it fails the services that start with "retry" as a drained member does.
func (s *testServer) respondToCheck(call *grpcserver.Call, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	conn := call.Context().Value(testConnectionKey{}).(*Connection)
	if request.Service == lateService {
		time.Sleep(10 * s.timing.probeDuration)
	}
	conn.SetClientKind(ClientRetrying)
	if strings.HasPrefix(request.Service, "read") && conn.CheckEndpoints([]byte(request.Service), call.Reject) {
		return nil, errors.New("refused")
	}
	isReturn := conn.client.redirect.Load() != nil
	conn.RecordRequest(time.Now(), []byte(request.Service))
	if request.Service == "redirect" && !isReturn {
		conn.RecordRedirect([]byte(request.Service))
	}
	if strings.HasPrefix(request.Service, "retry") && s.drain.Load() != nil && conn.IsProbed() && !conn.HasWaitedInHold() {
		conn.RecordRedirect([]byte(request.Service))
		return nil, errors.New("redirected")
	}
	s.callCount.Add(1)
	return &grpc_health_v1.HealthCheckResponse{}, nil
}

// drainFixture has a server to drain and its peer. Its holds end only if a test shortens them.
type drainFixture struct {
	t             *testing.T
	drained, peer *testServer
	clientTLS     *tls.Config
}

func newDrainFixture(t *testing.T, usesTLS bool) *drainFixture {
	f, address := &drainFixture{t: t, drained: new(testServer), peer: new(testServer)}, url.URL{Scheme: "http", Host: "127.0.0.1:0"}
	var serverTLS *tls.Config
	if usesTLS {
		authority := testcert.NewAuthority(t)
		issued := authority.Issue(t, "server", "127.0.0.1")
		pair, err := tls.LoadX509KeyPair(issued.CertFile, issued.KeyFile)
		f.requireNoError(err)
		address.Scheme, serverTLS, f.clientTLS = "https", &tls.Config{Certificates: []tls.Certificate{pair}}, authority.NewClientConfig(nil)
	}
	for _, s := range []*testServer{f.drained, f.peer} {
		s.Frontend = newTestFrontend(t, 1000)
		s.config.GRPCServer = grpcserver.New(grpcserver.Config{Codec: encoding.GetCodecV2("proto"), Buffers: mem.DefaultBufferPool(), MaxMessageBytes: 1 << 20})
		s.config.GRPCServer.RegisterService(&grpc.ServiceDesc{
			ServiceName: grpc_health_v1.Health_ServiceDesc.ServiceName, Streams: []grpc.StreamDesc{{StreamName: "Check", Handler: s.handleCheck}},
		}, nil)
		s.config.NewContext = func(conn *Connection) context.Context {
			return context.WithValue(context.Background(), testConnectionKey{}, conn)
		}
		s.config.ListEndpoints = func() []string { return []string{f.drained.address, f.peer.address} }
		s.timing.firstHold, s.timing.excessHold, s.timing.repeatedHold, s.timing.maxHold = time.Hour, time.Hour, time.Hour, 2*time.Hour
		s.timing.busyDuration = time.Hour
		f.requireNoError(s.Listen([]url.URL{address}, PortShared, serverTLS))
		s.address = s.listeners[0].getSocket().Addr().String()
	}
	return f
}

func (f *drainFixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *drainFixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(drainTestTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// connect returns a client that uses servers in turn, as clientv3 does, once each has served a call.
func (f *drainFixture) connect(servers ...*testServer) grpc_health_v1.HealthClient {
	var state resolver.State
	for _, s := range servers {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: s.address, ServerName: s.address})
	}
	client := f.newClient(state, grpc.WithDefaultServiceConfig(`{"loadBalancingPolicy":"round_robin"}`))
	for _, s := range servers {
		f.callUntilServed(client, s, "")
	}
	return client
}

func (f *drainFixture) newClient(state resolver.State, option grpc.DialOption) grpc_health_v1.HealthClient {
	builder, security := manual.NewBuilderWithScheme("test"), insecure.NewCredentials()
	builder.InitialState(state)
	if f.clientTLS != nil {
		security = credentials.NewTLS(f.clientTLS)
	}
	conn, err := grpc.NewClient("test:///", grpc.WithResolvers(builder), grpc.WithTransportCredentials(security), option)
	f.requireNoError(err)
	f.t.Cleanup(func() { conn.Close() })
	return grpc_health_v1.NewHealthClient(conn)
}

func (f *drainFixture) call(client grpc_health_v1.HealthClient, service string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), drainTestTimeout)
	defer cancel()
	_, err := client.Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: service}, grpc.WaitForReady(true))
	f.requireNoError(err)
}

func (f *drainFixture) callUntilServed(client grpc_health_v1.HealthClient, s *testServer, service string) {
	f.t.Helper()
	previousCount := s.callCount.Load()
	f.waitUntil(s.address+" serves a call", func() bool {
		f.call(client, service)
		return s.callCount.Load() > previousCount
	})
}

func (f *drainFixture) startDrain() {
	fetchConnectionCounts(f.t, f.drained.connectionCounts, f.peer.connectionCounts)
	f.drained.StartDrain(math.Inf(1), true)
}

func (f *drainFixture) waitForHeld(count int) {
	f.t.Helper()
	f.waitUntil("the expected connections are held", func() bool { return f.drained.CountHeldConnections() == count })
}

func TestDrainHoldsOnlyTheClientsThatItSentAway(t *testing.T) {
	for name, usesTLS := range map[string]bool{"http": false, "https": true} {
		t.Run(name, func(t *testing.T) {
			f := newDrainFixture(t, usesTLS)
			go func() { _ = http.Serve(f.drained.GetHTTPListener(), http.NotFoundHandler()) }()
			client := f.connect(f.drained, f.peer)
			f.startDrain()
			f.waitForHeld(1)
			previousCount := f.drained.callCount.Load()
			for range 10 {
				f.call(client, "")
			}
			if callCount := f.drained.callCount.Load() - previousCount; callCount != 0 {
				t.Errorf("the drained server got %d calls", callCount)
			}

			f.connect(f.drained)
			// A probe is served even while a gRPC client from its address is expected.
			d := f.drained.drain.Load()
			d.holds.expectConnection(d.computeAddressKey(f.peer.ListConnections()[0]), probeNone)
			probe := http.Client{Timeout: drainTestTimeout, Transport: &http.Transport{TLSClientConfig: f.clientTLS, DisableKeepAlives: true}}
			response, err := probe.Get(name + "://" + f.drained.address)
			f.requireNoError(err)
			_, _ = io.Copy(io.Discard, response.Body)
			response.Body.Close()

			f.drained.EndDrain()
			f.callUntilServed(client, f.drained, "")
		})
	}
}

func TestHeldClientIsServedWhenItsAlternativeStopsServing(t *testing.T) {
	f := newDrainFixture(t, false)
	client := f.connect(f.drained, f.peer)
	f.startDrain()
	f.waitForHeld(1)
	f.drained.SetServingPeers([]uint64{2})
	f.callUntilServed(client, f.drained, "")
}

// callWithRetries repeats each failed request, as clientv3 does after a redirect, until the test ends.
func (f *drainFixture) callWithRetries(client grpc_health_v1.HealthClient) {
	for index := 0; f.t.Context().Err() == nil; time.Sleep(time.Millisecond) {
		request := &grpc_health_v1.HealthCheckRequest{Service: fmt.Sprintf("retry %p %d", client, index)}
		if _, err := client.Check(f.t.Context(), request, grpc.WaitForReady(true)); err == nil {
			index++
		} else {
			time.Sleep(2 * f.drained.timing.probeDuration)
		}
	}
}

func TestProbesTellAWaitingClientFromBusyOnesOnItsAddress(t *testing.T) {
	for name, hasExcess := range map[string]bool{"surplus": true, "equal counts": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newDrainFixture(t, true)
			timing := &f.drained.timing
			timing.minHold, timing.firstHold, timing.probeDuration = time.Second, 1500*time.Millisecond, 400*time.Millisecond
			single := f.connect(f.drained)
			clients := []grpc_health_v1.HealthClient{single}
			for range 4 {
				clients = append(clients, f.connect(f.drained, f.peer))
			}
			if !hasExcess {
				f.connect(f.peer)
			}
			// connect would take these calls for its client's, and return before that is connected.
			for _, client := range clients {
				go f.callWithRetries(client)
			}
			f.startDrain()
			// All five are drained and fail a first probe, and the busy four also its follow-up.
			f.waitUntil("only the busy clients are held", func() bool {
				return f.drained.CountDrainedConnections() == 14 && f.drained.CountHeldConnections() == 4
			})
			f.call(single, "")
		})
	}
}

func TestOnlyARedirectThatDoesNotReturnDrainsAConnection(t *testing.T) {
	f := newDrainFixture(t, false)
	f.drained.timing.retryDelay = time.Second
	// Half of the address's connections are unmatched, so neither is presumed to have an alternative.
	single, client := f.connect(f.drained), f.connect(f.drained, f.peer)
	f.startDrain()
	f.call(single, "redirect")
	f.call(single, "redirect")
	f.callUntilServed(client, f.drained, "redirect")
	f.waitForHeld(1)
	f.call(single, "")
	if f.drained.CountDrainedConnections() != 1 {
		t.Errorf("%d connections were drained, expected 1", f.drained.CountDrainedConnections())
	}
}

func TestQuietClientStaysUntilItsNextCall(t *testing.T) {
	f := newDrainFixture(t, false)
	f.drained.timing.busyDuration = 0
	client := f.connect(f.drained, f.peer)
	f.startDrain()
	time.Sleep(100 * time.Millisecond)
	f.callUntilServed(client, f.drained, "redirect")
	f.waitForHeld(1)
}

func TestClientOfOnlySomeServersStaysUntilItsNextCall(t *testing.T) {
	f := newDrainFixture(t, false)
	single := f.connect(f.drained)
	f.connect(f.peer)
	fetchConnectionCounts(t, f.drained.connectionCounts, f.peer.connectionCounts)
	f.requireNoError(f.drained.connectionCounts.UpdatePeer(2, newConnectionCounts("").RespondToRequest))
	f.drained.SetServingPeers([]uint64{1, 2})
	f.drained.StartDrain(math.Inf(1), true)
	time.Sleep(100 * time.Millisecond)
	f.call(single, "")
}

func TestClientOfANameReachesItsNextAddress(t *testing.T) {
	f := newDrainFixture(t, false)
	f.drained.timing.indirectInterval, f.drained.timing.rejectionDuration = 500*time.Millisecond, time.Hour
	state := resolver.State{Addresses: []resolver.Address{{Addr: "cluster.test:2379", ServerName: "cluster.test:2379"}}}
	client := f.newClient(state, grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
		if conn, err := net.Dial("tcp", f.drained.address); err == nil {
			return conn, nil
		}
		return net.Dial("tcp", f.peer.address)
	}))
	f.callUntilServed(client, f.drained, "")
	f.startDrain()
	f.callUntilServed(client, f.peer, "")
	f.drained.EndDrain()
	f.connect(f.drained)
}

func TestListenerOfJSONClientsRejectsNoConnection(t *testing.T) {
	conn := addConnectionCountsClient(newConnectionCounts(""), "10.0.0.1", "", ClientRetrying)
	conn.listener = new(listener)
	for age, expectedCount := range map[time.Duration]int{time.Second: 0, time.Hour: 1} {
		conn.RecordGatewayCall(time.Now().Add(-age))
		if listeners := selectRejectingListeners([]*Connection{conn}); len(listeners) != expectedCount {
			t.Errorf("age=%v: %d listeners refuse connections, expected %d", age, len(listeners), expectedCount)
		}
	}
}

func TestProbesReleaseAnAddressWithManyStrandedClients(t *testing.T) {
	for strandedPeriod, isReleaseExpected := range map[int]bool{4: true, 50: false} {
		var table holdTable
		table.initialize()
		table.expectConnection(1, probeNone)
		held, _ := table.beginHold(1)
		for index := range 2000 {
			table.recordProbe(1, index%strandedPeriod == 0)
		}
		isReleased := false
		select {
		case <-held.released:
			isReleased = true
		default:
		}
		if isReleased != isReleaseExpected {
			t.Errorf("strandedPeriod=%d: isReleased is %v", strandedPeriod, isReleased)
		}
	}
}

func TestHoldOutlastsAConnectTimeoutButNotACall(t *testing.T) {
	f := newDrainFixture(t, false)
	f.connect(f.peer)
	first := testhttp2.Dial(t, f.drained.address)
	testhttp2.ReadFrame[*http2.SettingsFrame](t, first)
	f.startDrain()
	testhttp2.ReadFrame[*http2.GoAwayFrame](t, first)
	second := testhttp2.Dial(t, f.drained.address)
	f.waitForHeld(1)
	second.Conn.Close()
	f.waitForHeld(0)

	proxy := testhttp2.Dial(t, f.drained.address)
	f.waitForHeld(1)
	testhttp2.WriteRequest(proxy.Framer, 1, "/unknown")
	f.requireNoError(proxy.WriteData(1, true, make([]byte, maxPrefaceBytes)))
	testhttp2.ReadFrame[*http2.SettingsFrame](t, proxy)
}

func TestPausedListenerAcceptsAgain(t *testing.T) {
	f := newDrainFixture(t, false)
	fleet := slices.Repeat([]*Connection{{listener: f.drained.listeners[0]}}, maxBurstConnections+1)
	resume := pauseCrowdedListeners(append(fleet, &Connection{listener: f.peer.listeners[0]}))
	for range 3 {
		f.connect(f.peer)
	}
	resume()
	for range 3 {
		f.connect(f.drained)
	}
}

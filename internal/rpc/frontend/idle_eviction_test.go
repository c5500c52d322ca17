package frontend

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestHandshakeThatWaitsForTheServerIsNotEvicted(t *testing.T) {
	t.Parallel()
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	for name, kind := range map[string]PortKind{"metrics": PortMetrics, "client": PortShared} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := New(Config{
				Logger: slog.New(slog.DiscardHandler), IsCongested: newFixedCongestion(false), GRPCServer: grpcserver.New(grpcserver.Config{}),
				Descriptors: admission.Descriptors{Clients: admission.NewBudget(1), Monitoring: admission.NewBudget(1)},
				NewContext:  func(*Connection) context.Context { return context.Background() },
			})
			t.Cleanup(f.Close)
			owner := &listener{frontend: f, kind: kind, tls: certificateSource.TLS}
			socket := require.Value(net.Listen("tcp", "127.0.0.1:0"))
			defer socket.Close()
			slotsOpened := make(chan struct{})
			f.handshakeSlots.yield = func() { <-slotsOpened }
			go f.acceptConnections(socket, owner)
			first := &notifyingConn{Conn: require.Value(net.Dial("tcp", socket.Addr().String())), written: make(chan struct{}, 8)}
			defer first.Close()
			result := make(chan error)
			go func() { result <- tls.Client(first, &tls.Config{InsecureSkipVerify: true}).Handshake() }()
			<-first.written
			defer require.Value(net.Dial("tcp", socket.Addr().String())).Close()
			time.Sleep(clientIdleTimeout + metricsIdleTimeout)
			close(slotsOpened)
			if err := <-result; err != nil {
				t.Errorf("the handshake failed: %v", err)
			}
		})
	}
}

// notifyingConn signals each completed Write.
type notifyingConn struct {
	net.Conn
	written chan struct{}
}

func (c *notifyingConn) Write(data []byte) (int, error) {
	defer func() { c.written <- struct{}{} }()
	return c.Conn.Write(data)
}

// absentDescriptor is the descriptorOwner of a net.Pipe.
type absentDescriptor struct{}

func (absentDescriptor) Control(func(uintptr)) error { return net.ErrClosed }

// scrapeScript is a connection with two round trips before its request, as with TLS. It takes no real time.
type scrapeScript struct {
	// inputDelay precedes each of the client's inputBytes bytes for a round trip, and readDelay its read of each reply.
	inputDelay, readDelay, handlerDuration time.Duration
	inputBytes                             int
}

func (script scrapeScript) runClient(conn net.Conn) {
	defer conn.Close()
	for range 3 {
		for range script.inputBytes {
			time.Sleep(script.inputDelay)
			_, _ = conn.Write([]byte{0})
		}
		time.Sleep(script.readDelay)
		_, _ = conn.Read([]byte{0})
	}
}

func (script scrapeScript) runServer(s *socket) error {
	defer s.Close()
	for step := range 3 {
		if _, err := io.ReadFull(s, make([]byte, script.inputBytes)); err != nil {
			return err
		}
		if step == 2 {
			// net/http reads during a handler, to notice a disconnection.
			go func() { _, _ = s.Read([]byte{0}) }()
			(&Connection{socket: s}).StartRequest(false)
			time.Sleep(script.handlerDuration)
		}
		if _, err := s.Write([]byte{0}); err != nil {
			return err
		}
	}
	return nil
}

func TestMetricsURLEvictsOnlyConnectionsWhoseClientsStall(t *testing.T) {
	const descriptorCount, connectionCount = 32, 320
	// The last connection waits for one timeout, and then for the shorter one of each further batch.
	const maxFloodDuration = metricsIdleTimeout + connectionCount/descriptorCount*(floodIdleTimeout+evictionCheckInterval)
	for name, test := range map[string]struct {
		script scrapeScript
		// maxBacklogDuration is 0 if no connection may be evicted.
		maxBacklogDuration time.Duration
	}{
		"slow handshakes": {script: scrapeScript{inputBytes: 1, inputDelay: 400 * time.Millisecond}},
		"slow reads":      {script: scrapeScript{inputBytes: 1, readDelay: 400 * time.Millisecond}},
		"slow handlers":   {script: scrapeScript{inputBytes: 1, handlerDuration: 3 * time.Second}},
		"silent":          {scrapeScript{inputBytes: 1, inputDelay: time.Minute}, maxFloodDuration},
		"single bytes":    {scrapeScript{inputBytes: 200, inputDelay: 10 * time.Millisecond}, maxFloodDuration},
		"no reads":        {scrapeScript{inputBytes: 1, readDelay: time.Minute}, maxFloodDuration},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				evictor, budget, startTime := newMetricsEvictor(), admission.NewBudget(descriptorCount), time.Now()
				var group sync.WaitGroup
				defer group.Wait()
				for index := range connectionCount {
					_ = evictor.acquireDescriptor(t.Context(), budget) // The context does not end.
					client, server := net.Pipe()
					s := &socket{Conn: server, raw: absentDescriptor{}, evictor: evictor}
					s.budget.Store(budget)
					_ = evictor.setPhase(s, phaseBeforeRequest)
					group.Go(func() { test.script.runClient(client) })
					group.Go(func() {
						if err := test.script.runServer(s); err != nil && test.maxBacklogDuration == 0 {
							t.Errorf("connection %d ended with %v", index, err)
						}
					})
				}
				if elapsed := time.Since(startTime); test.maxBacklogDuration != 0 && elapsed > test.maxBacklogDuration {
					t.Errorf("the last connection waited for %v, expected at most %v", elapsed, test.maxBacklogDuration)
				}
			})
		})
	}
}

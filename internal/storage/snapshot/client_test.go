package snapshot

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/require"
)

// truncatedConnection fails after it has delivered remainingBytes.
type truncatedConnection struct {
	net.Conn
	remainingBytes int
}

func (c *truncatedConnection) Read(destination []byte) (int, error) {
	if c.remainingBytes == 0 {
		return 0, errors.New("injected connection failure")
	}
	count, err := c.Conn.Read(destination[:min(len(destination), c.remainingBytes)])
	c.remainingBytes -= count
	return count, err
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startSource(t *testing.T, source *Source) net.Listener {
	listener := listenOnLoopback(t)
	var server sync.WaitGroup
	server.Go(func() {
		if err := source.Serve(t.Context(), listener); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(server.Wait)
	return listener
}

func TestClientSurvivesUnresponsiveLaggingAndBrokenSources(t *testing.T) {
	log, machine := newTestLog(t, 1), newMachine(t)
	for number := range 3000 { // zstd compresses these values, and s2 does not
		value := log.makeRandomBytes(1000)
		for i := range value {
			value[i] &= 0x0f
		}
		log.commit(state.NewPutCommand(&pb.PutRequest{Key: makeKey(number % 1000), Value: value}))
	}
	listeners := []net.Listener{
		listenOnLoopback(t), startSource(t, &Source{Machine: newMachine(t)}), startSource(t, &Source{Machine: log.machine, ChunkBytes: 80 << 10}),
	}
	var dialCounts [3]int
	var transferredBytes int64
	pauseCount := 2
	client := &Client{
		Receiver:    NewReceiver(ReceiverConfig{Machine: machine, ApplyTransfer: func(record []byte) error { return machine.ApplyTransfer(record, 0) }}),
		ListSources: func() []uint64 { return []uint64{0, 1, 2} },
		Dial: func(ctx context.Context, peer uint64) (net.Conn, error) {
			dialCounts[peer]++
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", listeners[peer].Addr().String())
			return &truncatedConnection{connection, 400 << 10}, err
		},
		GetUnsyncedBytes: func() int64 { return 0 },
		WaitDurable:      func(context.Context) error { return nil },
		IsLogBehind:      func() bool { pauseCount--; return pauseCount >= 0 },
		OnProgress:       func(progress Progress, _ error) { transferredBytes = max(transferredBytes, progress.TransferredBytes) },
		Logger:           slog.New(slog.DiscardHandler), SourceTimeout: 200 * time.Millisecond,
	}
	require.NoError(t, client.Import(t.Context(), log.getLastIndex))
	if machine.Applied().Index != log.getLastIndex() || machine.Store().HasCompleteHistory() {
		t.Fatalf("index %d after the import, expected %d and a pending backfill", machine.Applied().Index, log.getLastIndex())
	}
	require.NoError(t, client.Backfill(t.Context()))
	requireSameState(t, machine, log.machine)
	if dialCounts[0] == 0 || dialCounts[1] == 0 || dialCounts[2] < 5 || transferredBytes > 2e6 {
		t.Fatalf("dials by source = %v, transferred bytes = %d", dialCounts, transferredBytes)
	}
}

func TestImportEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	client := &Client{
		Receiver:    NewReceiver(ReceiverConfig{Machine: newMachine(t)}),
		ListSources: func() []uint64 { return nil },
		OnProgress:  func(_ Progress, failure error) { cancel() },
	}
	if err := client.Import(ctx, func() uint64 { return 1 }); !errors.Is(err, context.Canceled) {
		t.Fatalf("error = %v, expected %v", err, context.Canceled)
	}
}

func TestLearnersTakeNoStreamFromAVoter(t *testing.T) {
	log := newTestLog(t, 1)
	log.commit(state.NewPutCommand(&pb.PutRequest{Key: makeKey(0)}))
	var isLearner atomic.Bool
	classified := make(chan struct{}, 1)
	listener := startSource(t, &Source{Machine: log.machine, IsFromLearner: func(net.Conn) bool {
		defer func() { classified <- struct{}{} }()
		return isLearner.Load()
	}})
	// No receiver acknowledges or closes, so each one that gets a stream holds it for receiverTimeout.
	var connection net.Conn
	for index := range 2*maxStreams + 1 {
		isLearner.Store(index < 2*maxStreams)
		var err error
		connection, err = net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, writeFrame(connection, newFirstRequest(t)))
		<-classified
	}
	_, err := readFrame(connection, maxMessageBytes)
	require.NoError(t, err)
}

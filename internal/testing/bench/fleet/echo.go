package fleet

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/latency"
)

const (
	echoInterval = 10 * time.Millisecond
	echoTimeout  = 5 * time.Second
	echoBytes    = 64
)

// StartEchoServer serves TCP echo until ctx ends, and returns the bound address.
func StartEchoServer(ctx context.Context, address string) (string, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				_, _ = io.Copy(connection, connection) // The client counts errors.
			}()
		}
	}()
	return listener.Addr().String(), nil
}

// measureEcho returns the round-trip times to all addresses until ctx ends: the
// latency that the network and the machines' schedulers impose on any server.
func measureEcho(ctx context.Context, addresses []string) (total latency.Summary, seconds []latency.Summary) {
	var roundTrips latency.Series
	windowStart := time.Now()
	var group sync.WaitGroup
	for _, address := range addresses {
		group.Go(func() {
			for ; ctx.Err() == nil; _ = wait.Sleep(ctx, echoInterval) {
				if err := sendEchoes(ctx, address, windowStart, &roundTrips); err != nil {
					roundTrips.Record(time.Since(windowStart), 0, err)
				}
			}
		})
	}
	group.Wait()
	return roundTrips.Summarize()
}

// sendEchoes is open loop: it does not wait for a response before the next request.
func sendEchoes(ctx context.Context, address string, windowStart time.Time, roundTrips *latency.Series) error {
	connection, err := net.DialTimeout("tcp", address, echoTimeout)
	if err != nil {
		return err
	}
	defer connection.Close()
	startTime := time.Now()
	go func() {
		var request [echoBytes]byte
		for scheduledAt := startTime; ; scheduledAt = scheduledAt.Add(echoInterval) {
			time.Sleep(time.Until(scheduledAt))
			if _, err := connection.Write(request[:]); err != nil {
				return
			}
		}
	}()
	var response [echoBytes]byte
	for scheduledAt := startTime; ; scheduledAt = scheduledAt.Add(echoInterval) {
		if err := connection.SetReadDeadline(scheduledAt.Add(echoTimeout)); err != nil {
			return err
		}
		if _, err := io.ReadFull(connection, response[:]); err != nil {
			return err
		}
		roundTrips.Record(scheduledAt.Sub(windowStart), time.Since(scheduledAt), nil)
		if ctx.Err() != nil {
			return nil
		}
	}
}

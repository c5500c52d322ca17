package fleet

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"time"

	"steadykv.example/steadykv/internal/base/localca"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

const (
	// barrierHost is the name in the coordinator's certificate, whatever its address.
	barrierHost = "coordinator"
	// joinTimeout bounds the time between the starts of the machines' commands.
	joinTimeout      = 5 * time.Minute
	handshakeTimeout = 10 * time.Second
	clockProbeCount  = 16
)

// arrival is what a worker sends when it reaches a barrier.
type arrival struct {
	// WorkerIndex and Plan, which is only compared, are set in the first message.
	WorkerIndex int
	Plan        string
	// Report is set at the barrier that follows a window.
	Report *workerReport
	// Error ends the run.
	Error string
}

// release is what the coordinator sends when all workers have reached a barrier.
type release struct {
	// Time, on the coordinator's clock, is the start of a window or the response to a clock probe.
	Time time.Time
	// Duration is the length of the current window.
	Duration time.Duration
	// Sequences holds the latest update of each broadcast at the end of a window.
	Sequences []uint32
}

// link is a mutual TLS connection between the coordinator and a worker.
type link struct {
	*gob.Encoder
	*gob.Decoder
}

// newLink closes connection when ctx ends.
func newLink(ctx context.Context, connection net.Conn) *link {
	context.AfterFunc(ctx, func() { connection.Close() })
	return &link{gob.NewEncoder(connection), gob.NewDecoder(connection)}
}

// passBarrier returns when all workers have called it.
func (l *link) passBarrier(message arrival) (response release, err error) {
	if err = l.Encode(message); err == nil {
		err = l.Decode(&response)
	}
	if err != nil {
		err = fmt.Errorf("wait for the coordinator: %w", err)
	}
	return response, err
}

// joinCoordinator returns the link, and the coordinator's clock minus the local one.
func joinCoordinator(ctx context.Context, config *WorkerConfig, authority *localca.Identity) (l *link, clockOffset time.Duration, err error) {
	plan, encodeErr := json.Marshal(config.Plan)
	tlsConfig, err := authority.IssueTLSConfig("worker")
	if err := errors.Join(encodeErr, err); err != nil {
		return nil, 0, err
	}
	tlsConfig.ServerName = barrierHost
	var connection net.Conn
	if waitErr := wait.Until(ctx, joinTimeout, "the coordinator accepts connections", func() bool {
		connection, err = net.DialTimeout("tcp", config.CoordinatorAddress, handshakeTimeout)
		return err == nil
	}); waitErr != nil {
		return nil, 0, errors.Join(waitErr, err)
	}
	l = newLink(ctx, tls.Client(connection, tlsConfig))
	shortestRoundTrip := time.Duration(math.MaxInt64)
	for range clockProbeCount {
		sentAt := time.Now()
		response, err := l.passBarrier(arrival{WorkerIndex: config.WorkerIndex, Plan: string(plan)})
		if err != nil {
			return nil, 0, err
		}
		if roundTrip := time.Since(sentAt); roundTrip < shortestRoundTrip {
			shortestRoundTrip, clockOffset = roundTrip, response.Time.Sub(sentAt.Add(roundTrip/2))
		}
	}
	return l, clockOffset, nil
}

// barrier holds the coordinator's link to each worker.
type barrier []*link

// acceptWorkers waits until every worker of plan has joined.
func acceptWorkers(ctx context.Context, listener net.Listener, plan *Plan, authority *localca.Identity) (barrier, error) {
	expectedPlan, encodeErr := json.Marshal(plan)
	tlsConfig, err := authority.IssueTLSConfig(barrierHost, barrierHost)
	if err := errors.Join(encodeErr, err); err != nil {
		return nil, err
	}
	joinContext, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	context.AfterFunc(joinContext, func() { listener.Close() })
	links := make(barrier, plan.getWorkerCount())
	for joinedCount := 0; joinedCount < len(links); {
		accepted, err := listener.Accept()
		if err != nil {
			return nil, fmt.Errorf("%d of %d workers joined (timeout=%s): %w", joinedCount, len(links), joinTimeout, err)
		}
		connection := tls.Server(accepted, tlsConfig)
		handshakeContext, cancel := context.WithTimeout(joinContext, handshakeTimeout)
		err = connection.HandshakeContext(handshakeContext)
		cancel()
		if err != nil {
			connection.Close() // A worker reports its own handshake error.
			continue
		}
		if err := links.addWorker(newLink(ctx, connection), string(expectedPlan)); err != nil {
			return nil, fmt.Errorf("worker at %s: %w", connection.RemoteAddr(), err)
		}
		joinedCount++
	}
	return links, nil
}

func (b barrier) addWorker(l *link, expectedPlan string) error {
	var message arrival
	for range clockProbeCount {
		if err := l.Decode(&message); err != nil {
			return err
		}
		if err := l.Encode(release{Time: time.Now()}); err != nil {
			return err
		}
	}
	if message.Plan != expectedPlan {
		return fmt.Errorf("its flags give the plan %s, expected %s", message.Plan, expectedPlan)
	}
	if index := message.WorkerIndex; index < 0 || index >= len(b) || b[index] != nil {
		return fmt.Errorf("worker index=%d, expected an unused one below %d: each machine needs its own shard index", index, len(b))
	}
	b[message.WorkerIndex] = l
	return nil
}

// waitForWorkers returns the workers' reports when all have reached the next barrier.
func (b barrier) waitForWorkers(ctx context.Context) ([]*workerReport, error) {
	reports := make([]*workerReport, len(b))
	return reports, load.RunParallel(ctx, len(b), len(b), func(_ context.Context, i int) error {
		var message arrival
		if err := b[i].Decode(&message); err != nil {
			return fmt.Errorf("wait for worker %d: %w", i, err)
		}
		if message.Error != "" {
			return fmt.Errorf("worker %d: %s", i, message.Error)
		}
		reports[i] = message.Report
		return nil
	})
}

func (b barrier) releaseWorkers(message release) (err error) {
	for _, l := range b {
		err = errors.Join(err, l.Encode(message))
	}
	return err
}

// runStep releases the workers and waits until they have reached the next barrier.
func (b barrier) runStep(ctx context.Context, message release) ([]*workerReport, error) {
	if err := b.releaseWorkers(message); err != nil {
		return nil, err
	}
	return b.waitForWorkers(ctx)
}

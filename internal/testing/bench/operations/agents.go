package operations

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/bench/load"
)

const (
	// maxProcessAgents keeps each child process below common open-file limits.
	maxProcessAgents = 4000
	fanOutPutCount   = 10
)

// agentRequest is one line of JSON from the benchmark to a child process, which
// answers with an error message as a JSON string, or "". Both run the same executable.
type agentRequest struct {
	// Endpoints, if set, replaces all agents with one new agent per entry. An agent
	// connects, reads Key and watches it.
	Endpoints []string
	Key       string
	// Revision, if set, requires that the next event of each agent has it.
	Revision int64
}

type agent struct {
	client *clientv3.Client
	events clientv3.WatchChan
}

// RunAgents serves the requests on input until it is closed.
func RunAgents(ctx context.Context, tlsConfig *tls.Config, input io.Reader, output io.Writer) error {
	var agents []agent
	for decoder := json.NewDecoder(input); decoder.More(); {
		var request agentRequest
		if err := decoder.Decode(&request); err != nil {
			return err
		}
		var err error
		if request.Revision == 0 {
			closeAgents(ctx, agents)
			agents = make([]agent, len(request.Endpoints))
			err = load.RunParallel(ctx, len(agents), len(agents), func(_ context.Context, i int) error {
				return agents[i].connect(ctx, request.Endpoints[i], tlsConfig, request.Key)
			})
		}
		for i := 0; request.Revision != 0 && err == nil && i < len(agents); i++ {
			err = agents[i].receiveEvent(request.Revision)
		}
		message := ""
		if err != nil {
			message = err.Error()
		}
		if err := json.NewEncoder(output).Encode(message); err != nil {
			return err
		}
	}
	return nil
}

func closeAgents(ctx context.Context, agents []agent) {
	// Close returns the cancellation of the client's own context.
	_ = load.RunParallel(ctx, len(agents), len(agents), func(_ context.Context, i int) error {
		if client := agents[i].client; client != nil {
			client.Close()
		}
		return nil
	})
}

func (a *agent) connect(ctx context.Context, endpoint string, tlsConfig *tls.Config, key string) (err error) {
	if a.client, err = load.NewClient([]string{endpoint}, tlsConfig); err != nil {
		return err
	}
	if _, err := load.Retry(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) { return a.client.Get(ctx, key) }); err != nil {
		return err
	}
	a.events = a.client.Watch(ctx, key, clientv3.WithCreatedNotify())
	if response := <-a.events; !response.Created {
		return errors.Join(errors.New("the watch was not created"), response.Err())
	}
	return nil
}

func (a *agent) receiveEvent(revision int64) error {
	response := <-a.events
	// A member that moves a stream first reports the revision at which to resume.
	for response.IsProgressNotify() && response.Header.GetRevision() < revision {
		response = <-a.events
	}
	if err := response.Err(); err != nil {
		return err
	}
	if len(response.Events) != 1 || response.Events[0].Kv.ModRevision != revision {
		return newWrongResponse("received events %v at revision=%d, expected one at revision=%d", response.Events, response.Header.GetRevision(), revision)
	}
	return nil
}

// agentPool spreads t.size agents, each with a connection of its own, over child processes.
type agentPool struct {
	*probe
	requests  []*json.Encoder
	responses []*json.Decoder
}

// startAgentPool starts processes that are killed when ctx ends.
func (t *probe) startAgentPool(ctx context.Context) (*agentPool, error) {
	pool := &agentPool{probe: t}
	for range (t.size + maxProcessAgents - 1) / maxProcessAgents {
		command := exec.CommandContext(ctx, t.agentCommand[0], t.agentCommand[1:]...)
		command.Stderr = os.Stderr
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		if err := errors.Join(inputErr, outputErr); err != nil {
			return nil, err
		}
		if err := command.Start(); err != nil {
			return nil, err
		}
		t.addFinalizer(func(context.Context) error {
			_ = command.Wait() // The process was killed.
			return nil
		})
		pool.requests, pool.responses = append(pool.requests, json.NewEncoder(input)), append(pool.responses, json.NewDecoder(output))
	}
	return pool, nil
}

func (p *agentPool) callAll(ctx context.Context, buildRequest func(process int) agentRequest) error {
	return load.RunParallel(ctx, len(p.requests), len(p.requests), func(_ context.Context, process int) error {
		var message string
		if err := errors.Join(p.requests[process].Encode(buildRequest(process)), p.responses[process].Decode(&message)); err != nil {
			return fmt.Errorf("call agent process %d: %w", process, err)
		}
		if message != "" {
			return errors.New(message)
		}
		return nil
	})
}

func (p *agentPool) connectAll(ctx context.Context) error {
	endpoints := p.generator.GetLoadEndpoints()
	return p.callAll(ctx, func(process int) agentRequest {
		request := agentRequest{Key: p.formatKey(0)}
		for i := range getShare(p.size, process, len(p.requests)) {
			request.Endpoints = append(request.Endpoints, endpoints[i%len(endpoints)])
		}
		return request
	})
}

// putAndDeliver writes the watched key and waits until every agent has the event.
func (p *agentPool) putAndDeliver(ctx context.Context, _ int) error {
	response, err := retryRejected(ctx, p.getClient(0).Txn(ctx).Then(p.buildPuts(0, 1)...).Commit)
	if err != nil {
		return err
	}
	return p.callAll(ctx, func(int) agentRequest { return agentRequest{Revision: response.Header.GetRevision()} })
}

// measureConnections times connectAll, then checks that every watch works.
func (p *agentPool) measureConnections(ctx context.Context) (time.Duration, error) {
	duration, err := measureElapsed(p.connectAll)(ctx)
	if err != nil {
		return 0, err
	}
	return duration, p.putAndDeliver(ctx, 0)
}

func prepareConnections(ctx context.Context, t *probe) (timedFunction, error) {
	pool, err := t.startAgentPool(ctx)
	return pool.measureConnections, err
}

func prepareReconnections(ctx context.Context, t *probe) (timedFunction, error) {
	pool, err := t.startAgentPool(ctx)
	if err != nil {
		return nil, err
	}
	return pool.measureConnections, pool.connectAll(ctx)
}

func prepareFanOut(ctx context.Context, t *probe) (timedFunction, error) {
	pool, err := t.startAgentPool(ctx)
	if err != nil {
		return nil, err
	}
	return measureParallel(fanOutPutCount, 1, pool.putAndDeliver), pool.connectAll(ctx)
}

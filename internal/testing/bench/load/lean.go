package load

import (
	"context"
	"errors"
	"runtime"
	"slices"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/leanclient"
)

// leanClients carry the writes, point reads, watches and renewals if Config.UsesLeanClient is set.
type leanClients struct {
	loops []*leanclient.Loop
	// clients correspond to Generator.clients. streamClients are the agents, followed by those of the wide watches.
	clients, streamClients []*leanclient.Client
}

// startLeanClients leaves half of the processors to the garbage collector and the stock clients, because a loop keeps its processor.
func (g *Generator) startLeanClients(endpointLists [][]string) error {
	if g.config.TLS != nil {
		return errors.New("the lean client does not support TLS")
	}
	lean := &g.lean
	for range max(runtime.GOMAXPROCS(0)/2, 1) {
		loop, err := leanclient.StartLoop()
		if err != nil {
			return err
		}
		lean.loops = append(lean.loops, loop)
	}
	clients := make([]*leanclient.Client, g.config.ClientCount+g.config.AgentCount+g.config.WideWatchCount)
	for i := range clients {
		var err error
		loop := lean.loops[i%len(lean.loops)]
		loop.Do(func() { clients[i], err = loop.NewClient(endpointLists[i%len(endpointLists)]) })
		if err != nil {
			return err
		}
	}
	lean.clients, lean.streamClients = clients[:g.config.ClientCount], clients[g.config.ClientCount:]
	if g.config.AgentsWrite {
		lean.clients = lean.streamClients[:g.config.AgentCount]
	}
	return nil
}

func (l *leanClients) close() {
	for _, loop := range l.loops {
		loop.Close()
	}
}

// restoreStreams is the part of RestoreStreams for these clients.
func (l *leanClients) restoreStreams(ctx context.Context) (failedCount int) {
	pending := slices.Concat(l.clients, l.streamClients)
	_ = wait.Until(ctx, placementTimeout, "the streams are restored", func() bool { // pending tells the result.
		pending = slices.DeleteFunc(pending, func(client *leanclient.Client) (isRestored bool) {
			client.GetLoop().Do(func() { isRestored = client.RestorePlacement() })
			return isRestored
		})
		return len(pending) == 0
	})
	return len(pending)
}

package api

import (
	"context"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/client/watchrelay"
)

// This file has what a member does for a watch stream whose caller is a watchrelay.Relay.

const (
	compactionPollInterval = 50 * time.Millisecond
	// After a compaction, progressBatchSize streams get progress in each progressBatchInterval.
	progressBatchSize     = 64
	progressBatchInterval = 4 * time.Millisecond
)

// prepareRelayedRequest lets the member catch up if the client of a watch request has seen a later
// revision through its proxy. It does not wait for that revision, which a restore may have removed.
func (c *call) prepareRelayedRequest(request []byte) error {
	minRevision, isRelayed := watchrelay.ReadMinRevision(request)
	if !isRelayed {
		return nil
	}
	c.isRelayed.Store(true)
	local := c.server.reader
	if machine := local.Machine(); machine != nil && c.isLocalWatch.Load() && machine.Store().Revision() < minRevision && local.WaitLinearizable(c.ctx) != nil {
		return errStreamMoved
	}
	return nil
}

// announceCompactions sends progress to relays after each compaction, until ctx ends. Their idle
// watches can then resume on another member, although they rarely request progress.
func (s *Server) announceCompactions(ctx context.Context) {
	for announced := int64(0); wait.Sleep(ctx, compactionPollInterval) == nil; {
		machine := s.reader.Machine()
		if machine == nil || machine.Store().CompactRevision() == announced {
			continue
		}
		announced = machine.Store().CompactRevision()
		streams := s.streams.list(func(c *call) bool { return c.isRelayed.Load() && c.isLocalWatch.Load() })
		for batch := range slices.Chunk(streams, progressBatchSize) {
			for _, c := range batch {
				if !c.watchStream.IsBacklogged() {
					c.watchStream.RequestProgress()
				}
			}
			_ = wait.Sleep(ctx, progressBatchInterval)
		}
	}
}

package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/peer/transport"
)

// formerPeerTimeout is how long an unreachable former peer delays a new cluster. Its machine may no longer exist.
const formerPeerTimeout = 10 * time.Second

// queryFormerPeers returns the answers of those of peers that are in predecessor's cluster, and list this member's name at its peer URLs.
// While the error is not nil, this member must not form a cluster. elapsed is the time since the first call.
func (m *Member) queryFormerPeers(predecessor formation.Identity, peers []formation.Peer, elapsed time.Duration) ([]formation.Identity, error) {
	ctx, cancel := context.WithTimeout(m.ctx, discoveryTimeout)
	defer cancel()
	answers, failures := make([]formation.Identity, len(peers)), make([]error, len(peers))
	var queries sync.WaitGroup
	for i, peer := range peers {
		queries.Go(func() {
			answer, err := m.queryPeer(ctx, peer)
			isLoading, isDown := errors.Is(err, transport.RejectionUnavailable), errors.Is(err, syscall.ECONNREFUSED)
			switch {
			case err == nil && answer.ClusterID == predecessor.ClusterID:
				if member := formation.FindByPeerURLs(answer.Position.Configuration, m.getOwnURLs()); member != nil && member.Name == m.config.Name {
					answers[i] = answer
				}
			case isLoading, err != nil && !isDown && elapsed < formerPeerTimeout:
				failures[i] = err
			}
		})
	}
	queries.Wait()
	err := errors.Join(failures...)
	if err != nil {
		err = fmt.Errorf("the data directory is empty, but this peer URL was a member of cluster %x: %w", predecessor.ClusterID, err)
	}
	return slices.DeleteFunc(answers, func(answer formation.Identity) bool { return !answer.IsFormed }), err
}

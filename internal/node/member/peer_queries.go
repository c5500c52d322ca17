package member

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/peer/transport"
)

// peerQuerier asks other members to describe themselves.
type peerQuerier struct {
	transport *transport.Transport
	// identity is that of this member.
	identity *atomic.Pointer[formation.Identity]
}

// queryResult has the description of peer, or an error.
type queryResult struct {
	peer     formation.Peer
	response formation.Identity
	err      error
}

// queryEach asks peers concurrently, for at most discoveryTimeout. A response for which isDecisive holds ends the other queries.
func (q peerQuerier) queryEach(ctx context.Context, peers []formation.Peer, isDecisive func(formation.Identity) bool) []queryResult {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	results := make([]queryResult, len(peers))
	var queries sync.WaitGroup
	for i, peer := range peers {
		queries.Go(func() {
			response, err := q.queryPeer(ctx, peer)
			results[i] = queryResult{peer, response, err}
			if err == nil && isDecisive != nil && isDecisive(response) {
				cancel()
			}
		})
	}
	queries.Wait()
	return results
}

// splitResults returns the identities of the peers that have answered, and the errors of the others.
func splitResults(results []queryResult) (responses []formation.Identity, err error) {
	for _, result := range results {
		if result.err == nil {
			responses = append(responses, result.response)
		}
		err = errors.Join(err, result.err)
	}
	return responses, err
}

func (q peerQuerier) queryPeers(ctx context.Context, peers []formation.Peer) ([]formation.Identity, error) {
	return splitResults(q.queryEach(ctx, peers, nil))
}

func (q peerQuerier) queryPeer(ctx context.Context, peer formation.Peer) (formation.Identity, error) {
	query := q.transport.Query
	if own := q.identity.Load(); own != nil && !own.IsFormed {
		query = q.transport.QueryAsJoiner
	}
	var err error
	for _, url := range peer.PeerURLs {
		response, queryErr := query(ctx, url)
		if queryErr == nil {
			return formation.DecodeDescription(response)
		}
		// Any of the URLs can show that the peer runs.
		err = errors.Join(err, queryErr)
	}
	return formation.Identity{}, fmt.Errorf("member %q: %w", peer.Name, err)
}

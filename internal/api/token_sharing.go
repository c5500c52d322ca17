package api

import (
	"context"
	"sync"
	"time"

	"steadykv/internal/auth"
	"steadykv/internal/transport"
	"steadykv/internal/wait"
)

// shareTokens makes a use of a simple token on any member extend it on all, until ctx ends.
// Otherwise a client could not leave a failed member after it had used only that one for a TTL.
func (s *Server) shareTokens(ctx context.Context) {
	tokens := s.authorizer.tokens
	if tokens.HasFixedExpiry() {
		return
	}
	callPeer, err := s.member.StartPeerService(ctx, transport.ServiceTokens, func(request []byte) ([]byte, error) {
		return tokens.ListExtensions(request, time.Now())
	})
	if err != nil {
		return
	}
	s.supervisor.Go(func() { s.publishTokens(ctx) })
	var mutex sync.Mutex
	cursors := make(map[uint64]auth.ExtensionCursor)
	s.pollPeers(ctx, s.isAuthEnabled, func(id uint64) error {
		mutex.Lock()
		cursor, requestTime := cursors[id], time.Now()
		mutex.Unlock()
		response, err := callPeer(ctx, id, cursor.EncodeRequest())
		if err == nil {
			cursor, err = tokens.ImportExtensions(response, requestTime)
		}
		mutex.Lock()
		defer mutex.Unlock()
		cursors[id] = cursor
		return err
	})
}

func (s *Server) isAuthEnabled() bool {
	machine := s.member.Machine()
	return machine != nil && machine.Auth().IsEnabled()
}

// publishTokens also uses the token of each stream that a proxy or a member may continue elsewhere.
func (s *Server) publishTokens(ctx context.Context) {
	for a := s.authorizer; wait.Sleep(ctx, a.tokens.GetPublicationInterval()) == nil; a.tokens.PublishExtensions(time.Now()) {
		if !s.isAuthEnabled() {
			continue
		}
		for _, c := range s.streams.list(func(c *call) bool { return !c.isWatch() || c.isRelayed.Load() }) {
			_, _ = a.checkLocally(c.ctx, acceptAnyUser) // The stream's own checks report a failure.
		}
	}
}

package api

import (
	"context"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// maxTokenImportWait counts from the last time that the member was unavailable. It covers a fetch and its first retry.
const maxTokenImportWait = 2*fetchInterval + fetchRetryDelay

// waitForTokenImport delays the rejection of an expired simple token until a member that has just started or returned knows its uses elsewhere.
// It returns ErrGRPCTimeout if ctx ends first. clientv3, which may be behind a proxy, is redirected after half of its time, so that it can still log in.
func (a *authorizer) waitForTokenImport(ctx context.Context) error {
	if a.tokens.HasFixedExpiry() {
		return nil
	}
	timeout := a.imports.getRemainingWait()
	if timeout <= 0 {
		return nil
	}
	current, token := a.loadState(), strings.TrimPrefix(serving.GetToken(ctx), "Bearer ")
	if _, err := a.tokens.VerifyIgnoringExpiry(current, token, time.Now()); err != nil {
		return nil
	}
	if _, err := a.identify(ctx, current); err == nil {
		return nil
	}
	var timeoutErr error
	mayBeClientV3 := actsForClientV3(ctx) || grpcserver.GetMetadata(ctx).Get(requestid.ProxyKey) != ""
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && mayBeClientV3 && time.Until(deadline)/2 < timeout {
		timeout, timeoutErr = time.Until(deadline)/2, apierror.ErrRedirect
	}
	minRequestTime := time.Now().Add(-a.getMaxImportAge())
	if a.hasTokenUses(minRequestTime) {
		return nil
	}
	wait.Notify(a.imports.roundRequests)
	err := wait.Until(ctx, timeout, "the token extensions are imported", func() bool { return a.hasTokenUses(minRequestTime) })
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return rpctypes.ErrGRPCTimeout
	default:
		return timeoutErr
	}
}

func (a *authorizer) hasTokenUses(minRequestTime time.Time) bool {
	return a.hasLoadedTokenFile.Load() && a.imports.areCurrent(a.member.ListGossipPeers(), minRequestTime)
}

// shareTokens makes a use of a simple token on any member extend it on all, until ctx ends.
// Otherwise a client could not leave a failed member after it had used only that one for a TTL.
func (s *Server) shareTokens(ctx context.Context) {
	tokens := s.authorizer.tokens
	if tokens.NeedsProofKeys() {
		s.supervisor.Go(func() { s.shareProofKeys(ctx) })
	}
	if tokens.HasFixedExpiry() {
		return
	}
	s.supervisor.Go(func() { s.publishTokens(ctx) })
	callPeer, err := s.member.StartPeerService(ctx, transport.ServiceTokens, func(request []byte) ([]byte, error) {
		return tokens.ListExtensions(request, time.Now())
	})
	if err != nil {
		return
	}
	imports := &s.authorizer.imports
	imports.recordRound(true)
	beginRound := func() bool {
		decision, _ := s.member.GetDecision()
		imports.recordRound(decision.Mode == routing.ModeUnavailable)
		return s.isAuthEnabled()
	}
	s.pollPeers(ctx, s.member.ListGossipPeers, imports.roundRequests, beginRound, func(id uint64) error {
		return imports.importFromPeer(id, tokens, func(request []byte) ([]byte, error) { return callPeer(ctx, id, request) })
	})
}

func (s *Server) isAuthEnabled() bool {
	machine := s.reader.Machine()
	return machine != nil && machine.Auth().IsEnabled()
}

// publishTokens also uses the token of each open stream, including those on which Lock and Election calls wait.
func (s *Server) publishTokens(ctx context.Context) {
	saveRequests, stopTokenFile := s.startTokenFile()
	defer stopTokenFile()
	for a, isStopping := s.authorizer, false; !isStopping; {
		isStopping = wait.Sleep(ctx, a.tokens.GetPublicationInterval()) != nil
		if !s.isAuthEnabled() {
			a.tokens.PublishExtensions(time.Now())
			continue
		}
		for _, c := range s.streams.list(func(*call) bool { return true }) {
			_, _ = a.checkLocally(c.ctx, acceptAnyUser) // The stream's own checks report a failure.
		}
		a.tokens.PublishExtensions(time.Now())
		wait.Notify(saveRequests)
	}
}

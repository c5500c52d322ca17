package api

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// maxQueuedLogins bounds the logins that wait for bcrypt. As many again are reserved for established clients, and throttled callers get half.
const maxQueuedLogins = 20000

func (s authService) Authenticate(ctx context.Context, request *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	if err := s.backend.reader.WaitLinearizable(ctx); err != nil {
		return nil, err
	}
	checked := s.loadState()
	if !checked.IsEnabled() {
		return nil, rpctypes.ErrGRPCAuthNotEnabled
	}
	user, priority := checked.GetUser(request.Name), auth.PriorityNew
	if s.tokens.RecognizeUser(checked, s.backend.getCredentials(ctx).Token, request.Name, time.Now()) {
		priority = auth.PriorityEstablished
		if s.lacksPeerProofKeys() && !s.tokens.IsProven(checked, user, request.Password) {
			s.proofKeyFetch.waitForEnd(ctx)
		}
	}
	login := auth.Login{
		User: user, Password: request.Password, IsProven: s.tokens.IsProven(checked, user, request.Password), Priority: priority,
		Source: parseSource(getClientAddress(ctx)),
	}
	if !s.passwords.AcceptRemembered(&login) {
		if err := s.verifyPassword(ctx, login); err != nil {
			return nil, err
		}
	}
	if s.tokens.NeedsTokenKey(s.loadState()) {
		if _, err := s.backend.propose(ctx, state.NewTokenKeyCommand(auth.GenerateKey())); err != nil {
			return nil, err
		}
	}
	// Only a repeated login of clientv3 gets a proof: it keeps that token in memory, beside the
	// password. Any other caller may store its token.
	current, proof := s.loadState(), ""
	if priority == auth.PriorityEstablished && actsForClientV3(ctx) {
		computeProof := s.tokens.ComputeVersion3Proof
		if s.isAtVersion4() {
			computeProof = s.tokens.ComputeProof
		}
		proof = computeProof(current, user, request.Password)
	}
	// The token has the revision of the checked password, so a concurrent change invalidates it.
	token, err := s.tokens.Issue(current, auth.Identity{Name: request.Name, Revision: checked.Revision()}, proof, time.Now())
	return &pb.AuthenticateResponse{Header: s.backend.newCurrentHeader(), Token: token}, err
}

// actsForClientV3 reports whether the caller of a login or a watch stream is clientv3, or a proxy on its behalf.
func actsForClientV3(ctx context.Context) bool {
	return serving.IsClientV3(ctx) || grpcserver.GetMetadata(ctx).Get(requestid.AcceptsProofKey) != ""
}

// verifyPassword moves its call from --max-inflight-requests to maxQueuedLogins,
// so that a wave of logins causes no other call to be shed.
func (s authService) verifyPassword(ctx context.Context, login auth.Login) error {
	limit := int64(maxQueuedLogins)
	switch login.Priority {
	case auth.PriorityEstablished:
		limit += maxQueuedLogins
	case auth.PriorityThrottled:
		limit /= 2
	}
	defer s.queuedLoginCount.Add(-1)
	if s.queuedLoginCount.Add(1) > limit {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	getCallMemory(ctx).setWorking(false)
	return s.passwords.Verify(ctx, login)
}

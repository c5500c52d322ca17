package api

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/peer/transport"
)

const (
	proofKeysSecretKind = "login-keys"
	// proofKeysRetryDelay follows a failure to store the keys.
	proofKeysRetryDelay = 10 * time.Second
)

// shareProofKeys gives this member the auth.ProofKeys of its peers and of its earlier processes, until ctx ends.
func (s *Server) shareProofKeys(ctx context.Context) {
	keys := s.authorizer.tokens.ProofKeys()
	callPeer, err := s.member.StartPeerService(ctx, transport.ServiceProofKeys, func([]byte) ([]byte, error) { return keys.Encode(), nil })
	if err != nil {
		return
	}
	saveRequests := make(chan struct{}, 1)
	// A hung disk must delay neither the fetches nor a stop.
	go s.runProofKeysFile(ctx, saveRequests)
	beginRound := func() bool {
		isEnabled := s.isAuthEnabled()
		if isEnabled {
			wait.Notify(saveRequests)
		}
		return isEnabled
	}
	s.pollPeers(ctx, s.member.ListHeardPeers, nil, beginRound, func(id uint64) error {
		response, err := callPeer(ctx, id, nil)
		if err != nil {
			return err
		}
		defer wait.Notify(saveRequests)
		return keys.Merge(response)
	})
}

// runProofKeysFile loads the keys, and stores them for each of saveRequests if they have changed.
func (s *Server) runProofKeysFile(ctx context.Context, saveRequests <-chan struct{}) {
	keys, failureLog := s.authorizer.tokens.ProofKeys(), rate.Sometimes{First: 1}
	for _, content := range s.member.ReadHostSecret(proofKeysSecretKind) {
		if err := keys.Merge(content); err != nil {
			s.logger.Warn("ignored a damaged copy of the keys of login proofs", "error", err)
		}
	}
	keys.EnsureKey()
	for saved := []byte(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-saveRequests:
		}
		encoded := keys.Encode()
		if bytes.Equal(encoded, saved) {
			continue
		}
		err := s.member.WriteHostSecret(proofKeysSecretKind, encoded)
		if err == nil {
			saved = encoded
			continue
		}
		failureLog.Do(func() {
			s.logger.Warn("cannot store the keys of login proofs in --host-record-dir or --marker-dir, so every login after a reboot of all members may need bcrypt", "error", err)
		})
		_ = wait.Sleep(ctx, proofKeysRetryDelay) // The loop checks ctx.
	}
}

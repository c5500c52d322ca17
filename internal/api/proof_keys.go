package api

import (
	"bytes"
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/peer/transport"
)

const (
	proofKeysSecretKind = "login-keys"
	// proofKeysRetryDelay follows a failure to store the keys.
	proofKeysRetryDelay = 10 * time.Second
	// firstProofKeyFetchTimeout bounds the delay of logins if no peer answers.
	firstProofKeyFetchTimeout = 2 * time.Second
)

// firstProofKeyFetch lets logins wait until this process has a peer's keys. A recreated
// container has none of its own, and would run bcrypt for each client that moves to it.
type firstProofKeyFetch struct {
	roundRequests, ended chan struct{}
	// markEnded closes ended, after a successful fetch or the timeout of one login.
	markEnded func()
}

func newFirstProofKeyFetch() firstProofKeyFetch {
	ended := make(chan struct{})
	return firstProofKeyFetch{roundRequests: make(chan struct{}, 1), ended: ended, markEnded: sync.OnceFunc(func() { close(ended) })}
}

// requestEarlyRounds fetches as soon as a peer is heard, because a fast rolling update could end every process with the keys within one fetchInterval.
func (f firstProofKeyFetch) requestEarlyRounds(ctx context.Context) {
	for range firstProofKeyFetchTimeout / peerPollInterval {
		wait.Notify(f.roundRequests)
		select {
		case <-f.ended:
			return
		case <-ctx.Done():
			return
		case <-time.After(peerPollInterval):
		}
	}
}

func (f firstProofKeyFetch) waitForEnd(ctx context.Context) {
	wait.Notify(f.roundRequests)
	select {
	case <-f.ended:
	case <-ctx.Done():
	case <-time.After(firstProofKeyFetchTimeout):
		f.markEnded()
	}
}

// lacksPeerProofKeys reports whether a peer may have the key of a proof, and this member not yet.
func (a *authorizer) lacksPeerProofKeys() bool {
	select {
	case <-a.proofKeyFetch.ended:
		return false
	default:
		return a.tokens.NeedsProofKeys() && a.isAtVersion4() && len(a.member.ListReachablePeers()) > 0
	}
}

// shareProofKeys gives this member the auth.ProofKeys of its peers and of its earlier processes, until ctx ends.
func (s *Server) shareProofKeys(ctx context.Context) {
	keys, firstFetch := s.authorizer.tokens.ProofKeys(), s.authorizer.proofKeyFetch
	callPeer, err := s.member.StartPeerService(ctx, transport.ServiceProofKeys, func([]byte) ([]byte, error) { return keys.Encode(), nil })
	if err != nil {
		return
	}
	saveRequests := make(chan struct{}, 1)
	// A hung disk must delay neither the fetches nor a stop.
	go s.runProofKeysFile(ctx, saveRequests)
	go firstFetch.requestEarlyRounds(ctx)
	beginRound := func() bool {
		isEnabled := s.isAuthEnabled()
		if isEnabled {
			wait.Notify(saveRequests)
		}
		return isEnabled
	}
	s.pollPeers(ctx, s.member.ListReachablePeers, firstFetch.roundRequests, beginRound, func(id uint64) error {
		response, err := callPeer(ctx, id, nil)
		if err != nil {
			return err
		}
		defer wait.Notify(saveRequests)
		defer firstFetch.markEnded()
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

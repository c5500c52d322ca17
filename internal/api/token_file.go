package api

import (
	"time"

	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/storage"
)

// The extensions of simple tokens are saved in the data directory, for a restart after which no peer knows them.
// A lost file costs only a login.

// tokenSaveTimeout bounds the time for which a hung disk delays a stop.
const tokenSaveTimeout = time.Second

// runTokenFile loads the file, and saves it for each of saveRequests. It is the only goroutine that waits for that file.
func (s *Server) runTokenFile(saveRequests <-chan struct{}) {
	if err := s.member.AccessStateFile(storage.TokenUsesName, s.authorizer.loadTokenFile); err != nil {
		s.logger.Warn("cannot load the uses of tokens", "error", err)
	}
	s.authorizer.hasLoadedTokenFile.Store(true)
	for range saveRequests {
		if err := s.member.AccessStateFile(storage.TokenUsesName, s.authorizer.saveTokenFile); err != nil {
			s.logger.Warn("cannot save the uses of tokens", "error", err)
		}
	}
}

// startTokenFile starts runTokenFile. stop waits for the requested saves, for at most tokenSaveTimeout.
func (s *Server) startTokenFile() (_ chan<- struct{}, stop func()) {
	saveRequests, finished := make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(finished)
		s.runTokenFile(saveRequests)
	}()
	return saveRequests, func() {
		close(saveRequests)
		select {
		case <-finished:
		case <-time.After(tokenSaveTimeout):
		}
	}
}

func (a *authorizer) loadTokenFile(path string) error {
	saved, err := readOptionalFile(path, auth.MaxSavedExtensionBytes)
	if saved == nil || err != nil {
		return err
	}
	return a.tokens.LoadExtensions(saved, time.Now())
}

func (a *authorizer) saveTokenFile(path string) error {
	return writeOptionalFile(path, a.tokens.SaveExtensions(time.Now()))
}

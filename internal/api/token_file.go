package api

import (
	"errors"
	"os"
	"time"

	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/storage"
)

// The extensions of simple tokens are saved in the data directory, for a restart after which no peer knows them.
// A lost file costs only a login.

// tokenSaveTimeout bounds the time for which a hung disk delays a stop.
const tokenSaveTimeout = time.Second

// The delay after an append is minTokenAppendDelay plus what limits the appends to maxTokenAppendRate bytes a second.
const minTokenAppendDelay, maxTokenAppendRate = 20 * time.Millisecond, 256 << 10

// tokenFile is the state of the file as runTokenFile has written it.
type tokenFile struct {
	tokens *auth.Tokens
	// saveTime is the time in the file's header, or zero if this process has written none.
	saveTime      time.Time
	appendedBytes int
	// appendTime is the earliest time of the next append.
	appendTime time.Time
}

// runTokenFile loads the file, saves it for each of saveRequests, and appends the uses in between. It is the only goroutine that waits for that file.
func (s *Server) runTokenFile(saveRequests <-chan struct{}) {
	if err := s.member.AccessStateFile(storage.TokenUsesName, s.authorizer.loadTokenFile); err != nil {
		s.logger.Warn("cannot load the uses of tokens", "error", err)
	}
	s.authorizer.hasLoadedTokenFile.Store(true)
	file, hasFailed := tokenFile{tokens: s.authorizer.tokens}, false
	for {
		write, useSignal := file.saveUses, file.tokens.GetUseSignal()
		var delay <-chan time.Time
		if hasFailed {
			useSignal = nil
		} else if remaining := time.Until(file.appendTime); remaining > 0 {
			useSignal, delay = nil, time.After(remaining)
		}
		select {
		case _, isOpen := <-saveRequests:
			if !isOpen {
				return
			}
		case <-useSignal:
			write = file.appendUses
		case <-delay:
			continue
		}
		err := s.member.AccessStateFile(storage.TokenUsesName, write)
		if hasFailed = err != nil; hasFailed {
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
	saved, err := readOptionalFile(path, 2*auth.MaxSavedExtensionBytes)
	if saved == nil || err != nil {
		return err
	}
	return a.tokens.LoadExtensions(saved, time.Now())
}

func (f *tokenFile) saveUses(path string) error {
	f.saveTime, f.appendedBytes = time.Now(), 0
	saved := f.tokens.SaveExtensions(f.saveTime)
	if saved == nil {
		f.saveTime = time.Time{}
	}
	return writeOptionalFile(path, saved)
}

func (f *tokenFile) appendUses(path string) error {
	suffix := f.tokens.TakeUnsavedExtensions(f.saveTime)
	f.appendTime = time.Now().Add(minTokenAppendDelay + time.Duration(len(suffix))*time.Second/maxTokenAppendRate)
	if f.appendedBytes += len(suffix); f.saveTime.IsZero() || f.appendedBytes > auth.MaxSavedExtensionBytes {
		return f.saveUses(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(suffix)
	return errors.Join(err, file.Close())
}

package api

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"

	"steadykv/internal/auth"
	"steadykv/internal/storage"
)

// The extensions of simple tokens are saved beside the restart marker, for a restart after which no peer knows them.

// getTokenPath needs no cluster ID, because an extension is useless without a signature of the current cluster.
func (a *authorizer) getTokenPath() string {
	settings := a.backend.config
	directory, _ := filepath.Abs(settings.DataDirectory) // After an error, members share one file.
	return filepath.Join(settings.MarkerDirectory, fmt.Sprintf("tokens-%016x", xxhash.Sum64String(directory)))
}

func (a *authorizer) loadTokenFile() error {
	saved, err := storage.ReadPrivateFile(a.getTokenPath(), auth.MaxSavedExtensionBytes)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return a.tokens.LoadExtensions(saved, time.Now())
}

func (a *authorizer) saveTokenFile() error {
	if saved := a.tokens.SaveExtensions(time.Now()); saved != nil {
		return storage.WritePrivateFile(a.getTokenPath(), saved)
	}
	if err := os.Remove(a.getTokenPath()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

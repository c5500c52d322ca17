package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestReloadIsRepeatedAfterDescriptorsWereExhausted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "certificate")
	content, loadErr := "old", error(nil)
	getContent, err := watchFiles([]string{path}, slog.New(slog.DiscardHandler), func() (string, error) { return content, loadErr })
	if err == nil {
		err = os.WriteFile(path, nil, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	content, loadErr = "new", syscall.EMFILE
	during := getContent()
	loadErr = nil
	if after := getContent(); during != "old" || after != "new" {
		t.Errorf("content is %q during the error and %q after it, expected old and new", during, after)
	}
}

package release_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

func TestEachExpectedFailureIsAKnownIssue(t *testing.T) {
	readme, err := os.ReadFile(filepath.Join(repositoryRoot, "README.md"))
	harness.RequireNoError(t, err)
	markPattern, markCount := regexp.MustCompile(`knownbug\.(?:Expect|Allow)Failure\(t, (\d+)`), 0
	harness.RequireNoError(t, filepath.WalkDir(repositoryRoot, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range markPattern.FindAllStringSubmatch(string(source), -1) {
			if markCount++; !strings.Contains(string(readme), "(bug "+match[1]+")") {
				t.Errorf("%s marks bug %s, which the README's known issues lack", path, match[1])
			}
		}
		return err
	}))
	if markCount == 0 {
		t.Error("no test is marked")
	}
}

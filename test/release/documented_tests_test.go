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

// A page names a test as `TestName` or `directory.TestName`.
func TestDocumentedTestsExist(t *testing.T) {
	definitionPattern, referencePattern := regexp.MustCompile(`(?m)^func (Test\w+)\(`), regexp.MustCompile("`((?:[a-z]+\\.)?Test[A-Z]\\w+)`")
	isDefined := map[string]bool{}
	harness.RequireNoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range definitionPattern.FindAllStringSubmatch(string(source), -1) {
			isDefined[match[1]], isDefined[filepath.Base(filepath.Dir(path))+"."+match[1]] = true, true
		}
		return err
	}))
	pages := append(listFiles(t, "docs", ".md"), filepath.Join(repositoryRoot, "test/README.md"))
	referenceCount := 0
	for _, path := range pages {
		page, err := os.ReadFile(path)
		harness.RequireNoError(t, err)
		for _, match := range referencePattern.FindAllStringSubmatch(string(page), -1) {
			referenceCount++
			if !isDefined[match[1]] {
				t.Errorf("%s names %s, which does not exist", filepath.Base(path), match[1])
			}
		}
	}
	if referenceCount == 0 {
		t.Error("no page names a test")
	}
}

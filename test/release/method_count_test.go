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

const maxMethodsPerType = 100

func TestNoTypeExceedsMethodLimit(t *testing.T) {
	receiverPattern := regexp.MustCompile(`(?m)^func \((?:\w+ )?\*?(\w+)`)
	methodCounts := map[string]int{}
	harness.RequireNoError(t, filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range receiverPattern.FindAllSubmatch(source, -1) {
			methodCounts[filepath.Dir(path)+"."+string(match[1])]++
		}
		return err
	}))
	if len(methodCounts) == 0 {
		t.Fatal("found no methods below internal/")
	}
	for typeName, count := range methodCounts {
		if count > maxMethodsPerType {
			t.Errorf("%s has %d methods, expected at most %d; split it by the state that it owns", typeName, count, maxMethodsPerType)
		}
	}
}

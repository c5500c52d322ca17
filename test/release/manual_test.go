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

var (
	codeBlockPattern         = regexp.MustCompile("(?s)```.*?```")
	codeSpanPattern          = regexp.MustCompile("`[^`\n]*`")
	headingPattern           = regexp.MustCompile(`(?m)^#+ (.+)$`)
	anchorPunctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// listFiles returns the files below the repository's directory whose names end with one of suffixes. It skips hidden directories.
func listFiles(t *testing.T, directory string, suffixes ...string) []string {
	var paths []string
	root := filepath.Join(repositoryRoot, directory)
	harness.RequireNoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && path != root && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		for _, suffix := range suffixes {
			if !entry.IsDir() && strings.HasSuffix(path, suffix) {
				paths = append(paths, path)
			}
		}
		return nil
	}))
	return paths
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	harness.RequireNoError(t, err)
	return string(content)
}

// checkLink reports an error unless target, a path with an optional #anchor, names a file and one of its headings.
func checkLink(t *testing.T, source, target string) {
	path, anchor, _ := strings.Cut(target, "#")
	_, err := os.Stat(path)
	if err != nil {
		t.Errorf("%s has a broken link: %v", source, err)
		return
	}
	if anchor == "" {
		return
	}
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(readText(t, path), ""), -1) {
		if strings.ReplaceAll(anchorPunctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor {
			return
		}
	}
	t.Errorf("%s links to %s, which has no heading with the anchor %q", source, path, anchor)
}

func TestMarkdownLinksResolve(t *testing.T) {
	linkPattern := regexp.MustCompile(`\]\(([^)\s:]+)\)`)
	linkCount := 0
	for _, path := range listFiles(t, ".", ".md") {
		text := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(readText(t, path), ""), "")
		for _, match := range linkPattern.FindAllStringSubmatch(text, -1) {
			linkCount++
			target := match[1]
			if strings.HasPrefix(target, "#") {
				target = filepath.Base(path) + target
			}
			checkLink(t, path, filepath.Join(filepath.Dir(path), target))
		}
	}
	if linkCount == 0 {
		t.Error("no page has a link")
	}
}

func TestPagesNamedInSourcesExist(t *testing.T) {
	pagePattern := regexp.MustCompile(`\b(docs|journal)/[a-z0-9/.-]+\.md(#[a-z0-9-]+)?`)
	for _, path := range listFiles(t, ".", ".go", ".yaml", ".json", ".service", ".txt", "Dockerfile", ".md") {
		for _, target := range pagePattern.FindAllString(readText(t, path), -1) {
			checkLink(t, path, filepath.Join(repositoryRoot, target))
		}
	}
}

func TestEachAlertLinksToItsNumberedRunbook(t *testing.T) {
	runbooks := readRepositoryFile(t, "docs/runbooks.md")
	alertCount := 0
	for _, path := range listFiles(t, "deploy", ".yaml") {
		for _, rule := range strings.Split(readText(t, path), "- alert: ")[1:] {
			alertCount++
			name, _, _ := strings.Cut(rule, "\n")
			expectedLink := "runbook: docs/runbooks.md#" + strings.ToLower(name) + "\n"
			if !strings.Contains(rule, expectedLink) {
				t.Errorf("alert %s lacks the annotation %q", name, expectedLink)
			}
			_, section, _ := strings.Cut(runbooks, "\n## "+name+"\n")
			section, _, _ = strings.Cut(section, "\n## ")
			if !strings.Contains(section, "\n1. ") {
				t.Errorf("docs/runbooks.md has no numbered steps for %s", name)
			}
		}
	}
	if runbookCount := strings.Count(runbooks, "\n## "); runbookCount != alertCount {
		t.Errorf("docs/runbooks.md has %d runbooks, expected one for each of %d alerts", runbookCount, alertCount)
	}
}

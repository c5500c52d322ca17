package release_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"steadykv/test/harness"
)

const internalPrefix = "steadykv/internal/"

// readLayers returns the row of each package in the table of docs/architecture.md, from the top.
func readLayers(t *testing.T) map[string]int {
	page, err := os.ReadFile("../../docs/architecture.md")
	harness.RequireNoError(t, err)
	_, table, _ := strings.Cut(string(page), "| Layer | Packages |")
	table, _, _ = strings.Cut(table, "\n\n")
	rows := map[string]int{}
	for row, line := range strings.Split(table, "\n") {
		for _, match := range regexp.MustCompile("`([a-z]+)`").FindAllStringSubmatch(line, -1) {
			rows[internalPrefix+match[1]] = row
		}
	}
	return rows
}

func TestServerImportsFollowDocumentedLayers(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./internal/server")
	command.Dir = "../.."
	output, err := command.Output()
	harness.RequireNoError(t, err)
	rows := readLayers(t)
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		importer := paths[0]
		if strings.HasPrefix(importer, "go.etcd.io/etcd/server/") || strings.HasPrefix(importer, "go.etcd.io/raft/") {
			t.Errorf("the server links %s", importer)
		}
		if !strings.HasPrefix(importer, internalPrefix) {
			continue
		}
		if rows[importer] == 0 {
			t.Errorf("docs/architecture.md assigns no layer to %s", importer)
		}
		for _, imported := range paths[1:] {
			if row, isListed := rows[imported]; isListed && row < rows[importer] {
				t.Errorf("%s imports %s, which is in a higher layer", importer, imported)
			}
		}
	}
}

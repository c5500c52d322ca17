package release_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

const internalPrefix = "steadykv.example/steadykv/internal/"

// readLayers returns the row of each layer in the table of docs/internals/architecture.md, from the top.
func readLayers(t *testing.T) map[string]int {
	page, err := os.ReadFile("../../docs/internals/architecture.md")
	harness.RequireNoError(t, err)
	_, table, _ := strings.Cut(string(page), "| Layer | Packages |")
	table, _, _ = strings.Cut(table, "\n\n")
	rows := map[string]int{}
	for row, match := range regexp.MustCompile("(?m)^\\| `([a-z]+)` \\|").FindAllStringSubmatch(table, -1) {
		rows[match[1]] = row
	}
	return rows
}

// getLayer returns the directory of internal/ that contains the package importPath.
func getLayer(importPath string) (layer string, isInternal bool) {
	relativePath, isInternal := strings.CutPrefix(importPath, internalPrefix)
	layer, _, _ = strings.Cut(relativePath, "/")
	return layer, isInternal
}

func TestImportsFollowDocumentedLayers(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./cmd/steadykv")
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
		importerLayer, isInternal := getLayer(importer)
		if !isInternal {
			continue
		}
		importerRow, isListed := rows[importerLayer]
		if !isListed {
			t.Errorf("the server links %s, which is in no layer of docs/internals/architecture.md", importer)
		}
		for _, imported := range paths[1:] {
			importedLayer, isInternal := getLayer(imported)
			if isInternal && rows[importedLayer] < importerRow {
				t.Errorf("%s imports %s, which is in a higher layer", importer, imported)
			}
		}
	}
}

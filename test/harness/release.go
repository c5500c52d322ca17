package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

const (
	// PreviousRelease is the release that this one runs beside.
	PreviousRelease       = "0.2.0"
	previousReleaseCommit = "1ec615f"
)

// buildPreviousReleaseScript publishes the executable by a rename, because test packages run concurrently.
const buildPreviousReleaseScript = `set -euo pipefail
commit=$1 release=$2 output=$3
mkdir -p "$(dirname "$output")"
source_directory=$(mktemp -d "$output.XXXXXX")
trap 'rm -rf "$source_directory"' EXIT
git -C "$(git rev-parse --show-toplevel)" archive "$commit" | tar -x -C "$source_directory"
go build -C "$source_directory" -buildvcs=false -ldflags "-X main.version=$release" ./cmd/steadykv
mv "$source_directory/steadykv" "$output"`

var buildPreviousRelease = sync.OnceValues(func() (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	path := filepath.Join(cacheDirectory, "steadykv-ci", "releases", "steadykv-"+previousReleaseCommit)
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	if output, err := exec.Command("bash", "-c", buildPreviousReleaseScript, "bash", previousReleaseCommit, PreviousRelease, path).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build release %s, which needs commit %s in the git history: %w\n%s", PreviousRelease, previousReleaseCommit, err, output)
	}
	return path, nil
})

// BuildPreviousRelease returns the path of steadykv at PreviousRelease, built from the git history.
func BuildPreviousRelease(t testing.TB) string { return requireBinary(t, buildPreviousRelease) }

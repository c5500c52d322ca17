package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
)

// Release is an earlier release, whose data this one opens.
type Release struct {
	// Name is what the release reports as its version.
	Name       string
	MaxCluster version.Cluster
	build      func() (string, error)
}

var (
	// PreviousRelease is the oldest release that this one runs beside.
	PreviousRelease = newRelease("0.4.0", "ce72930", version.Cluster3)
	// LatestRelease is the release that directly precedes this one.
	LatestRelease = newRelease("0.5.0", "51832636", version.Cluster4)
	// Releases has every earlier release, oldest first.
	Releases = []Release{newRelease("0.2.0", "1ec615f", version.Cluster1), newRelease("0.3.0-dev", "04687cf", version.Cluster2), PreviousRelease, LatestRelease}
)

func newRelease(name, commit string, maxCluster version.Cluster) Release {
	return Release{name, maxCluster, sync.OnceValues(func() (string, error) { return buildRelease(name, commit) })}
}

// buildPreviousReleaseScript publishes the executable by a rename, because test packages run concurrently.
const buildPreviousReleaseScript = `set -euo pipefail
commit=$1 release=$2 output=$3
mkdir -p "$(dirname "$output")"
source_directory=$(mktemp -d "$output.XXXXXX")
trap 'rm -rf "$source_directory"' EXIT
git -C "$(git rev-parse --show-toplevel)" archive "$commit" | tar -x -C "$source_directory"
go build -C "$source_directory" -buildvcs=false -ldflags "-X main.version=$release -X steadykv/internal/version.Release=$release \
	-X steadykv.example/steadykv/internal/base/version.Release=$release" ./cmd/steadykv
mv "$source_directory/steadykv" "$output"`

func buildRelease(name, commit string) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	path := filepath.Join(cacheDirectory, "steadykv-ci", "releases", "steadykv-"+commit)
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	if output, err := exec.Command("bash", "-c", buildPreviousReleaseScript, "bash", commit, name, path).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build release %s, which needs commit %s in the git history: %w\n%s", name, commit, err, output)
	}
	return path, nil
}

// Build returns the path of the release's steadykv, built from the git history.
func (r Release) Build(t testing.TB) string { return requireBinary(t, r.build) }

package harness

import (
	"os"
	"os/exec"
	"testing"
)

// FindProgram returns the path of a program on PATH, or calls SkipOutsideCI.
func FindProgram(t testing.TB, name, installationHint string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		SkipOutsideCI(t, name+" is not on PATH; "+installationHint)
	}
	return path
}

// SkipOutsideCI skips a test whose dependency is missing. With CI=true it fails the test.
func SkipOutsideCI(t testing.TB, reason string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatal(reason)
	}
	t.Skip(reason)
}

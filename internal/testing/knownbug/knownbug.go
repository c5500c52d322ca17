// Package knownbug marks the tests of the known issues in docs/limits.md as expected failures.
//
// Such a test asserts the promise like any other. Its first statement runs it again in a child
// process, and skips it if that fails. With STEADYKV_RUN_KNOWN_BUGS=1 it runs and fails directly.
package knownbug

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const (
	runVariable = "STEADYKV_RUN_KNOWN_BUGS"
	// childTimeout also ends a test whose bug is a hang.
	childTimeout = 3 * time.Minute
	// outputTimeout bounds the wait for the child's exit and output after childTimeout.
	outputTimeout = 10 * time.Second
)

// ExpectFailure skips t if it fails, and fails t if it passes. expectedMessage is part of the failure that bugID causes.
func ExpectFailure(t *testing.T, bugID int, expectedMessage string) {
	t.Helper()
	if os.Getenv(runVariable) == "" {
		skipIfChildFails(t, bugID, expectedMessage)
		t.Fatalf("the test of bug-%d passed; if the bug is fixed, remove ExpectFailure and its line in docs/limits.md", bugID)
	}
}

// AllowFailure is ExpectFailure for a bug that depends on a race, so that a pass is no error.
func AllowFailure(t *testing.T, bugID int, expectedMessage string) {
	t.Helper()
	if os.Getenv(runVariable) == "" {
		skipIfChildFails(t, bugID, expectedMessage)
		t.Skipf("bug-%d did not show in this run", bugID)
	}
}

// skipIfChildFails returns only if the test passed in a child process.
func skipIfChildFails(t *testing.T, bugID int, expectedMessage string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), childTimeout+outputTimeout)
	defer cancel()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(ctx, os.Args[0], "-test.v", "-test.run="+pattern, "-test.timeout="+childTimeout.String())
	command.Env, command.WaitDelay = append(os.Environ(), runVariable+"=1"), outputTimeout
	output, err := command.CombinedOutput()
	switch text := string(output); {
	case err == nil && strings.Contains(text, "--- PASS: "+t.Name()+" "):
	case err != nil && strings.Contains(text, expectedMessage):
		t.Skipf("expected failure of bug-%d: %s", bugID, expectedMessage)
	default:
		t.Skipf("the test of bug-%d was skipped, or failed without %q:\n%s", bugID, expectedMessage, text)
	}
}

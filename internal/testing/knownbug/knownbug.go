// Package knownbug marks the tests of the README's known issues as expected failures.
//
// Such a test asserts the promise like any other. Its first statement runs it again in a child
// process, and skips it if that fails with a symptom of the bug. Any other failure fails the test,
// so that a known bug hides no new one. With STEADYKV_RUN_KNOWN_BUGS=1 it runs and fails directly.
package knownbug

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	runVariable = "STEADYKV_RUN_KNOWN_BUGS"
	// childTimeout includes the builds of the programs that a process test needs.
	childTimeout = 8 * time.Minute
	// outputTimeout bounds the wait for the child's exit and output after childTimeout.
	outputTimeout = 10 * time.Second
)

// crashPattern matches a crash, a data race or a timeout of the child, or of a server whose log it prints.
var crashPattern = regexp.MustCompile(`(?m)^\s*(WARNING: DATA RACE|panic: |fatal error: )`)

// ExpectFailure skips t if it fails with one of expectedMessages, the symptoms of bugID.
// It fails t if it passes, crashes or fails in another way.
func ExpectFailure(t *testing.T, bugID int, expectedMessages ...string) {
	t.Helper()
	if os.Getenv(runVariable) == "" {
		runInChildProcess(t, bugID, expectedMessages)
		t.Fatalf("the test of bug-%d passed; if the bug is fixed, remove ExpectFailure and its line in the README's known issues", bugID)
	}
}

// AllowFailure is ExpectFailure for a bug that depends on a race, so that a pass is no error.
func AllowFailure(t *testing.T, bugID int, expectedMessages ...string) {
	t.Helper()
	if os.Getenv(runVariable) == "" {
		runInChildProcess(t, bugID, expectedMessages)
		t.Skipf("bug-%d did not show in this run", bugID)
	}
}

// runInChildProcess returns only if the test passed in a child process.
func runInChildProcess(t *testing.T, bugID int, expectedMessages []string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), childTimeout+outputTimeout)
	defer cancel()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(ctx, os.Args[0], "-test.v", "-test.run="+pattern, "-test.timeout="+childTimeout.String())
	command.Env, command.WaitDelay = append(os.Environ(), runVariable+"=1"), outputTimeout
	outputBytes, err := command.CombinedOutput()
	output := string(outputBytes)
	hasResult := func(result string) bool { return strings.Contains(output, "--- "+result+": "+t.Name()+" ") }
	messageIndex := slices.IndexFunc(expectedMessages, func(message string) bool { return strings.Contains(output, message) })
	switch {
	case err == nil && hasResult("SKIP"):
		t.Skipf("the test of bug-%d was skipped:\n%s", bugID, output)
	case err == nil && hasResult("PASS"):
	case hasResult("FAIL") && messageIndex >= 0 && !crashPattern.MatchString(output):
		t.Skipf("expected failure of bug-%d, which the README's known issues describe: %s", bugID, expectedMessages[messageIndex])
	default:
		t.Fatalf("the test of bug-%d crashed or failed without any of %q (%v); if that is a new bug, fix it or add it to the README's known issues:\n%s",
			bugID, expectedMessages, err, output)
	}
}

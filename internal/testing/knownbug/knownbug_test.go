package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const outcomeVariable = "KNOWNBUG_TEST_OUTCOME"

func TestExpectFailureInvertsTheResult(t *testing.T) {
	if outcome := os.Getenv(outcomeVariable); outcome != "" {
		ExpectFailure(t, 1, "wrong answer")
		if outcome != "pass" {
			t.Fatal(outcome)
		}
		return
	}
	for outcome, expected := range map[string]string{
		"pass": "the test of bug-1 passed", "wrong answer": "expected failure of bug-1", "failed set-up": "failed without",
	} {
		command := exec.Command(os.Args[0], "-test.v", "-test.run="+t.Name())
		command.Env = append(os.Environ(), outcomeVariable+"="+outcome, runVariable+"=")
		output, err := command.CombinedOutput()
		if (err != nil) != (outcome == "pass") || !strings.Contains(string(output), expected) {
			t.Errorf("outcome=%q gave err=%v and the output %s, expected %q", outcome, err, output, expected)
		}
	}
}

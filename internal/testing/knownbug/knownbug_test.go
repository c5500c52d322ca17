package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const markVariable, outcomeVariable = "KNOWNBUG_TEST_MARK", "KNOWNBUG_TEST_OUTCOME"

func TestOnlyASymptomOfTheBugIsAnExpectedFailure(t *testing.T) {
	marks := map[string]func(*testing.T, int, ...string){"ExpectFailure": ExpectFailure, "AllowFailure": AllowFailure}
	if outcome := os.Getenv(outcomeVariable); outcome != "" {
		marks[os.Getenv(markVariable)](t, 1, "wrong answer", "lost key")
		switch outcome {
		case "pass":
		case "skip":
			t.Skip("no privilege")
		case "panic":
			t.Error("wrong answer")
			panic("unrelated")
		case "exit":
			t.Log("wrong answer")
			os.Exit(3)
		default:
			t.Fatal(outcome)
		}
		return
	}
	for _, c := range []struct {
		mark, outcome, expectedOutput string
		shouldFail                    bool
	}{
		{"ExpectFailure", "pass", "the test of bug-1 passed", true},
		{"ExpectFailure", "wrong answer", "expected failure of bug-1", false},
		{"ExpectFailure", "lost key", "expected failure of bug-1", false},
		{"ExpectFailure", "skip", "no privilege", false},
		{"ExpectFailure", "failed set-up", "failed without", true},
		{"ExpectFailure", "panic", "crashed", true},
		{"ExpectFailure", "exit", "crashed", true},
		{"ExpectFailure", "wrong answer\nWARNING: DATA RACE", "crashed", true},
		{"AllowFailure", "pass", "did not show", false},
		{"AllowFailure", "wrong answer", "expected failure of bug-1", false},
		{"AllowFailure", "skip", "no privilege", false},
		{"AllowFailure", "failed set-up", "failed without", true},
	} {
		command := exec.Command(os.Args[0], "-test.v", "-test.run="+t.Name())
		command.Env = append(os.Environ(), markVariable+"="+c.mark, outcomeVariable+"="+c.outcome, runVariable+"=")
		output, err := command.CombinedOutput()
		if (err != nil) != c.shouldFail || !strings.Contains(string(output), c.expectedOutput) {
			t.Errorf("%+v gave err=%v and the output %s", c, err, output)
		}
	}
}

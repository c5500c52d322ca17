package shell

import (
	"encoding/json"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
)

func listTexts() []string {
	texts := []string{"", "/plain/key", "a b", "$(echo x)", "`echo x`", "config$backup", "a'; echo x; '", `"\`, "line\n", "~", "*", "!!", "münchen", "\xff7", "a=b", "#"}
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		text := make([]byte, random.IntN(8))
		for index := range text {
			text[index] = byte(1 + random.IntN(160))
		}
		texts = append(texts, string(text))
	}
	return texts
}

// parseWords returns the arguments that program passes to a command with words.
func parseWords(program string, words []string) []string {
	output := require.Value(exec.Command(program, "-c", `printf '%s\0' `+strings.Join(words, " ")).Output())
	return strings.Split(strings.TrimSuffix(string(output), "\x00"), "\x00")
}

func TestShellReadsAQuotedWordAsItsText(t *testing.T) {
	texts := listTexts()
	var words, loggedWords []string
	for _, text := range texts {
		var logged strings.Builder
		encoder := json.NewEncoder(&logged)
		encoder.SetEscapeHTML(false)
		require.NoError(t, encoder.Encode(Quote(text)))
		words, loggedWords = append(words, Quote(text)), append(loggedWords, strings.Trim(logged.String(), "\"\n"))
	}
	if parsed := parseWords("bash", words); !slices.Equal(parsed, texts) {
		t.Errorf("bash read %q, expected %q", parsed, texts)
	}
	for _, program := range []string{"bash", "sh"} {
		if parsed := parseWords(program, loggedWords); len(parsed) != len(texts) {
			t.Errorf("%s read %d words from a JSON log, expected %d", program, len(parsed), len(texts))
		}
	}
}

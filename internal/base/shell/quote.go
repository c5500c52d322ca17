// Package shell formats text as an argument of a command that a message suggests to the operator.
package shell

import (
	"fmt"
	"strings"
)

// Quote returns one shell word whose value is text. No argument can contain a NUL byte.
//
// The word has only printable ASCII, no backquote, and no quotation mark but its own two. A JSON log or a terminal
// therefore cannot change where it ends, and a shell without $'...' reads other text, but executes none of it.
func Quote(text string) string {
	switch {
	case text != "" && text[0] != '=' && !strings.ContainsFunc(text, needsQuotes):
		return text
	case !strings.ContainsFunc(text, needsEscape):
		return "'" + text + "'"
	}
	word := []byte("$'")
	for _, character := range []byte(text) {
		if needsEscape(rune(character)) {
			word = fmt.Appendf(word, `\%03o`, character)
		} else {
			word = append(word, character)
		}
	}
	return string(word) + "'"
}

func needsQuotes(character rune) bool {
	isAlphanumeric := 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' || '0' <= character && character <= '9'
	return !isAlphanumeric && !strings.ContainsRune("/._-:,@+=", character)
}

func needsEscape(character rune) bool {
	return character < ' ' || character > '~' || strings.ContainsRune("'\"`\\", character)
}

package config

import (
	"flag"
	"fmt"
	"regexp"
	"strings"
)

// maxMisspellingDistance is the edit distance up to which an unknown key is taken for a known one.
const maxMisspellingDistance = 2

// securityWords matches the lower-case keys that may be meant to restrict access.
var securityWords = regexp.MustCompile(`tls|ssl|cert|auth|cipher|trusted|allowed|security`)

// acceptUnknownKey ignores a key of the file, as etcd does, because operators generate keys of other
// releases and forks. It rejects one that would silently lose a setting: a misspelled key, one about security, or one above a known key.
func (p *parser) acceptUnknownKey(key string, value fileValue) error {
	if strings.Contains(strings.ToLower(key), "-transport-security.") {
		return fmt.Errorf("unknown key %q", key)
	}
	var knownKeys []string
	p.flags.VisitAll(func(f *flag.Flag) {
		if _, isInert := f.Value.(*inertValue); !isInert {
			knownKeys = append(knownKeys, f.Name)
		}
	})
	knownKeys = append(knownKeys, "client-transport-security", "peer-transport-security")
	spelling := strings.NewReplacer("_", "-", " ", "-").Replace(strings.TrimPrefix(strings.TrimLeft(strings.ToLower(key), "-"), "etcd_"))
	for _, known := range knownKeys {
		if value.containsKey(known) {
			return fmt.Errorf("unknown key %q has the setting %q below it", key, known)
		}
		if known != key && computeEditDistance(spelling, known) <= maxMisspellingDistance {
			return fmt.Errorf("unknown key %q; correct it to %q, or remove it", key, known)
		}
	}
	// The section discovery-config has credentials, which have no effect.
	if lowerKey := strings.ToLower(key); securityWords.MatchString(lowerKey) && !strings.HasPrefix(lowerKey, "discovery-config.") {
		return fmt.Errorf("unknown key %q seems to be a security setting; correct its name or indentation, or remove it", key)
	}
	p.addNotice(key, "unknown key of --config-file")
	return nil
}

// containsKey searches the mappings below v at any depth.
func (v fileValue) containsKey(key string) bool {
	for innerKey, inner := range v.section {
		if strings.EqualFold(innerKey, key) || inner.containsKey(key) {
			return true
		}
	}
	return false
}

func computeEditDistance(a, b string) int {
	distances := make([]int, len(b)+1)
	for j := range distances {
		distances[j] = j
	}
	for i := range len(a) {
		diagonal := distances[0]
		distances[0] = i + 1
		for j := range len(b) {
			substitution := diagonal
			if a[i] != b[j] {
				substitution++
			}
			diagonal, distances[j+1] = distances[j+1], min(substitution, distances[j]+1, distances[j+1]+1)
		}
	}
	return distances[len(b)]
}

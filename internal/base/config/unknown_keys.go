package config

import (
	"flag"
	"fmt"
	"strings"
)

// maxMisspellingDistance is the edit distance up to which an unknown key is taken for a known one.
const maxMisspellingDistance = 2

// acceptUnknownKey ignores a key of the file, as etcd does, because operators generate keys of other
// releases and forks. It refuses one that would silently lose a setting: a misspelled key, one in a TLS section, or one above a known key.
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
		if _, isNested := value.section[known]; isNested {
			return fmt.Errorf("unknown key %q has the setting %q below it", key, known)
		}
		if known != key && computeEditDistance(spelling, known) <= maxMisspellingDistance {
			return fmt.Errorf("unknown key %q; correct it to %q, or remove it", key, known)
		}
	}
	p.addNotice(key, "unknown key of --config-file")
	return nil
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

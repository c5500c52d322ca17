package release_test

import (
	"strings"
	"testing"

	"steadykv/internal/knownbug"
)

func TestDocumentsAgreeOnADegradedMember(t *testing.T) {
	knownbug.AllowFailure(t, 507, "contradicts")
	if strings.Contains(readRepositoryFile(t, "docs/monitoring.md"), "clients are unaffected") && strings.Contains(readRepositoryFile(t, "README.md"), "can lose leases") {
		t.Error("docs/monitoring.md contradicts README.md on the effect of one degraded member")
	}
}

package faults

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

func TestExecutableCannotBePagedOut(t *testing.T) {
	t.Parallel()
	member := harness.StartCluster(t, harness.Options{}).Members[0]
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", member.PID()))
	harness.RequireNoError(t, err)
	pattern := regexp.MustCompile(`(?s)/steadykv\nSize: +(\d+).*?\nRss: +(\d+).*?\nAnonymous: +(\d+).*?\nVmFlags:(?:[^\n]* (lo) )?`)
	matches := pattern.FindAllStringSubmatch(string(mappings), -1)
	if len(matches) == 0 {
		t.Fatalf("no mapping of the executable in:\n%s", mappings)
	}
	for _, match := range matches {
		size, residentSize, anonymousSize, isLocked := match[1], match[2], match[3], match[4] != ""
		if residentSize != size || !isLocked && anonymousSize != size {
			t.Errorf("a mapping of %s kB has %s kB resident and %s kB anonymous, and isLocked=%t", size, residentSize, anonymousSize, isLocked)
		}
	}
}

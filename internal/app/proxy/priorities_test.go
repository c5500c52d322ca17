package proxy

import (
	"fmt"
	"testing"

	"steadykv.example/steadykv/internal/kv/requestid"
)

func TestPriorityAppliesToItsTokenAndPrefixUntilItEnds(t *testing.T) {
	var learned priorities
	critical, _ := requestid.CutPriority(requestid.AppendPriority(nil, requestid.Priority{IsCritical: true, PrefixLength: len("/leases/")}))
	learned.recordPriority("token", []byte("/leases/a"), critical)
	if !learned.isCritical("token", []byte("/leases/b")) || learned.isCritical("token", []byte("/events/b")) || learned.isCritical("other", []byte("/leases/a")) {
		t.Errorf("prefixes=%v, expected only /leases/ for one token", learned.prefixes)
	}
	learned.recordPriority("token", []byte("/leases/b"), requestid.Priority{})
	if learned.isCritical("token", []byte("/leases/a")) {
		t.Error("the prefix is critical after an ordinary write")
	}
	for index := range 2 * maxCriticalTokens {
		learned.recordPriority(fmt.Sprint(index), []byte("/leases/a"), critical)
		learned.recordPriority("token", fmt.Appendf(nil, "%08d", index), critical)
	}
	for _, prefixes := range learned.prefixes {
		if len(learned.prefixes) > maxCriticalTokens || len(prefixes) > maxCriticalPrefixes {
			t.Fatalf("%d tokens, one with %d prefixes, exceed the bounds", len(learned.prefixes), len(prefixes))
		}
	}
}

package testbed

import (
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/peer/transport"
)

// Bug 2590: the drop rule named an address that no member has.
func TestFaultThatBlocksAnUnknownMemberIsRejected(t *testing.T) {
	for _, link := range []transport.LinkFault{{BlockedIn: []uint64{7}}, {BlockedOut: []uint64{1, 7}}} {
		err := new(network).setFault(0, Fault{Link: link}, []uint64{1, 2})
		if err == nil || !strings.Contains(err.Error(), "cannot block member 7") {
			t.Errorf("err=%v with %+v, expected a rejection of member 7", err, link)
		}
	}
}

package formation

import (
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
)

func TestInitialMembersAgreeOnCopyLimit(t *testing.T) {
	zero := raft.NewCopyLimit(0)
	for name, test := range map[string]struct {
		limits        [2]raft.CopyLimit
		maxVersion    version.Cluster
		expectedError string
	}{
		"default":              {maxVersion: version.Cluster4},
		"default at version 3": {maxVersion: version.Cluster3},
		"equal":                {limits: [2]raft.CopyLimit{zero, zero}, maxVersion: version.Cluster4},
		"different":            {[2]raft.CopyLimit{raft.AnyCopies, zero}, version.Cluster4, "the same value"},
		"version 3":            {[2]raft.CopyLimit{zero, zero}, version.Cluster3, "needs cluster version 4"},
	} {
		var members [2]Identity
		for i := range members {
			members[i] = createIdentity(t, listPeers(2), i, uint64(i+1), 0)
			members[i].MaxVersion, members[i].InitialCopyLimit, members[i].StopsIfReplaced = test.maxVersion, test.limits[i], true
			members[i].FirstConfiguration = members[i].Position.Configuration
		}
		var err error
		for step := 0; step < 3 && err == nil; step++ {
			response, _ := DecodeDescription(AppendDescription(nil, members[1-step%2]))
			members[step%2], err = Advance(members[step%2], []Identity{response}, false)
		}
		if test.expectedError != "" {
			if err == nil || !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("%s: error=%v, expected %q", name, err, test.expectedError)
			}
			continue
		}
		for _, member := range members {
			if actual := member.Position.Configuration.CopyLimit; err != nil || !member.IsFormed || actual != test.limits[0] {
				t.Errorf("%s: error=%v, isFormed=%t, limit=%v, expected %v", name, err, member.IsFormed, actual, test.limits[0])
			}
		}
	}
}

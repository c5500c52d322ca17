package formation

import (
	"errors"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
)

func TestMemberNeitherFormsNorJoinsBelowMinVersion(t *testing.T) {
	for name, test := range map[string]struct {
		maxVersion, clusterVersion       version.Cluster
		isFormed, canMigrate, isRejected bool
	}{
		"founder of 0.3.0":              {isRejected: true},
		"held founder of 0.4.0":         {maxVersion: version.Cluster2, isRejected: true},
		"founder of 0.4.0":              {maxVersion: version.Cluster3},
		"cluster of 0.3.0":              {clusterVersion: version.Cluster2, isFormed: true, isRejected: true},
		"cluster of 0.4.0 at version 2": {maxVersion: version.Cluster3, clusterVersion: version.Cluster2, isFormed: true, isRejected: true},
		"cluster of 0.4.0 at version 3": {maxVersion: version.Cluster3, clusterVersion: version.Cluster3, isFormed: true},
		"migrating cluster":             {maxVersion: version.Cluster3, clusterVersion: version.Cluster2, isFormed: true, canMigrate: true},
	} {
		own, response := createIdentity(t, listPeers(2), 0, 1, 0), createIdentity(t, listPeers(2), 1, 2, 0)
		response.MaxVersion, response.Position.Configuration.Version = test.maxVersion, test.clusterVersion
		response.IsFormed, response.StopsIfReplaced = test.isFormed, test.canMigrate
		_, err := Advance(own, []Identity{response}, false)
		if test.isRejected && !errors.Is(err, ErrBelowMinVersion) || !test.isRejected && err != nil {
			t.Errorf("%s: error=%v, expected isRefused=%t", name, err, test.isRejected)
		}
	}
}

package formation

import (
	"errors"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
)

func TestMemberNeitherFormsNorJoinsBelowMinVersion(t *testing.T) {
	for name, test := range map[string]struct {
		maxVersion, clusterVersion      version.Cluster
		isFormed, canMigrate, isRefused bool
	}{
		"founder of 0.3.0":              {isRefused: true},
		"held founder of 0.4.0":         {maxVersion: version.Cluster2, isRefused: true},
		"founder of 0.4.0":              {maxVersion: version.Cluster3},
		"cluster of 0.3.0":              {clusterVersion: version.Cluster2, isFormed: true, isRefused: true},
		"cluster of 0.4.0 at version 2": {maxVersion: version.Cluster3, clusterVersion: version.Cluster2, isFormed: true, isRefused: true},
		"cluster of 0.4.0 at version 3": {maxVersion: version.Cluster3, clusterVersion: version.Cluster3, isFormed: true},
		"migrating cluster":             {maxVersion: version.Cluster3, clusterVersion: version.Cluster2, isFormed: true, canMigrate: true},
	} {
		own, answer := createIdentity(t, listPeers(2), 0, 1, 0), createIdentity(t, listPeers(2), 1, 2, 0)
		answer.MaxVersion, answer.Position.Configuration.Version = test.maxVersion, test.clusterVersion
		answer.IsFormed, answer.StopsIfReplaced = test.isFormed, test.canMigrate
		_, err := Advance(own, []Identity{answer}, false)
		if test.isRefused && !errors.Is(err, ErrBelowMinVersion) || !test.isRefused && err != nil {
			t.Errorf("%s: error=%v, expected isRefused=%t", name, err, test.isRefused)
		}
	}
}

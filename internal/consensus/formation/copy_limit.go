package formation

import (
	"fmt"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// checkCopyLimit requires that all initial members ask for one limit, and that a cluster of clusterVersion can have it.
func checkCopyLimit(own Identity, responses []Identity, clusterVersion version.Cluster) error {
	for _, response := range responses {
		// Release 0.4.0 has no such flag.
		if response.StopsIfReplaced && response.InitialCopyLimit != own.InitialCopyLimit {
			return fmt.Errorf("member %q has --initial-disk-copies=%v, and this member has %v; give every initial member the same value",
				response.Name, response.InitialCopyLimit, own.InitialCopyLimit)
		}
	}
	if clusterVersion < version.Cluster4 && own.InitialCopyLimit != raft.AnyCopies {
		return fmt.Errorf("--initial-disk-copies=%v needs cluster version %d, but the release or the --max-cluster-version of an initial member allows only %d",
			own.InitialCopyLimit, version.Cluster4, clusterVersion)
	}
	return nil
}

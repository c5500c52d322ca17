package formation

import (
	"fmt"

	"steadykv.example/steadykv/internal/base/version"
)

// ErrBelowMinVersion is wrapped by the errors of CheckVersion.
var ErrBelowMinVersion = fmt.Errorf("release %s cannot run beside members below cluster version %d", version.Release, version.MinCluster)

// CheckVersion fails if the member that answered with i would run below version.MinCluster.
func (i Identity) CheckVersion() error {
	current := i.Position.Configuration.GetVersion()
	switch {
	case i.MaxVersion == 0:
		return fmt.Errorf("member %q runs a release before 0.4.0, and %w", i.Name, ErrBelowMinVersion)
	case i.MaxVersion < version.MinCluster:
		return fmt.Errorf("member %q runs release 0.4.0 with --max-cluster-version=%d, and %w", i.Name, i.MaxVersion, ErrBelowMinVersion)
	// Only StopsIfReplaced tells release 0.4.0 from a later one that is held at its version.
	case i.IsFormed && !i.StopsIfReplaced && current < version.MinCluster:
		return fmt.Errorf("member %q runs release 0.4.0 at cluster version %d, and %w", i.Name, current, ErrBelowMinVersion)
	default:
		return nil
	}
}

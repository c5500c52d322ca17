package testbed

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/base/localcluster"
)

// StartReplicas starts count further replicas at once, waits until they are ready, and returns their endpoints.
// They have the members' settings, and take Config.ReplicaCPUs and the zones in rotation.
func (t *Testbed) StartReplicas(ctx context.Context, count int) (endpoints []string, err error) {
	if count > 0 && t.config.UseNamespaces {
		return nil, errors.New("replicas need --network loopback")
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	var configurationErr error
	err = t.Cluster.StartReplicas(ctx, count, func(replica *localcluster.Member) {
		if zoneCount := len(t.config.Zones.Sizes); zoneCount > 0 {
			replica.Environment = append(replica.Environment, formatZoneVariable(replica.Index%zoneCount))
		}
		configurationErr = errors.Join(configurationErr, t.configureProcess(replica, t.config.ReplicaCPUs))
		endpoints = append(endpoints, replica.ClientURL)
	})
	if err := errors.Join(configurationErr, err); err != nil {
		return nil, fmt.Errorf("start %d replicas: %w", count, err)
	}
	return endpoints, nil
}

// ListEveryThirdReplica returns a third of the replicas, rounded up. With three zones, those are the replicas of the first.
func (t *Testbed) ListEveryThirdReplica() []*localcluster.Member {
	return slices.DeleteFunc(slices.Clone(t.Cluster.Replicas), func(replica *localcluster.Member) bool { return replica.Index%3 != 0 })
}

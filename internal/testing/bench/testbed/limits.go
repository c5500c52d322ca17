package testbed

import (
	"context"
	"errors"
	"fmt"

	"steadykv.example/steadykv/internal/base/localcluster"
)

// LimitMember makes member start with descriptorCount descriptors, in a new cgroup with
// memoryBytes. The caller calls removeCgroup after the member's exit. An error wraps errors.ErrUnsupported.
func LimitMember(member *localcluster.Member, memoryBytes int64, descriptorCount int) (removeCgroup func() error, err error) {
	limit := fmt.Sprint(memoryBytes)
	group, err := createCgroup(cgroupLimit{"memory", map[string]string{"memory.limit_in_bytes": limit}, map[string]string{"memory.max": limit}})
	if err != nil {
		return nil, err
	}
	script := fmt.Sprintf(`echo $$ > "$0/cgroup.procs" && ulimit -n %d && exec "$@"`, descriptorCount)
	member.CommandPrefix = append([]string{"sh", "-c", script, group.directory}, member.CommandPrefix...)
	return group.remove, nil
}

// RunLimited calls run with a new cluster whose members have the limits of LimitMember.
func RunLimited(ctx context.Context, config Config, memoryBytes int64, descriptorCount int, run func(*localcluster.Cluster) error) (err error) {
	var removals []func() error
	defer func() {
		for _, removeCgroup := range removals {
			err = errors.Join(err, removeCgroup())
		}
	}()
	config.configureMember = func(member *localcluster.Member) error {
		removeCgroup, err := LimitMember(member, memoryBytes, descriptorCount)
		if err == nil {
			removals = append(removals, removeCgroup)
		}
		return err
	}
	t, err := Start(ctx, config)
	if err != nil {
		return err
	}
	return errors.Join(run(t.Cluster), t.Close())
}

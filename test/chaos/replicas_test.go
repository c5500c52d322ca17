package chaos

import (
	"slices"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/test/harness"
)

// joinFailureText is logged by a replica with an empty disk that finds no leader, and then exits.
const joinFailureText = "join the cluster at"

func (r *run) startReplicas(zones []string) {
	harness.RequireNoError(r.t, r.cluster.StartReplicas(harness.NewContext(r.t), len(zones), func(replica *harness.Member) {
		replica.Arguments = append(replica.Arguments, "--zone="+zones[len(r.replicas)])
		r.replicas = append(r.replicas, &target{Member: replica})
	}))
	for _, replica := range r.replicas {
		replica.id = r.cluster.GetMemberID(replica.Member)
	}
}

// listServers returns the voters and the replicas.
func (r *run) listServers() []*harness.Member {
	return slices.Concat(r.listMembers(), r.cluster.Replicas)
}

// runReplicaStep may corrupt the disks of all replicas, because no promise depends on them.
func (r *run) runReplicaStep() {
	r.detectReplicaExits()
	replica := choose(r, r.replicas...)
	if !replica.isHealthy() {
		r.healReplica(replica)
		return
	}
	sourceID := r.cluster.ReadStatus(replica.Member).Source
	servers := slices.Concat(r.targets, r.replicas)
	sourceIndex := slices.IndexFunc(servers, func(server *target) bool { return sourceID != 0 && server.id == sourceID })
	switch {
	case sourceIndex < 0 || r.random.IntN(2) == 0:
		r.injectReplicaFault(replica)
	case sourceIndex < len(r.targets):
		r.recordStep("fault of a source that votes", replica.Name)
		r.injectFault(servers[sourceIndex])
	default:
		r.recordStep("fault of a source that is a replica", replica.Name)
		r.injectReplicaFault(servers[sourceIndex])
	}
}

func (r *run) injectReplicaFault(replica *target) {
	switch choice := r.random.IntN(100); {
	case choice < 15:
		r.recordStep("kill replica", replica.Name)
		r.stop(replica)
		r.cluster.CopyData(replica.Member)
		replica.hasCopy = true
	case choice < 20:
		r.recordStep("terminate replica", replica.Name)
		_ = replica.Terminate(controlTimeout) // stop kills a replica that takes longer.
		r.stop(replica)
	case choice < 25:
		r.recordStep("reboot replica", replica.Name)
		r.reboot(replica)
	case choice < 40:
		r.recordStep("pause replica", replica.Name)
		replica.isPaused = replica.isPaused || replica.Pause() == nil
	case choice < 70:
		r.injectLinkFault(replica)
	case choice < 76:
		r.injectDiskFault(replica)
	case choice < 80:
		r.recordStep("failed sync of a replica", replica.Name)
		r.setFault(replica, harness.Fault{Disk: vfs.DiskFault{SyncError: true}})
	case choice < 90 && replica.hasCopy:
		r.recordStep("roll back replica", replica.Name)
		r.stop(replica)
		r.cluster.RollBackData(replica.Member)
		r.healReplica(replica)
	default:
		r.recordStep("wipe replica", replica.Name)
		r.stop(replica)
		harness.RequireNoError(r.t, replica.Erase())
		r.healReplica(replica)
	}
}

func (r *run) healReplica(replica *target) {
	if replica.isStopped {
		replica.JoinEndpoints = harness.ListEndpoints(r.listMembers())
		replica.joinFailureCount = r.cluster.CountInLog(replica.Member, joinFailureText)
	}
	r.heal(replica)
}

// detectReplicaExits fails the test if a replica has exited, unless it could not join.
func (r *run) detectReplicaExits() {
	for _, replica := range r.replicas {
		if replica.isStopped || replica.IsRunning() {
			continue
		}
		if r.cluster.CountInLog(replica.Member, joinFailureText) == replica.joinFailureCount {
			r.t.Fatalf("%s exited: %v\n%s", replica.Name, replica.Wait(), replica.ReadLogTail(2000))
		}
		r.recordStep("failed join", replica.Name)
		r.stop(replica)
	}
}

// recoverReplicas ends their faults, and waits until each serves under its first ID.
func (r *run) recoverReplicas() {
	harness.WaitUntil(r.t, "the replicas have recovered", func() bool {
		r.detectReplicaExits()
		for _, replica := range r.replicas {
			r.healReplica(replica)
		}
		return !slices.ContainsFunc(r.replicas, func(replica *target) bool {
			status := r.cluster.ReadStatus(replica.Member)
			isServing := status.Mode == "serve" || status.ModeReason == routing.CauseDrained
			return !replica.isHealthy() || status.ID != replica.id || status.Source == 0 || !isServing
		})
	})
	r.waitForDrainsToEnd(r.replicas)
}

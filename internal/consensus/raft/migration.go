package raft

import (
	"cmp"
	"slices"

	"steadykv.example/steadykv/internal/base/version"
)

// A cluster below version.MinCluster migrates in its first election under this release. The invariants are:
//
//   - No member that is limited to a lower version takes part, because observeSender drops its messages.
//   - A leader's first entry raises the version, so every later entry is created and applied under the new one.
//   - That entry is an ordinary one. If it is lost, the next leader appends another.
//   - It has the same voters as its predecessor, so it may follow an uncommitted change of them.

// distrustUnnamedDisk treats a start at cluster version 1 like one after a power loss. That version names no generations, so the marker
// may verify a disk that another has replaced. With one or two voters, each of them takes part in every election anyway.
func (c *Core) distrustUnnamedDisk() {
	if c.members.getLatest().GetVersion() == version.Cluster1 && c.members.voterCount > 2 && !c.config.IsInitialMember {
		c.trust.status = max(c.trust.status, DiskUnverified)
	}
}

// migrateConfiguration returns the configuration of a new leader's first entry: promotion, which may be nil,
// or, below version.MinCluster, one with the highest version that the leader and its voters allow.
func (r *reconfigurer) migrateConfiguration(promotion *Configuration) *Configuration {
	current := r.members.getLatest()
	if current.GetVersion() >= version.MinCluster {
		return promotion
	}
	next := cmp.Or(promotion, current.clone())
	next.Version = r.config.MaxVersion
	for _, peer := range r.peers {
		if allowed := r.versions.senders.find(peer.id).maxVersion; allowed != 0 {
			next.Version = min(next.Version, allowed)
		}
	}
	// A member that missed a recovery may have committed entries that the recovery gave up. Earlier versions record at most the last one.
	recoveries := slices.Clone(r.log.listRecoveries(r.log.getLastIndex()))
	next.EarlierRecoveries = slices.DeleteFunc(recoveries, func(entry RecoveryEntry) bool { return entry == next.RecoveryEntry })
	r.config.Logger.Info("migrating the cluster", "from_version", current.GetVersion(), "to_version", next.Version)
	return next
}

package replica

import (
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
)

// publishIdentity puts this member's name, client URLs and zone in the configuration, with one change at a time.
func (r *Replica) publishIdentity() {
	configuration := r.status.Configuration
	if configuration.FindMember(r.id) == nil || r.serving.mode == routing.ModeUnavailable {
		return
	}
	change := raft.Change{Type: raft.ChangePublish, Member: raft.Member{ID: r.id, Name: r.config.Name, ClientURLs: r.config.ClientURLs}}
	if change.IsReflectedIn(configuration) && configuration.GetVersion() >= version.Cluster4 {
		change = raft.Change{Type: raft.ChangeZone, Member: raft.Member{ID: r.id, Placement: raft.Placement{Zone: r.config.Zone}}}
	}
	if !change.IsReflectedIn(configuration) && !r.isPublishing.Swap(true) {
		r.ChangeMembership(change, func(Response, error) { r.isPublishing.Store(false) })
	}
}

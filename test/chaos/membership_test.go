package chaos

import (
	"context"
	"os"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// replacement adds a learner, promotes it and removes a voter, while the faults continue.
type replacement struct {
	joining, leaving   *target
	isRemovalRequested bool
}

func (p *replacement) isJoining(current *target) bool { return p != nil && p.joining == current }

// isUnannounced reports whether current must not start yet.
func (p *replacement) isUnannounced(current *target) bool {
	return p.isJoining(current) && current.id == 0
}

func (p *replacement) mayHaveRemoved(current *target) bool {
	return p != nil && p.leaving == current && p.isRemovalRequested
}

func (r *run) formatInitialCluster() string {
	return localcluster.FormatInitialCluster(r.listMembers())
}

func (r *run) beginReplacement() {
	member, err := r.cluster.NewMember()
	harness.RequireNoError(r.t, err)
	r.replacement = &replacement{joining: &target{Member: member, isStopped: true}, leaving: choose(r, r.targets...)}
	r.targets = append(r.targets, r.replacement.joining)
	r.recordStep("replacement", r.replacement.leaving.Name, member.Name)
}

// advanceReplacement tries the next change. It reads the membership first,
// because the outcome of the previous attempt can be unknown.
func (r *run) advanceReplacement() {
	p := r.replacement
	r.callMembers(r.listMembers(), func(ctx context.Context, client *clientv3.Client) {
		list, err := client.MemberList(ctx)
		if err != nil {
			return
		}
		findMember := func(current *target) *pb.Member {
			index := slices.IndexFunc(list.Members, func(member *pb.Member) bool { return slices.Contains(member.PeerURLs, current.PeerURL) })
			if index < 0 {
				return nil
			}
			return list.Members[index]
		}
		switch joining := findMember(p.joining); {
		case joining == nil:
			_, err = client.MemberAddAsLearner(ctx, []string{p.joining.PeerURL})
			r.recordStep("member add", err)
		case joining.IsLearner:
			p.joining.id = joining.ID
			r.heal(p.joining)
			_, err = client.MemberPromote(ctx, joining.ID)
			r.recordStep("member promote", err)
		case findMember(p.leaving) != nil:
			p.isRemovalRequested = true
			_, err = client.MemberRemove(ctx, p.leaving.id)
			r.recordStep("member remove", err)
		default:
			r.finishReplacement()
		}
	})
}

func (r *run) finishReplacement() {
	p := r.replacement
	r.recordStep("replaced", p.leaving.Name)
	r.stop(p.leaving)
	for _, path := range []string{p.leaving.DataDirectory, p.leaving.DataDirectory + ".copy"} {
		harness.RequireNoError(r.t, os.RemoveAll(path))
	}
	r.targets = slices.DeleteFunc(r.targets, func(current *target) bool { return current == p.leaving })
	if index := slices.Index(r.corruptible, p.leaving); index >= 0 {
		r.corruptible[index] = p.joining
	}
	r.replacement = nil
}

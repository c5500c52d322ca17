package raft

import (
	"slices"
)

const maxReplacedNodes = 3

// injectReplacement replaces the machine of node by an empty one. The old one may keep running.
func (r *faultRun) injectReplacement(node *testNode) {
	if len(r.replacedNodes) == maxReplacedNodes || !r.toleratesReplacedMachines() || r.oldNodes[node] ||
		r.isRecoverable && (r.change != nil || !r.isIntact()) {
		return
	}
	replacement := r.replaceMachine(node)
	replacement.initialConfiguration = r.getCommittedConfiguration()
	r.start(replacement)
}

// injectReplacedMachineFault stops or starts a replaced machine, or lets sender or all members reach it.
func (r *faultRun) injectReplacedMachineFault(sender *testNode) {
	if len(r.replacedNodes) == 0 {
		return
	}
	switch replaced := r.replacedNodes[r.random.IntN(len(r.replacedNodes))]; r.random.IntN(8) {
	case 0:
		r.crashDuringWrite(replaced)
	case 1:
		r.cutPower(replaced)
	case 2:
		r.destroyReplacedMachines()
	case 3, 4:
		if !r.oldNodes[r.getNode(replaced.id)] {
			r.assignAddress(replaced)
		}
	default:
		r.repair(replaced)
		sender.addresses = map[uint64]*testNode{replaced.id: replaced}
	}
}

// toleratesReplacedMachines reports whether no
// running machine knows a configuration of fewer than three voters.
func (r *faultRun) toleratesReplacedMachines() bool {
	isSmall := func(record indexedConfiguration) bool { return record.configuration.CountVoters() < 3 }
	committed := r.getCommittedConfiguration()
	return committed.CountVoters() >= 3 && !slices.ContainsFunc(r.listMachines(), func(node *testNode) bool {
		return node.core != nil && slices.ContainsFunc(node.core.members.configurations, isSmall)
	})
}

func (r *faultRun) destroyUntoleratedMachines() {
	if len(r.replacedNodes) > 0 && !r.toleratesReplacedMachines() {
		r.destroyReplacedMachines()
	}
}

func (r *faultRun) destroyReplacedMachines() {
	r.crash(r.replacedNodes...)
	r.replacedNodes = nil
	for _, node := range r.nodes {
		node.addresses = nil
	}
}

// mayBeMismatched reports whether the latest configuration of any member names another disk than that of node.
func (r *faultRun) mayBeMismatched(node *testNode) bool {
	return slices.ContainsFunc(r.nodes, func(other *testNode) bool {
		return other.core != nil && node.core.trust.getReport().isMismatched(other.core.members.getLatest().getGeneration(node.id))
	})
}

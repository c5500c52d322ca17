package raft

import (
	"slices"
	"time"
)

// drawCopyLimit requests a change of the limit. Each disk keeps its value until it gets the entry.
func (r *faultRun) drawCopyLimit(*testNode) {
	change := Change{Type: ChangeCopyLimit, CopyLimit: []CopyLimit{AnyCopies, AnyCopies, NewCopyLimit(0), NewCopyLimit(1), NewCopyLimit(2)}[r.random.IntN(5)]}
	if r.change == nil && len(r.oldNodes) == 0 && change.Validate(r.getCommittedConfiguration()) == nil {
		r.change = &change
	}
}

// listConfigurations returns the configurations with which disk would start.
func (r *faultRun) listConfigurations(disk testDisk) []*Configuration {
	appliedIndex := max(disk.baseIndex, min(disk.commitHint, disk.getLastIndex()))
	configurations := []*Configuration{r.nodes[0].initialConfiguration}
	if applied := r.getPosition(appliedIndex).Configuration; applied != nil {
		configurations[0] = applied
	}
	for _, entry := range disk.entries[appliedIndex-disk.baseIndex:] {
		if entry.Type == EntryConfiguration {
			configuration, _ := DecodeConfiguration(entry.Data)
			configurations = append(configurations, configuration)
		}
	}
	return configurations
}

// canRestoreCopy reports whether the rules tolerate the backup of node beside the other old disks. In each configuration
// that can be in effect, they must be within its limit, and a minority unless there is only one.
func (r *faultRun) canRestoreCopy(node *testNode) bool {
	backup := r.backups[node.id]
	// A disk from a time with one voter would elect itself, which no protocol can prevent.
	if backup.sequence == 0 || r.wasEverSingleVoter(node) {
		return false
	}
	copyCount := len(r.oldNodes)
	if !r.oldNodes[node] {
		copyCount++
	}
	committed := r.getCommittedConfiguration()
	configurations := append(r.listConfigurations(backup), committed)
	if r.change != nil && r.change.Validate(committed) == nil {
		configurations = append(configurations, r.change.applyTo(committed))
	}
	for _, other := range r.listMachines() {
		if other.disk.getLastIndex() > 0 {
			configurations = append(configurations, r.listConfigurations(other.disk)...)
		}
	}
	return !slices.ContainsFunc(configurations, func(configuration *Configuration) bool {
		return copyCount > min(configuration.GetCopyLimit().GetCount(), max(1, (configuration.CountVoters()-1)/2))
	})
}

func (r *faultRun) restoreCopy(node *testNode) {
	node.disk, r.oldNodes[node] = r.backups[node.id].clone(), true
	if node.marker != 0 {
		node.marker = node.disk.sequence + 1000
	}
}

// injectSeveralCopies lets a bare majority commit, and then replaces as many of its disks by copies as the rules tolerate.
// Another member of that majority stays down until it is repaired.
func (r *faultRun) injectSeveralCopies(*testNode) {
	if r.isRecoverable || r.random.IntN(3) > 0 {
		return
	}
	r.repairAll()
	r.runWorkload(time.Second)
	var voters []*testNode
	for _, index := range r.random.Perm(len(r.nodes)) {
		if node := r.nodes[index]; r.getCommittedConfiguration().IsVoter(node.id) {
			voters, r.backups[node.id] = append(voters, node), node.disk.clone()
		}
	}
	majority := voters[:len(voters)/2+1]
	r.crash(voters[len(majority):]...)
	r.runWorkload(500 * time.Millisecond)
	r.cutPower(voters...)
	for _, node := range majority[1:] {
		if r.canRestoreCopy(node) {
			r.restoreCopy(node)
		}
	}
	r.start(voters[1:]...)
	r.runWorkload(500 * time.Millisecond)
}

func (r *faultRun) runWorkload(duration time.Duration) {
	for end := r.now + duration; r.now < end; {
		r.stepWorkload()
	}
}

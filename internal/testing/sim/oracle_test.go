package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

// TestChecksRejectFalsifiedRecords covers the checks without a planted defect. Each case
// makes a correct cluster disagree with what the simulator has recorded about it.
func TestChecksRejectFalsifiedRecords(t *testing.T) {
	const unknownLeaseID = 1 << 40
	for property, falsify := range map[string]func(s *simulation, p *process){
		"linearizable writes": func(_ *simulation, p *process) {
			p.submitWrite(&write{command: state.NewLeaseRevokeCommand(unknownLeaseID), execute: func() outcome { return outcome{} }})
			p.finishStep()
		},
		"one entry per index": func(_ *simulation, p *process) {
			applied := p.machine.Applied()
			p.recordEntry(&raft.Entry{Index: applied.Index, Term: applied.Term, Data: []byte("different")})
		},
		"equal state": func(s *simulation, p *process) {
			s.oracle.committed[p.machine.Applied().Index].hash++
			p.checkState()
		},
		"equal history": func(s *simulation, p *process) {
			for _, event := range s.oracle.model.events {
				event.Kv.Version++
			}
			p.checkHistory()
		},
		"lease exists": func(s *simulation, p *process) {
			client := &leaseClient{id: unknownLeaseID}
			s.workload.isStopped = true
			s.runFor(100 * time.Millisecond)
			s.oracle.model.leases[client.id] = true
			p.submitRenewal(client)
			p.finishStep()
		},
		"membership": func(_ *simulation, p *process) {
			p.status.IsRemoved = true
			p.runHousekeeping()
		},
		"old disk is not trusted": func(_ *simulation, p *process) {
			p.corruption.isLost = true
			p.checkRestored(raft.Restored{DiskStatus: raft.DiskVerified})
		},
		"no spurious failure": func(_ *simulation, p *process) { p.handleDiskFailure(errCrashed) },
		"majority liveness": func(s *simulation, _ *process) {
			s.workload.isStopped = true
			s.checkMajorityLiveness()
		},
	} {
		result := runScenario(1, Options{}, func(s *simulation) {
			s.parameters.initialMemberCount, s.parameters.triggerProbability = 3, 0
			s.foundCluster()
			s.startWorkload()
			s.runFor(2 * time.Second)
			falsify(s, s.hosts[0].process)
			s.runFor(time.Second)
		})
		if result.Violation == nil || result.Violation.Property != property {
			t.Errorf("the run ended with %v, expected a violation of %q", result.Violation, property)
		}
	}
}

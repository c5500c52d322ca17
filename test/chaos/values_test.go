package chaos

import (
	"fmt"

	"steadykv.example/steadykv/test/harness"
)

const (
	// corruptibleFillCount values of the initial Fill are never overwritten.
	corruptibleFillCount = 90
	// patternBytes of such a value are stored verbatim, even if the value is compressed.
	patternBytes = 32
)

// corruptValues starts a window with a different corrupted value on every member, or
// with one on one member. Each keeps a copy outside the window's corruptible members.
func (r *run) corruptValues() {
	name, targets := "damaged values on all", r.targets
	if r.windowCount%2 == 0 {
		name, targets = "damaged value", r.corruptible[:1]
	}
	r.writeCheckpoints(targets)
	client := r.cluster.NewClient(r.listMembers()...)
	defer client.Close()
	for i, current := range targets {
		key := fmt.Sprintf("fill/%05d", 1+(r.windowCount*r.voterCount+i)%corruptibleFillCount)
		response, err := client.Get(harness.NewContext(r.t), key)
		harness.RequireNoError(r.t, err)
		if !r.cluster.CorruptValue(current.Member, string(response.Kvs[0].Value[:patternBytes])) {
			r.t.Fatalf("%s does not store the value of key %q", current.Name, key)
		}
		r.recordStep(name, current.Name, key)
	}
	// A restart drops the copies in memory.
	for _, current := range targets {
		r.stop(current)
		r.heal(current)
	}
}

// writeCheckpoints writes until no restart of targets replays an earlier write, whose corruption would make the disk stale.
func (r *run) writeCheckpoints(targets []*target) {
	const metricName = "steadykv_checkpoints_total"
	var initialCounts []float64
	for _, current := range targets {
		initialCounts = append(initialCounts, r.cluster.ReadMetric(current.Member, metricName))
	}
	for i, current := range targets {
		for r.cluster.ReadMetric(current.Member, metricName) < initialCounts[i]+2 {
			r.load.Fill(1, 200<<10)
		}
	}
}

func (r *run) waitForValueRepair() {
	for _, current := range r.targets {
		harness.WaitUntil(r.t, current.Name+" has repaired its values", func() bool { return r.cluster.ReadMetric(current.Member, "steadykv_damaged_values") == 0 })
	}
}

package sim

import (
	"time"
)

// task is a goroutine that runs one step each time it is woken.
type task struct {
	process *process
	// step reports whether there is more work.
	step         func() bool
	latency      time.Duration
	usesDisk     bool
	isScheduled  bool
	starvedUntil time.Duration
	// hasWork is the result of the last step.
	hasWork bool
}

func (t *task) wake() { t.wakeAfter(0) }

func (t *task) wakeAfter(delay time.Duration) {
	if !t.isScheduled {
		t.isScheduled = true
		t.process.schedule(delay+t.process.drawLatency(t.latency), t.run)
	}
}

func (t *task) run() {
	p := t.process
	t.isScheduled = false
	blockedUntil := p.pausedUntil
	if !p.faults.isStopped {
		blockedUntil = max(blockedUntil, t.starvedUntil)
	}
	if t.usesDisk {
		blockedUntil = max(blockedUntil, p.stalledUntil)
	}
	switch {
	case !p.isRunning():
	case p.now < blockedUntil:
		// The fault may end early.
		t.wakeAfter(min(blockedUntil-p.now, housekeepingInterval))
	default:
		t.hasWork = t.step()
		if t.hasWork {
			t.wake()
		}
		p.finishStep()
	}
}

func (p *process) isRunning() bool { return p.process == p }

// finishStep follows every call into the member: it wakes the tasks that the call signaled.
func (p *process) finishStep() {
	if p.hasCrashed {
		p.count("crash within a step")
		p.finishCrash()
	}
	if !p.isRunning() {
		return
	}
	wakeOnSignal(p.replica.StepNeeded(), &p.consensus)
	wakeOnSignal(p.replica.Applier().ApplyNeeded(), &p.applier)
	wakeOnSignal(p.replica.ImportNeeded(), &p.receiver)
	wakeOnSignal(p.storage.Pending(), &p.writer)
	wakeOnSignal(p.storage.GetDiskLog().ReadNeeded(), &p.logReader)
}

func wakeOnSignal(signal <-chan struct{}, waiter *task) {
	select {
	case <-signal:
		waiter.wake()
	default:
	}
}

// runLater calls run as a request handler of p would: not during a pause, and not after p has ended.
func (p *process) runLater(run func()) {
	handler := &task{process: p, latency: p.parameters.backgroundLatency, step: func() bool { run(); return false }}
	handler.wake()
}

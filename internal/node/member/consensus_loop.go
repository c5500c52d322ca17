package member

import (
	"context"
	"fmt"
	"time"

	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/node/replica"
)

// minStallDuration is the delay of a tick that a timer's own imprecision does not explain.
const minStallDuration = 5 * time.Millisecond

// runConsensus takes the replica's ticks, and the steps that the stepper leaves to it.
func (n *node) runConsensus(ctx context.Context) error {
	alarm, err := wait.NewAlarm(n.takeStep)
	if err != nil {
		return fmt.Errorf("create the batch timer: %w", err)
	}
	defer alarm.Close()
	n.batchAlarm.Store(alarm)
	ticker := time.NewTicker(replica.TickInterval)
	defer ticker.Stop()
	defer n.endStarvation()
	tickerStart := n.getTime()
	for {
		n.stepper.runFromLoop(n.suspendWhileStarved)
		waitStart, isTick := n.getTime(), false
		select {
		case <-n.replica.StepNeeded():
		case <-ticker.C:
			isTick = true
		}
		if isTick && ctx.Err() != nil {
			return nil
		}
		// A tick that became due during Step is late because of the load, and does not count.
		if delay := n.getTime() - waitStart - replica.TickInterval + (waitStart-tickerStart)%replica.TickInterval; delay > 0 {
			n.replica.ReportDelay(delay)
			if delay >= minStallDuration {
				processors.ReportStall()
			}
		}
		// Timers wake this loop ahead of the run queue, in which the transport's reader waits.
		if isTick && n.isShortOfCPU() {
			n.transport.ReceivePending()
		}
	}
}

func (n *node) isShortOfCPU() bool { return n.isCPUCongested.Load() || n.priorityGate.IsClosed() }

// mayStepInline leaves a member that is slow or short of CPU time to the consensus loop, which can suspend it.
func (n *node) mayStepInline() bool {
	decision, _ := n.replica.GetDecision()
	isServing := decision.Mode == routing.ModeServe && !decision.IsDrained
	return isServing && n.batchAlarm.Load() != nil && !n.isShortOfCPU() && !n.replica.HasLargeInput()
}

// takeStep takes a step on the calling goroutine, or has another one take it.
func (n *node) takeStep() {
	n.stepper.markNeeded()
	n.stepper.runIfNeeded()
}

// scheduleStep implements replica.Config.ScheduleStep. The first step follows the alarm's creation.
func (n *node) scheduleStep(deadline time.Duration) {
	if alarm := n.batchAlarm.Load(); deadline == 0 {
		alarm.Stop()
	} else {
		alarm.Reset(deadline - n.getTime())
	}
}

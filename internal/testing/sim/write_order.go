package sim

import (
	"cmp"
	"time"

	"steadykv.example/steadykv/internal/node/replica"
)

// callerTimeouts are those of the direct writes of a random run, in turn, so that batches mix them. 0 is the member's own.
var callerTimeouts = [...]time.Duration{0, 20 * time.Millisecond, 0, 300 * time.Millisecond, time.Second}

const (
	// One in cancellationPeriod direct writes is canceled after cancellationDelay.
	cancellationPeriod = 7
	cancellationDelay  = 10 * time.Millisecond
)

// writeOrder has what the property "abandoned write order" needs. It holds from cluster version 4:
//
//   - A direct write is not applied after one that was submitted after its deadline, unless a clock has jumped or stopped.
//   - A proxy's write is not applied after one that was submitted to that proxy after the proxy had abandoned it.
type writeOrder struct {
	// usesTimeouts is false in scripted runs.
	usesTimeouts bool
	// latestSubmission is the highest submittedAt of an applied write.
	latestSubmission time.Duration
	// clockFaultEnd, unless it is 0, is the end of the latest jump or stop of any clock.
	clockFaultEnd time.Duration
}

// abandonment is the part of a write for that property.
type abandonment struct {
	// abandonedAt is the deadline of a direct write, or when its proxy gave it up. It is 0 without either.
	abandonedAt time.Duration
	// sender is nil for a direct write.
	sender *proxy
	// isUnordered is set if a member has proposed the write below cluster version 4.
	isUnordered bool
}

func (o *writeOrder) recordClockFault(end time.Duration) { o.clockFaultEnd = max(o.clockFaultEnd, end) }

// newCaller returns the caller of request, a direct write that p is about to propose.
func (p *process) newCaller(request *write) (caller replica.Caller) {
	request.abandonedAt, request.isUnordered = p.now+p.getRequestTimeout(), !p.replica.OrdersAbandonedWrites()
	if p.workload.order.usesTimeouts {
		writeCount := len(p.workload.writes)
		if timeout := callerTimeouts[writeCount%len(callerTimeouts)]; timeout != 0 {
			request.abandonedAt = min(request.abandonedAt, p.now+timeout)
		}
		if writeCount%cancellationPeriod == 0 {
			cancellation := make(chan struct{})
			caller.Canceled = cancellation
			p.schedule(cancellationDelay, func() { close(cancellation) })
		}
	}
	if p.options.defect != defectIgnoreCallerDeadline {
		caller.Deadline = (request.abandonedAt + p.clockOffset) * p.getClockRate()
	}
	return caller
}

// checkWriteOrder is called when the first member applies request.
func (s *simulation) checkWriteOrder(request *write) {
	order := &s.workload.order
	latestSubmission := order.latestSubmission
	// A clock sample is used for half of the request timeout.
	isExempt := order.clockFaultEnd != 0 && order.clockFaultEnd >= request.submittedAt-s.getRequestTimeout()
	if x := request.sender; x != nil {
		latestSubmission, isExempt = x.latestSubmission, false
		if !request.isUnordered {
			x.latestSubmission = max(x.latestSubmission, request.submittedAt)
		}
	}
	order.latestSubmission = max(order.latestSubmission, request.submittedAt)
	if request.abandonedAt != 0 && latestSubmission > request.abandonedAt && !request.isUnordered && !isExempt {
		s.fail("abandoned write order", "the write submitted at %v and abandoned at %v was applied after one submitted at %v",
			request.submittedAt, request.abandonedAt, latestSubmission)
	}
}

func (s *simulation) getRequestTimeout() time.Duration {
	return cmp.Or(s.parameters.requestTimeout, replica.DefaultRequestTimeout)
}

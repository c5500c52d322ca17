package admission

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// CallClass selects a call's cost. A connection has a separate fair share for each class,
// so its waiting calls take nothing from its writes, nor those from its renewals.
type CallClass uint8

const (
	// CallWorking ends as soon as the member has answered it.
	CallWorking CallClass = iota
	// CallSession is a watch or keepalive stream, which has no goroutine while it is idle.
	CallSession
	// CallWaiting may wait without limit, with goroutines and a call of its own, as Lock does.
	CallWaiting
	// CallRenewing is an open-ended keepalive stream in JSON. It costs as much as CallWaiting, and has the share of CallWorking.
	CallRenewing
	callClassCount
)

const (
	// IncludedResponseBytes is the part of a response that the cost of its call covers.
	IncludedResponseBytes = 8 << 10
	// retainedBodyCopies is the number of copies of a request that a long-lived call may keep.
	retainedBodyCopies = 3
)

// callCosts is the memory of an open call of each class: its stacks, stream and context.
var callCosts = [callClassCount]int64{CallWorking: 16<<10 + IncludedResponseBytes, CallSession: 2 << 10, CallWaiting: 40 << 10, CallRenewing: 40 << 10}

// errSessionRejected has the code after which clients reopen a stream.
var errSessionRejected = status.Error(codes.Unavailable, "steadykv: the streams of this connection exceed its share of the member's memory")

// Call is the memory of one open call and of the requests that it has received. It is safe
// for concurrent use after Open. The zero value has no limits.
type Call struct {
	account *Account

	mutex        sync.Mutex
	chargedBytes int64
	// body is nil unless a large request is reserved. isReceiving is set until all of it has arrived.
	body                  *Reservation
	isReceiving, isClosed bool
	class                 CallClass
	// bodyChargedBytes is the part of chargedBytes that chargeBody has added.
	bodyChargedBytes int32
}

// Open charges account for a call and extraBytes, or returns the status error that rejects it.
func (c *Call) Open(account *Account, class CallClass, extraBytes int) error {
	c.account, c.class = account, class
	return c.charge(callCosts[class] + int64(extraBytes))
}

// Charge adds byteCount to the connection's fair share, or returns the status error that ends the call.
func (c *Call) Charge(byteCount int) error {
	if c.account == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.charge(int64(byteCount))
}

func (c *Call) charge(byteCount int64) error {
	if c.isClosed {
		return context.Canceled
	}
	if !c.account.canCharge(c.class, byteCount) {
		return c.countRejection()
	}
	c.addCharge(byteCount)
	return nil
}

// AdjustCharge adds deltaBytes, which may be negative, and reports whether they fit. A failure rejects nothing.
func (c *Call) AdjustCharge(deltaBytes int) bool {
	if c.account == nil {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || deltaBytes > 0 && !c.account.canCharge(c.class, int64(deltaBytes)) {
		return false
	}
	c.addCharge(int64(deltaBytes))
	return true
}

// canCharge reports whether the calls of class stay within their fair share with byteCount more.
func (a *Account) canCharge(class CallClass, byteCount int64) bool {
	limitBytes, minShareBytes := a.clients.connectionLimitBytes, int64(baseShareBytes)
	freeBytes := limitBytes - a.clients.GetConnectionBytes() - byteCount
	if class == CallWorking || class == CallRenewing {
		minShareBytes = max(minShareBytes, freeBytes/workingShareDivisor)
	}
	return fitsFairShare(a.callBytes[class].Load()+byteCount, minShareBytes, freeBytes, limitBytes)
}

func (c *Call) addCharge(byteCount int64) {
	c.chargedBytes += byteCount
	clients := c.account.clients
	clients.callBytes[c.class].Add(byteCount)
	switch heldBytes := c.account.callBytes[c.class].Add(byteCount); {
	case c.class != CallWorking || byteCount == 0:
	case heldBytes == byteCount:
		clients.workingAccountCount.Add(1)
	case heldBytes == 0:
		clients.workingAccountCount.Add(-1)
	}
}

func (c *Call) countRejection() error {
	c.account.clients.rejectedCount.Add(1)
	if c.class == CallSession {
		return errSessionRejected
	}
	return rpctypes.ErrGRPCRequestTooManyRequests
}

// ExpectRequest counts a working call as waiting for its client, until FinishBody or ReserveBody.
func (c *Call) ExpectRequest() {
	if c.account == nil || c.class != CallWorking || !c.account.HasManyCalls() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isReceiving && !c.isClosed {
		c.isReceiving = true
		c.account.startTransfer(bodiesIndex)
	}
}

// ReserveBody reserves all memory of a large request, and expects its bytes until FinishBody.
// Unless mayWait, it rejects the call instead of waiting. The previous request must be released.
func (c *Call) ReserveBody(ctx context.Context, byteCount int, mayWait bool) (err error) {
	if c.account == nil {
		return nil
	}
	if c.class != CallWorking {
		return c.chargeBody(retainedBodyCopies * int64(byteCount))
	}
	c.FinishBody() // The client now waits for the member.
	bodies := c.account.clients.Bodies
	reserved, isReserved := bodies.TryReserve(c.account, int64(byteCount))
	if !isReserved {
		if !mayWait {
			return c.countRejection()
		}
		if reserved, err = bodies.Reserve(ctx, c.account, int64(byteCount)); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		reserved.Release()
		return context.Canceled
	}
	c.body, c.isReceiving = &reserved, true
	c.account.startTransfer(bodiesIndex)
	return nil
}

// chargeBody counts a request that its call may hold without limit, so that no other connection waits for it.
func (c *Call) chargeBody(byteCount int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.charge(byteCount)
	if err == nil {
		c.bodyChargedBytes = int32(byteCount)
	}
	return err
}

// CountReceived records the arrival of byteCount bytes of a reserved request.
func (c *Call) CountReceived(byteCount int) {
	if c.account != nil {
		c.account.receivedBytes.Add(int64(byteCount))
	}
}

// FinishBody records that the expected or reserved request, if any, is complete.
func (c *Call) FinishBody() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stopReceiving()
}

func (c *Call) stopReceiving() {
	if c.isReceiving {
		c.isReceiving = false
		c.account.finishTransfer(bodiesIndex)
	}
}

// ReleaseRequest returns chargedBytes of Charge, and the memory of ReserveBody.
func (c *Call) ReleaseRequest(chargedBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.release(int64(chargedBytes) + int64(c.bodyChargedBytes))
	c.bodyChargedBytes = 0
}

func (c *Call) release(chargedBytes int64) {
	if c.account == nil || c.isClosed {
		return
	}
	c.stopReceiving()
	c.addCharge(-chargedBytes)
	if c.body != nil {
		c.body.Release()
		c.body = nil
	}
}

// RunOnProcessor calls compute in a time slice. It fails only if ctx ends first.
func (c *Call) RunOnProcessor(ctx context.Context, compute func()) error {
	if c.account != nil {
		var processor Processor
		if err := processor.Acquire(ctx, c.account); err != nil {
			return err
		}
		defer processor.Release()
	}
	compute()
	return nil
}

// Close returns all memory of c.
func (c *Call) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.release(c.chargedBytes)
	c.isClosed = true
}

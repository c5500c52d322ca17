package grpcserver

import (
	"errors"
	"io"
	"sync/atomic"
)

// Session serves a bidirectional call that has no goroutine while it is idle. Its
// receiving and its sending side run concurrently, each on one goroutine at a
// time, and either may block.
type Session interface {
	// HandleRequest gets each message in order, and must not retain data. An error interrupts the call.
	HandleRequest(data []byte) error
	// HandleEOF follows the last HandleRequest if the client closes its half of the call.
	HandleEOF()
	// SendResponses runs after Call.Wake and after the call's context has ended.
	// Its messages may wait for Call.Flush. With isFinished, the call ends with result.
	SendResponses() (isFinished bool, result error)
}

// The states of a trigger.
const (
	triggerIdle int32 = iota
	triggerRequested
	triggerRunning
)

// trigger merges the requests to run one side of a session.
type trigger struct{ state atomic.Int32 }

// request reports whether the caller must start a job that calls repeat.
func (t *trigger) request() bool { return t.state.Swap(triggerRequested) == triggerIdle }

// repeat calls step until one began after the last request. Once step returns
// false, all requests are ignored.
func (t *trigger) repeat(step func() bool) {
	for {
		t.state.Store(triggerRunning)
		if !step() || t.state.CompareAndSwap(triggerRunning, triggerIdle) {
			return
		}
	}
}

type sessionState struct {
	call             *Call
	session          Session
	receiver, sender trigger
}

// The jobs of a session.
type (
	receiveJob sessionState
	sendJob    sessionState
)

// StartSession passes the call to session. The handler must return next, and its result is ignored.
func (c *Call) StartSession(session Session) {
	c.session.Store(&sessionState{call: c, session: session})
	c.wakeReceiver()
	c.Wake()
}

// Wake schedules the session's SendResponses. It takes no lock that a handler can hold.
func (c *Call) Wake() {
	if s := c.session.Load(); s != nil && s.sender.request() {
		c.server.workers.start((*sendJob)(s))
	}
}

func (c *Call) wakeReceiver() {
	if s := c.session.Load(); s != nil && s.receiver.request() {
		c.server.workers.start((*receiveJob)(s))
	}
}

func (j *sendJob) run() {
	j.sender.repeat(func() bool {
		isFinished, result := j.session.SendResponses()
		if isFinished {
			j.call.finish(result)
		}
		return !isFinished
	})
}

func (j *receiveJob) run() {
	j.receiver.repeat(func() bool {
		err := j.receiveRequests()
		if errors.Is(err, io.EOF) {
			j.session.HandleEOF()
		} else if err != nil {
			j.call.Interrupt(err)
		}
		return err == nil
	})
}

// receiveRequests returns nil once it has handled the messages that have arrived.
func (j *receiveJob) receiveRequests() error {
	for j.call.GetCause() == nil {
		received, isReady, err := j.call.stream.pollMessage()
		if !isReady {
			return err
		}
		buffer, err := j.call.decompress(received)
		if err != nil {
			return err
		}
		err = j.session.HandleRequest(buffer.ReadOnlyData())
		buffer.Free()
		if err != nil {
			return err
		}
	}
	return j.call.GetCause()
}

//go:build !linux

package frontend

import "errors"

// eventQueue needs Linux's epoll, so each connection has a reading goroutine here.
type eventQueue struct{}

func newEventQueue() (*eventQueue, error)  { return nil, errors.ErrUnsupported }
func newPolledQueue() (*eventQueue, error) { return nil, errors.ErrUnsupported }

func (*eventQueue) close()                                               {}
func (*eventQueue) changeInterest(int, readiness, readiness) error       { return errors.ErrUnsupported }
func (*eventQueue) addCloseInterest(int, int32) error                    { return errors.ErrUnsupported }
func (*eventQueue) addInputInterest(int, int32) error                    { return errors.ErrUnsupported }
func (*eventQueue) listInputs(func(int32, bool))                         {}
func (*eventQueue) dispatchCloses(func(int32))                           {}
func (*eventQueue) runWakeLoop(func())                                   {}
func (*eventQueue) setWakesSuspended(bool)                               {}
func (*eventQueue) appendEvents(destination []socketEvent) []socketEvent { return destination }

func readDescriptor(int, []byte) (int, error)  { return 0, errors.ErrUnsupported }
func writeDescriptor(int, []byte) (int, error) { return 0, errors.ErrUnsupported }

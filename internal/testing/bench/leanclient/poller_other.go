//go:build !linux

package leanclient

import (
	"errors"
	"syscall"
	"time"
)

type poller struct{}

func newPoller() (*poller, error) { return nil, errors.New("the lean client needs Linux") }

func (*poller) close()                         {}
func (*poller) add(int) error                  { return errors.ErrUnsupported }
func (*poller) remove(int)                     {}
func (*poller) iterateReadable(func(int) bool) {}

var (
	readSocket, writeSocket = syscall.Read, syscall.Write
	sleepPrecisely          = time.Sleep
)

package processors

import (
	"os"
	"sync"
	"syscall"
)

// yieldPipe is opened before a flood of connections can exhaust the descriptors. mutex permits one byte in it.
var yieldPipe struct {
	mutex          sync.Mutex
	reader, writer *os.File
}

func init() { yieldPipe.reader, yieldPipe.writer, _ = os.Pipe() }

// YieldToNetwork returns once the Go runtime has polled the network. It does so only when a processor has no runnable
// goroutine, or else every 10 ms. Bulk work that calls this between its time slices thus runs after all other work,
// and delays no message by more than one slice. runtime.Gosched would leave the sockets unread. See journal/floods.md.
func YieldToNetwork() {
	yieldPipe.mutex.Lock()
	defer yieldPipe.mutex.Unlock()
	raw, err := yieldPipe.reader.SyscallConn()
	if err != nil {
		return
	}
	var token [1]byte
	isWritten := false
	// The function's first result makes the goroutine wait for the runtime's report of the byte.
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			_, _ = syscall.Read(int(descriptor), token[:])
			return true
		}
		_, err := yieldPipe.writer.Write(token[:])
		isWritten = err == nil
		return !isWritten
	})
}

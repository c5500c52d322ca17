package lockservice

import (
	"context"
	"sync"

	"google.golang.org/grpc/status"
)

// attemptTable keeps a failed call from deleting the key with which its retry holds the lock.
// Calls with the same name and lease share one key. The zero value is empty.
type attemptTable struct {
	mutex  sync.Mutex
	groups map[string]*attemptGroup
}

// attemptGroup describes the overlapping calls with one key.
type attemptGroup struct {
	// callCount is 0 while the last call deletes the key.
	callCount int
	isHeld    bool
	deleteKey func()
	ended     chan struct{}
}

// startAttempt waits for a deletion of key. finishAttempt must follow unless it fails.
func (t *attemptTable) startAttempt(ctx context.Context, key []byte) error {
	for ended := t.joinGroup(key); ended != nil; ended = t.joinGroup(key) {
		select {
		case <-ended:
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
	return nil
}

// joinGroup returns nil, or else the channel of a group that is ending.
func (t *attemptTable) joinGroup(key []byte) (ended <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.groups == nil {
		t.groups = make(map[string]*attemptGroup)
	}
	switch group := t.groups[string(key)]; {
	case group == nil:
		t.groups[string(key)] = &attemptGroup{callCount: 1, ended: make(chan struct{})}
	case group.callCount == 0:
		return group.ended
	default:
		group.callCount++
	}
	return nil
}

// finishAttempt takes the cleanup of a failed call, or nil. The last call of a group runs it, unless one has succeeded.
func (t *attemptTable) finishAttempt(key []byte, isHeld bool, deleteKey func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	group := t.groups[string(key)]
	if group.isHeld = group.isHeld || isHeld; deleteKey != nil {
		group.deleteKey = deleteKey
	}
	if group.callCount--; group.callCount > 0 {
		return
	}
	if !group.isHeld && group.deleteKey != nil {
		t.mutex.Unlock()
		group.deleteKey()
		t.mutex.Lock()
	}
	delete(t.groups, string(key))
	close(group.ended)
}

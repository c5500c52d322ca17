package grpcserver

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"
)

// callContext is the context.Context of a call, and part of the same allocation.
type callContext struct {
	// values supplies only Value.
	values   context.Context
	metadata Metadata
	deadline time.Time
	// readAt and startedAt are the results of GetCallTimes.
	readAt, startedAt int64

	mutex sync.Mutex
	// done is nil until the first Done.
	done  chan struct{}
	cause error
	// onEnd is the argument of CallOnEnd, or nil.
	onEnd func()
}

func (c *callContext) Deadline() (time.Time, bool) { return c.deadline, !c.deadline.IsZero() }

func (c *callContext) Done() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.done == nil {
		c.done = make(chan struct{})
		if c.cause != nil {
			close(c.done)
		}
	}
	return c.done
}

func (c *callContext) Err() error {
	switch cause := c.getCause(); {
	case cause == nil:
		return nil
	case errors.Is(cause, context.DeadlineExceeded):
		return context.DeadlineExceeded
	default:
		return context.Canceled
	}
}

func (c *callContext) Value(key any) any {
	if key == (metadataKey{}) {
		return &c.metadata
	}
	if key == (callContextKey{}) {
		return c
	}
	return c.values.Value(key)
}

func (c *callContext) getCause() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cause
}

// end returns false if the context had ended before.
func (c *callContext) end(cause error) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cause != nil {
		return false
	}
	c.cause = cause
	if c.done != nil {
		close(c.done)
	}
	if c.onEnd != nil {
		c.onEnd()
	}
	return true
}

type callContextKey struct{}

// CallOnEnd replaces the function that runs when the context of the call of ctx ends, if there is such a call and it has
// not ended. Unlike with context.AfterFunc, onEnd precedes every call that the client starts on the same Connection
// after resetting this one. onEnd must neither block nor use ctx.
func CallOnEnd(ctx context.Context, onEnd func()) {
	if c, isCall := ctx.Value(callContextKey{}).(*callContext); isCall {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.onEnd = onEnd
	}
}

// GetCallTimes returns when the headers of the call of ctx were read and when its handler started, in Unix nanoseconds.
// Both are 0 without a call.
func GetCallTimes(ctx context.Context) (readAt, startedAt int64) {
	if c, isCall := ctx.Value(callContextKey{}).(*callContext); isCall {
		return c.readAt, c.startedAt
	}
	return 0, 0
}

// WithCallOnEnd returns a child of parent that CallOnEnd accepts. end cancels it, and then runs that function's onEnd once.
func WithCallOnEnd(parent context.Context) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancel(parent)
	hook := new(callContext)
	return context.WithValue(ctx, callContextKey{}, hook), func() {
		cancel()
		hook.end(context.Canceled)
	}
}

// Metadata holds the custom header fields of a call. It is immutable, so the
// calls of a connection that have the same fields share it.
type Metadata struct {
	// encoded alternates names and values, each after its length in 4 bytes, little-endian.
	encoded string
}

func appendMetadataString(encoded, text []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(encoded, uint32(len(text))), text...)
}

func cutMetadataString(encoded string) (text, rest string) {
	end := 4 + int(binary.LittleEndian.Uint32([]byte(encoded[:4])))
	return encoded[4:end], encoded[end:]
}

// NewMetadata returns the Metadata with pairs, which alternates lowercase names and values.
func NewMetadata(pairs ...string) Metadata {
	var encoded []byte
	for _, text := range pairs {
		encoded = appendMetadataString(encoded, []byte(text))
	}
	return Metadata{string(encoded)}
}

// Lookup returns the value of the first field with name.
func (m Metadata) Lookup(name string) (value string, isFound bool) {
	for rest := m.encoded; rest != ""; {
		var fieldName string
		fieldName, rest = cutMetadataString(rest)
		value, rest = cutMetadataString(rest)
		if fieldName == name {
			return value, true
		}
	}
	return "", false
}

// Get is Lookup with "" for a missing field.
func (m Metadata) Get(name string) string {
	value, _ := m.Lookup(name)
	return value
}

type metadataKey struct{}

// WithMetadata returns a context for which GetMetadata returns m.
func WithMetadata(ctx context.Context, m Metadata) context.Context {
	return context.WithValue(ctx, metadataKey{}, &m)
}

// GetMetadata returns the Metadata of the call of ctx. grpc-go's package metadata does not find it.
func GetMetadata(ctx context.Context) Metadata {
	if m, isFound := ctx.Value(metadataKey{}).(*Metadata); isFound {
		return *m
	}
	return Metadata{}
}

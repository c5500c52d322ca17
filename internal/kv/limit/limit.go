// Package limit has the replicated table of the limits and priorities that an operator sets for key prefixes and users.
package limit

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/keyrange"
)

const (
	// Unlimited removes a quantity in a Change.
	Unlimited = -1
	// MaxSubjectBytes bounds a prefix and a user name, and MaxLimitCount a Table.
	MaxSubjectBytes = 1024
	MaxLimitCount   = 4096
)

// The values of Limit.Priority.
const (
	PriorityNormal   = "normal"
	PriorityCritical = "critical"
)

// Quantity is what a limit bounds. The values are stored.
type Quantity int

// The quantities, in the order of Limit.ListValues.
const (
	Bytes Quantity = iota
	Keys
	Leases
	WriteRate
	WriteByteRate
	ReadRate
	QuantityCount
)

// String returns the name of the flag that sets q.
func (q Quantity) String() string {
	return [...]string{"max-bytes", "max-keys", "max-leases", "writes-per-second", "write-bytes-per-second", "reads-per-second"}[q]
}

// Subject is a user, or else the keys with a prefix. The zero value is the whole cluster.
type Subject struct {
	Prefix keyrange.Prefix `json:"prefix"`
	User   string          `json:"user,omitempty"`
}

func (s Subject) String() string {
	if s.User != "" {
		return fmt.Sprintf("user %q", s.User)
	}
	return fmt.Sprintf("prefix %q", string(s.Prefix))
}

func compareSubjects(left, right Subject) int {
	return cmp.Or(cmp.Compare(left.User, right.User), cmp.Compare(left.Prefix, right.Prefix))
}

// Limit has the settings of one Subject. A nil quantity has no limit.
type Limit struct {
	Subject
	MaxBytes            *int64 `json:"max_bytes,omitempty"`
	MaxKeys             *int64 `json:"max_keys,omitempty"`
	MaxLeases           *int64 `json:"max_leases,omitempty"`
	WritesPerSecond     *int64 `json:"writes_per_second,omitempty"`
	WriteBytesPerSecond *int64 `json:"write_bytes_per_second,omitempty"`
	ReadsPerSecond      *int64 `json:"reads_per_second,omitempty"`
	Priority            string `json:"priority,omitempty"`
}

// ListValues returns the address of each Quantity's field.
func (l *Limit) ListValues() [QuantityCount]**int64 {
	return [...]**int64{&l.MaxBytes, &l.MaxKeys, &l.MaxLeases, &l.WritesPerSecond, &l.WriteBytesPerSecond, &l.ReadsPerSecond}
}

// GetValue returns nil if quantity has no limit.
func (l *Limit) GetValue(quantity Quantity) *int64 { return *l.ListValues()[quantity] }

// IsCritical reports whether l has PriorityCritical.
func (l *Limit) IsCritical() bool { return l.Priority == PriorityCritical }

// Change sets the fields of Limit that are not nil or empty, and keeps the others. With IsRemoval it removes the limit.
type Change struct {
	Limit
	IsRemoval bool `json:"remove,omitempty"`
}

// Validate returns an error for a change that no Table accepts.
func (c *Change) Validate() error {
	isBounded := func(value *int64) bool { return value != nil && *value != Unlimited }
	for quantity := range QuantityCount {
		if value := c.GetValue(quantity); isBounded(value) && *value < 0 {
			return fmt.Errorf("%v is %d, expected at least 0", quantity, *value)
		}
	}
	switch length := len(c.Prefix) + len(c.User); {
	case c.Prefix != "" && c.User != "":
		return errors.New("a limit has a prefix or a user, not both")
	case length > MaxSubjectBytes:
		return fmt.Errorf("the prefix or user has %d bytes, expected at most %d", length, MaxSubjectBytes)
	case c.Priority != "" && c.Priority != PriorityNormal && !c.IsCritical():
		return fmt.Errorf("the priority is %q, expected %s or %s", c.Priority, PriorityNormal, PriorityCritical)
	case c.User != "" && (isBounded(c.MaxBytes) || isBounded(c.MaxKeys)):
		return fmt.Errorf("keys belong to no user; set %v and %v for the prefix that %v writes", Bytes, Keys, c.Subject)
	case c.Prefix != "" && isBounded(c.MaxLeases):
		return fmt.Errorf("leases belong to no prefix; set %v for a user, or for the empty prefix to count all leases", Leases)
	case !c.IsRemoval && c.Limit == Limit{Subject: c.Subject}:
		return errors.New("no limit or priority is given")
	}
	return nil
}

// ErrExceeded matches each ExceededError. A repeated copy of a rejected write gets it.
var ErrExceeded = status.Error(codes.ResourceExhausted, "steadykv: the request exceeds a limit; see `steadykv limit list`")

// ExceededError rejects a request, which has had no effect. etcd's clients do not repeat it.
type ExceededError struct {
	Limit    *Limit
	Quantity Quantity
}

func (e ExceededError) Error() string {
	return fmt.Sprintf("steadykv: the request exceeds the limit %v=%d of %v", e.Quantity, *e.Limit.GetValue(e.Quantity), e.Limit.Subject)
}

// GRPCStatus has the code of etcd's NOSPACE and of its "too many requests".
func (e ExceededError) GRPCStatus() *status.Status {
	return status.New(codes.ResourceExhausted, e.Error())
}

// Is makes errors.Is match ErrExceeded.
func (e ExceededError) Is(target error) bool { return errors.Is(target, ErrExceeded) }

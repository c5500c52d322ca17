// Package history holds what clients sent to a cluster and got back, and checks
// it against the promises in docs/guarantees.md.
//
// The reference for most checks is the change log, which the watches deliver.
// It is not trusted: each of its revisions must be the effect of exactly one
// request, and must agree with every response and with the final state.
package history

import (
	"errors"
	"fmt"
	"time"
)

// maxReportedViolations bounds the violations that one checker reports.
const maxReportedViolations = 3

// KeyValue is one version of a key. Value is a hash of the bytes, which differ
// in every request. A deletion has only Key and ModRevision.
type KeyValue struct {
	Key                                         string
	Value                                       uint64
	CreateRevision, ModRevision, Version, Lease int64
}

func (k KeyValue) exists() bool { return k.Version > 0 }

// Event is one change. Previous is the zero value if the key did not exist.
type Event struct {
	KeyValue
	Previous KeyValue
}

// Change is one revision of the change log.
type Change struct {
	Events []Event
	// ObservedAt is when a client first received it.
	ObservedAt time.Duration
}

// Kind is the type of a Request.
type Kind uint8

// The kinds of request.
const (
	KindRange Kind = iota
	KindPut
	KindDelete
)

// Request is one operation of a transaction. An empty End selects only Key.
type Request struct {
	Kind     Kind
	Key, End string
	// Value, Lease and OmitsPrevious apply to a put. A delete always returns the previous versions.
	Value         uint64
	Lease         int64
	OmitsPrevious bool
	// Revision and Limit apply to a range. 0 means the latest revision and no limit.
	Revision, Limit int64
}

// Result answers a Request. Count is the number of keys in the range, or deleted.
type Result struct {
	KeyValues []KeyValue
	Count     int64
}

// Compare holds if the mod revision of Key is ModRevision.
type Compare struct {
	Key         string
	ModRevision int64
}

// Outcome classifies the end of a request.
type Outcome uint8

const (
	// OutcomeAcknowledged has a response.
	OutcomeAcknowledged Outcome = iota
	// OutcomeUnknown may take effect once, at any time after the call.
	OutcomeUnknown
	// OutcomeRejected must have no effect.
	OutcomeRejected
	// OutcomeCompacted is the error for a revision that is no longer retained.
	OutcomeCompacted
	// OutcomeInvalid is an error that no fault justifies.
	OutcomeInvalid
)

// Operation is one call as a transaction. No key occurs twice in one branch.
type Operation struct {
	Call, Return time.Duration
	Compares     []Compare
	Then, Else   []Request

	Outcome Outcome
	Error   string
	// The fields below are set for OutcomeAcknowledged.
	MemberID      uint64
	Revision      int64
	CompareFailed bool
	Results       []Result
}

func (o *Operation) getBranch(compareFailed bool) []Request {
	if compareFailed {
		return o.Else
	}
	return o.Then
}

// IsWrite reports whether the operation can change a key. Else only reads.
func (o *Operation) IsWrite() bool {
	for _, request := range o.Then {
		if request.Kind != KindRange {
			return true
		}
	}
	return false
}

// HasChanged reports whether the response says that the operation changed a key.
func (o *Operation) HasChanged() bool {
	if o.Outcome != OutcomeAcknowledged {
		return false
	}
	for i, request := range o.getBranch(o.CompareFailed) {
		if request.Kind == KindPut || request.Kind == KindDelete && i < len(o.Results) && o.Results[i].Count > 0 {
			return true
		}
	}
	return false
}

// Compaction is one Compact call.
type Compaction struct {
	Call, Return   time.Duration
	Revision       int64
	IsAcknowledged bool
}

// WatchResponse has events, or a progress revision, or a compact revision, or an error.
type WatchResponse struct {
	Time                              time.Duration
	Events                            []Event
	ProgressRevision, CompactRevision int64
	Error                             string
}

// Watch is one watch with prev_kv on a prefix, across all of its reconnections.
type Watch struct {
	Endpoints     []string
	Prefix        string
	StartRevision int64
	Responses     []WatchResponse
}

// Lease is a lease whose grant was acknowledged. No client revokes it.
type Lease struct {
	ID  int64
	TTL time.Duration
	// RenewedAt is the call time of the grant or of the last acknowledged renewal.
	RenewedAt time.Duration
	// NotFoundAt is when a request first found the lease missing, or 0.
	NotFoundAt time.Duration
	// IsHeld means that a client has tried to renew it throughout.
	IsHeld bool
}

// Outage is a period in which no member ran.
type Outage struct{ Start, End time.Duration }

// Hash is one member's response to HashKV.
type Hash struct {
	Endpoint                  string
	Revision, CompactRevision int64
	Hash                      uint32
}

// History is the record of one window. Times are from one monotonic clock.
type History struct {
	// Initial is the whole state at InitialRevision.
	InitialRevision int64
	Initial         []KeyValue
	// Changes[i] is revision InitialRevision+1+i, plus the revisions of the earlier Gaps.
	Changes     []Change
	Gaps        []RevisionGap
	Operations  []*Operation
	Compactions []Compaction
	Watches     []*Watch
	Leases      []*Lease
	Outages     []Outage
	// Finals are reads of all keys, one from each member, after the last fault.
	Finals []*Operation
	Hashes []Hash
}

// GetLastRevision returns the end of the change log.
func (h *History) GetLastRevision() int64 { return h.getRevision(len(h.Changes)) - 1 }

// The errors of Check wrap one of these.
var (
	ErrNotLinearizable = errors.New("not linearizable")
	ErrWrongResponse   = errors.New("wrong response")
	ErrStale           = errors.New("stale response")
	ErrLostWrite       = errors.New("acknowledged write lost")
	ErrNotExactlyOnce  = errors.New("write applied twice or without a request")
	ErrWatch           = errors.New("wrong watch response")
	ErrFalseCompacted  = errors.New("false 'compacted'")
	ErrLease           = errors.New("lease expired early")
	ErrDiverged        = errors.New("members have different data")
)

// checker holds the indexes that the checks share, and collects their violations.
type checker struct {
	*History
	model *model
	// appliedAs has the revision of each operation with an unknown outcome that took effect.
	appliedAs  map[*Operation]int64
	violations map[error][]error
}

func (c *checker) report(kind error, format string, arguments ...any) {
	if len(c.violations[kind]) < maxReportedViolations {
		c.violations[kind] = append(c.violations[kind], fmt.Errorf("%w: %s", kind, fmt.Sprintf(format, arguments...)))
	}
}

// Check runs every checker. It also returns the start of the next window, which
// inherits the state, the live leases and the writes that may still take effect.
func (h *History) Check() (next *History, err error) {
	c := &checker{History: h, model: newModel(h), appliedAs: map[*Operation]int64{}, violations: map[error][]error{}}
	c.checkExactlyOnce()
	c.checkResponses()
	c.checkRealTimeOrder()
	c.checkFinalState()
	c.checkLinearizable()
	c.checkWatches()
	c.checkLeases()
	for _, violations := range c.violations {
		err = errors.Join(err, errors.Join(violations...))
	}
	return c.buildNextWindow(), err
}

// maxCarriedAge is how long an unknown outcome or a compaction is remembered after its window.
const maxCarriedAge = 3 * time.Minute

func (c *checker) buildNextWindow() *History {
	last := c.GetLastRevision()
	next := &History{InitialRevision: last, Initial: c.model.listRange("", "\xff", last), Outages: c.Outages}
	var cutoff time.Duration
	if len(c.Changes) > 0 {
		cutoff = c.Changes[len(c.Changes)-1].ObservedAt - maxCarriedAge
	}
	for _, operation := range c.Operations {
		if operation.Outcome == OutcomeUnknown && operation.IsWrite() && c.appliedAs[operation] == 0 && operation.Return > cutoff {
			next.Operations = append(next.Operations, operation)
		}
	}
	for _, compaction := range c.Compactions {
		if compaction.Return > cutoff {
			next.Compactions = append(next.Compactions, compaction)
		}
	}
	for _, lease := range c.Leases {
		if lease.IsHeld || lease.RenewedAt > cutoff {
			next.Leases = append(next.Leases, lease)
		}
	}
	return next
}

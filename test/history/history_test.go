package history

import (
	"errors"
	"slices"
	"testing"
	"time"
)

const second = time.Second

// newValidHistory has a put, a compare-and-swap with an unknown outcome, a put
// with a lease, reads, a compaction and the lease's expiry.
func newValidHistory() *History {
	first := KeyValue{Key: "a", Value: 11, CreateRevision: 2, ModRevision: 2, Version: 1}
	swapped := KeyValue{Key: "a", Value: 12, CreateRevision: 2, ModRevision: 3, Version: 2}
	leased := KeyValue{Key: "b", Value: 13, CreateRevision: 4, ModRevision: 4, Version: 1, Lease: 7}
	events := []Event{{KeyValue: first}, {swapped, first}, {KeyValue: leased}, {KeyValue{Key: "b", ModRevision: 5}, leased}}
	h := &History{
		InitialRevision: 1,
		Operations: []*Operation{
			{Call: 1 * second, Return: 2 * second, Then: []Request{{Kind: KindPut, Key: "a", Value: 11}}, Revision: 2, Results: []Result{{}}},
			{Call: 3 * second, Return: 4 * second, Compares: []Compare{{"a", 2}}, Then: []Request{{Kind: KindPut, Key: "a", Value: 12}}, Outcome: OutcomeUnknown},
			{Call: 5 * second, Return: 6 * second, Then: []Request{{Kind: KindPut, Key: "b", Value: 13, Lease: 7}}, Revision: 4, Results: []Result{{}}},
			{Call: 7 * second, Return: 8 * second, Then: []Request{{Key: "a"}}, Revision: 4, Results: []Result{{[]KeyValue{swapped}, 1}}},
			{Call: 7 * second, Return: 8 * second, Then: []Request{{Key: "a", End: "z", Revision: 2}}, Revision: 4, Results: []Result{{[]KeyValue{first}, 1}}},
			{Call: 11 * second, Return: 12 * second, Then: []Request{{Key: "a", Revision: 2}}, Outcome: OutcomeCompacted},
		},
		Compactions: []Compaction{{Call: 9 * second, Return: 10 * second, Revision: 3, IsAcknowledged: true}},
		Watches: []*Watch{
			{StartRevision: 2, Responses: []WatchResponse{{Events: events[:1]}, {Events: events[1:3]}, {ProgressRevision: 4}, {Events: events[3:]}}},
			{StartRevision: 2, Responses: []WatchResponse{{Time: 11 * second, CompactRevision: 3}}},
		},
		Leases: []*Lease{{ID: 7, TTL: 5 * second, RenewedAt: 8 * second}},
		Finals: []*Operation{{Call: 15 * second, Return: 16 * second, Revision: 5, Results: []Result{{[]KeyValue{swapped}, 1}}}},
		Hashes: []Hash{{"one", 5, 3, 99}, {"two", 5, 3, 99}},
	}
	for i, observedAt := range []time.Duration{2 * second, 4 * second, 6 * second, 14 * second} {
		h.Changes = append(h.Changes, Change{events[i : i+1], observedAt})
	}
	return h
}

func TestValidHistoryIsAccepted(t *testing.T) {
	h := newValidHistory()
	pending := &Operation{Call: 13 * second, Return: 14 * second, Then: []Request{{Kind: KindPut, Key: "c", Value: 14}}, Outcome: OutcomeUnknown}
	h.Operations = append(h.Operations, pending)
	next, err := h.Check()
	if err != nil {
		t.Fatal(err)
	}
	if next.InitialRevision != 5 || !slices.Equal(next.Initial, h.Finals[0].Results[0].KeyValues) || !slices.Equal(next.Operations, []*Operation{pending}) {
		t.Fatalf("the next window starts as %+v", next)
	}
	next.Changes = []Change{{[]Event{{KeyValue: KeyValue{Key: "c", Value: 14, CreateRevision: 6, ModRevision: 6, Version: 1}}}, 20 * second}}
	if _, err := next.Check(); err != nil {
		t.Fatalf("a write that takes effect in the next window is rejected: %v", err)
	}
}

func TestEachCheckerRejectsABadHistory(t *testing.T) {
	readOldValue := func(h *History) { h.Operations[3].Results[0].KeyValues[0] = h.Changes[0].Events[0].KeyValue }
	applyFirstPutAgain := func(h *History) {
		again := KeyValue{Key: "a", Value: 11, CreateRevision: 2, ModRevision: 6, Version: 3}
		h.Changes = append(h.Changes, Change{[]Event{{again, h.Changes[1].Events[0].KeyValue}}, 17 * second})
	}
	for name, test := range map[string]struct {
		expected   error
		corruption func(h *History)
	}{
		"old value for porcupine": {ErrNotLinearizable, readOldValue},
		"old value for the model": {ErrWrongResponse, readOldValue},
		"read of a later write":   {ErrNotLinearizable, func(h *History) { h.Operations[3].Call, h.Operations[3].Return = 1*second, 2*second }},
		"consistent stale read":   {ErrStale, func(h *History) { readOldValue(h); h.Operations[3].Revision = 2 }},
		"wrong count":             {ErrWrongResponse, func(h *History) { h.Operations[4].Results[0].Count = 2 }},
		"list ignores revision":   {ErrWrongResponse, func(h *History) { h.Operations[4].Then[0].Revision = 3 }},
		"unexpected error":        {ErrWrongResponse, func(h *History) { h.Operations[5].Outcome = OutcomeInvalid }},
		"read below compaction":   {ErrStale, func(h *History) { h.Operations[4].Call, h.Operations[4].Return = 11*second, 12*second }},

		"write missing from log":   {ErrLostWrite, func(h *History) { h.Operations[0].Then[0].Value = 99 }},
		"write after end of log":   {ErrLostWrite, func(h *History) { h.Operations[2].Revision = 6 }},
		"revision reused":          {ErrLostWrite, func(h *History) { h.Operations[2].Revision = 2 }},
		"write missing at the end": {ErrLostWrite, func(h *History) { h.Finals[0].Results[0].KeyValues = nil }},
		"different hashes":         {ErrDiverged, func(h *History) { h.Hashes[1].Hash++ }},

		"acknowledged write twice": {ErrNotExactlyOnce, applyFirstPutAgain},
		"unknown write twice":      {ErrNotExactlyOnce, func(h *History) { h.Operations[0].Outcome = OutcomeUnknown; applyFirstPutAgain(h) }},
		"rejected write applied":   {ErrNotExactlyOnce, func(h *History) { h.Operations[1].Outcome = OutcomeRejected }},
		"failed compare applied":   {ErrNotExactlyOnce, func(h *History) { h.Operations[1].Compares[0].ModRevision = 1 }},

		"watch gap":             {ErrWatch, func(h *History) { h.Watches[0].Responses[1].Events = h.Changes[2].Events }},
		"watch duplicate":       {ErrWatch, func(h *History) { h.Watches[0].Responses[2] = WatchResponse{Events: h.Changes[2].Events} }},
		"watch before start":    {ErrWatch, func(h *History) { h.Watches[0].StartRevision = 3 }},
		"watch outside range":   {ErrWatch, func(h *History) { h.Watches[0].Prefix = "a" }},
		"progress before event": {ErrWatch, func(h *History) { h.Watches[0].Responses[2].ProgressRevision = 5 }},
		"progress moves back":   {ErrWatch, func(h *History) { h.Watches[0].Responses[2].ProgressRevision = 3 }},
		"missing prev_kv": {ErrWatch, func(h *History) {
			h.Watches[0].Responses[3].Events = []Event{{KeyValue: h.Changes[3].Events[0].KeyValue}}
		}},
		"put without prev_kv": {ErrWatch, func(h *History) {
			h.Watches[0].Responses[1].Events = []Event{{KeyValue: h.Changes[1].Events[0].KeyValue}}
		}},
		"watch canceled": {ErrWatch, func(h *History) { h.Watches[0].Responses[2].Error = "no leader" }},

		"retained watch compacted":   {ErrFalseCompacted, func(h *History) { h.Watches[1].StartRevision = 3 }},
		"compacted before a request": {ErrFalseCompacted, func(h *History) { h.Watches[1].Responses[0].Time = 8 * second }},
		"retained read compacted":    {ErrFalseCompacted, func(h *History) { h.Operations[5].Then[0].Revision = 3 }},

		"expiry within TTL":    {ErrLease, func(h *History) { h.Leases[0].RenewedAt = 10 * second }},
		"renewal after expiry": {ErrLease, func(h *History) { h.Leases[0].RenewedAt = 15 * second }},
		"not found within TTL": {ErrLease, func(h *History) { h.Leases[0].NotFoundAt = 12 * second }},
		"held lease expired":   {ErrLease, func(h *History) { h.Leases[0].IsHeld = true }},
		"outage counted":       {ErrLease, func(h *History) { h.Outages = []Outage{{12 * second, 13 * second}} }},
	} {
		h := newValidHistory()
		test.corruption(h)
		if _, err := h.Check(); !errors.Is(err, test.expected) {
			t.Errorf("%s: Check returned %v, expected %v", name, err, test.expected)
		}
	}
}

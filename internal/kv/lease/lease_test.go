package lease

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"steadykv.example/steadykv/internal/base/wire"
)

type modelTimer struct {
	lease                Lease
	deadline             time.Duration
	status               Status
	isAwaitingNextExpiry bool
	carrierID            uint64
	grace                time.Duration
}

func (m *modelTimer) start(now time.Duration) {
	*m = modelTimer{lease: m.lease, carrierID: m.carrierID, deadline: now + time.Duration(m.lease.TTL)*time.Second, status: StatusLive}
}

// addGrace covers an interval from now in which the carrier is unhealthy.
func (m *modelTimer) addGrace(now, elapsed time.Duration) {
	if m.deadline > now {
		added := min(elapsed, time.Duration(m.lease.TTL)*time.Second-m.grace)
		m.deadline, m.grace = m.deadline+added, m.grace+added
	}
}

func (m *modelTimer) isDue(now time.Duration) bool {
	return m.isAwaitingNextExpiry || m.status == StatusLive && m.deadline <= now
}

func TestExpiryTrackerMatchesLinearModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var expiryTracker ExpiryTracker
		var now, roundStart time.Duration
		var grantIndex uint64
		model := map[int64]*modelTimer{}
		ids, carrierIDs := rapid.Int64Range(1, 8), rapid.Uint64Range(1, 2)
		healths, hasHealthChange := map[uint64]CarrierHealth{}, false
		t.Repeat(map[string]func(*rapid.T){
			"advance": func(t *rapid.T) {
				if hasHealthChange { // A lease that is already due may look later to a round from before a recovery.
					roundStart, hasHealthChange = now, false
				}
				expiryTracker.UpdateCarriers(now, func(id uint64) CarrierHealth { return healths[id] })
				elapsed := time.Duration(rapid.IntRange(0, 6).Draw(t, "steps")) * time.Second / 2
				for _, expected := range model {
					if healths[expected.carrierID] == CarrierUnhealthy {
						expected.addGrace(now, elapsed)
					}
				}
				now += elapsed
			},
			"change health": func(t *rapid.T) {
				hasHealthChange = true
				healths[carrierIDs.Draw(t, "carrier")] = CarrierHealth(rapid.IntRange(0, 1).Draw(t, "health"))
			},
			"grant": func(t *rapid.T) {
				grantIndex++
				added := &modelTimer{lease: Lease{ID: ids.Draw(t, "id"), TTL: rapid.Int64Range(1, 4).Draw(t, "ttl"), GrantIndex: grantIndex}}
				added.start(now)
				model[added.lease.ID] = added
				expiryTracker.Apply(now, []Change{{Lease: added.lease}})
			},
			"repeat grant": func(t *rapid.T) {
				if existing := model[ids.Draw(t, "id")]; existing != nil {
					expiryTracker.Add(now, existing.lease)
				}
			},
			"revoke": func(t *rapid.T) {
				id := ids.Draw(t, "id")
				delete(model, id)
				expiryTracker.Apply(now, []Change{{Lease: Lease{ID: id}, IsRevoked: true}})
			},
			"renew": func(t *rapid.T) {
				id, carrierID := ids.Draw(t, "id"), carrierIDs.Draw(t, "carrier")
				ttl, status := expiryTracker.Renew(now, id, carrierID)
				expected := model[id]
				if isLive := expected != nil && expected.status == StatusLive; isLive != (status == StatusLive) || isLive && ttl != expected.lease.TTL {
					t.Fatalf("Renew(%d) = %d, %d; model has %+v", id, ttl, status, expected)
				} else if isLive {
					expected.carrierID = carrierID
					expected.start(now)
				}
			},
			"extend": func(*rapid.T) {
				expiryTracker.Extend(now)
				for _, expected := range model {
					if expected.status == StatusLive {
						expected.start(now)
					}
				}
			},
			"start term": func(t *rapid.T) {
				var leases []Lease
				for _, id := range slices.Sorted(maps.Keys(model)) {
					model[id].start(now)
					leases = append(leases, model[id].lease)
				}
				if rapid.Bool().Draw(t, "rebuild") {
					expiryTracker.Restart(now, leases)
					for _, expected := range model {
						expected.carrierID = 0
					}
				} else {
					expiryTracker.StartTerm(now)
				}
			},
			"expire": func(t *rapid.T) {
				roundStart = max(roundStart, now-time.Duration(rapid.IntRange(0, 1).Draw(t, "round"))*time.Second)
				cost, maxCost := 0, rapid.IntRange(1, 12).Draw(t, "maxCost")
				for _, lease := range expiryTracker.TakeExpired(roundStart, maxCost, func(id int64) int { return int(id) }) {
					if cost >= maxCost {
						t.Fatalf("TakeExpired(%v, %d) returned %+v after a cost of %d", roundStart, maxCost, lease, cost)
					}
					cost += 1 + int(lease.ID)
					if expected := model[lease.ID]; expected == nil || expected.lease != lease || !expected.isDue(roundStart) {
						t.Fatalf("TakeExpired(%v) returned %+v; model has %+v", roundStart, lease, expected)
					}
					model[lease.ID].status, model[lease.ID].isAwaitingNextExpiry = StatusExpiring, false
				}
				for _, expected := range model {
					if cost < maxCost && expected.isDue(roundStart) {
						t.Fatalf("TakeExpired(%v, %d) omitted %+v", roundStart, maxCost, expected)
					}
				}
			},
			"retry expiry": func(t *rapid.T) {
				if expected := model[ids.Draw(t, "id")]; expected != nil {
					expiryTracker.RetryExpiry([]Lease{expected.lease})
					expected.isAwaitingNextExpiry = expected.status == StatusExpiring
				}
			},
			"": func(t *rapid.T) {
				hasDue := false
				for id, expected := range model {
					hasDue = hasDue || expected.isDue(now)
					remaining, ttl, status := expiryTracker.GetRemaining(now, id)
					if status != expected.status || ttl != expected.lease.TTL || status == StatusLive && remaining != max(0, expected.deadline-now) {
						t.Fatalf("GetRemaining(%v, %d) = %v, %d, %d; model has %+v", now, id, remaining, ttl, status, expected)
					}
				}
				if expiryTracker.HasDue(now) != hasDue || expiryTracker.Len() != len(model) {
					t.Fatalf("HasDue = %t, Len = %d; expected %t, %d", expiryTracker.HasDue(now), expiryTracker.Len(), hasDue, len(model))
				}
			},
		})
	})
}

func TestLeaseThatOutlivesItsTTLThroughLeaderChangesIsOverdue(t *testing.T) {
	var expiryTracker ExpiryTracker
	expiryTracker.Restart(0, []Lease{{ID: 1, TTL: 10}, {ID: 2, TTL: 10}, {ID: 3, TTL: MaxTTL}})
	expiryTracker.StartTerm(8 * time.Second)
	expiryTracker.Renew(9*time.Second, 2, 1)
	if count := expiryTracker.CountOverdue(12 * time.Second); count != 1 || expiryTracker.HasDue(12*time.Second) {
		t.Fatalf("CountOverdue = %d, HasDue = %t; expected 1, false", count, expiryTracker.HasDue(12*time.Second))
	}
}

func TestGraceOfTheLongestTTLDoesNotOverflow(t *testing.T) {
	var expiryTracker ExpiryTracker
	expiryTracker.Add(0, Lease{ID: 1, TTL: MaxTTL})
	expiryTracker.Renew(0, 1, 1)
	expiryTracker.UpdateCarriers(0, func(uint64) CarrierHealth { return CarrierUnhealthy })
	if remaining, _, _ := expiryTracker.GetRemaining(time.Hour, 1); remaining != MaxTTL*time.Second || expiryTracker.HasDue(time.Hour) {
		t.Errorf("remaining=%v, HasDue=%t, expected the full TTL", remaining, expiryTracker.HasDue(time.Hour))
	}
}

func TestTableCloneIsIndependentAndRoundTrips(t *testing.T) {
	var table Table
	for id := int64(-500); id <= 500; id += 3 {
		table.Add(Lease{ID: id, TTL: 5, GrantIndex: 7})
	}
	clone, expected := table.Clone(), table.List()
	table.Remove(1)
	if table.Add(Lease{ID: 4, TTL: 9}) || table.Has(1) || table.Hash() == clone.Hash() {
		t.Fatal("the table accepted a duplicate ID, or a removal did not change it")
	}
	reader := wire.NewReader(AppendLeases(nil, clone.List()))
	table.Replace(ReadTable(reader))
	if err := reader.Finish(); err != nil || !slices.Equal(table.List(), expected) || table.Hash() != clone.Hash() {
		t.Fatalf("decoded %d leases with error %v, expected the %d of the clone and its hash", table.Len(), err, len(expected))
	}
}

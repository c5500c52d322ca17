package member

import (
	"log/slog"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/node/replica"
)

// Members take turns at long maintenance jobs by one flag in their probes. A member sets its flag when it sees no
// other, and waits for claimDuration. If it then sees the flag of a lower ID, it clears its own. Otherwise
// it has the turn once it sees no other flag.
//
// Invariants:
//   - Two members have the turn at once only if one is urgent, or if a probe takes longer than claimDuration.
//   - No member waits for longer than maxTurnWait, whatever its peers do. The turn affects only speed.

const (
	claimDuration = 50 * time.Millisecond
	// maxTurnWait exceeds the checkpoints of four peers with 10 million keys.
	maxTurnWait = 20 * time.Second
)

// maintenanceTurn implements storage.Turn.
type maintenanceTurn struct {
	id      uint64
	getTime func() time.Duration
	logger  *slog.Logger
	// findLowestClaim returns the lowest ID of a peer whose flag is set, or 0.
	findLowestClaim func() uint64
	publishClaim    func(isClaimed bool)
	// needsMemory reports whether a delayed trim could exhaust the quota.
	needsMemory func() bool

	isWaiting, isClaimed, isAcquired bool
	waitStartTime, claimTime         time.Duration
}

func (n *node) newMaintenanceTurn() *maintenanceTurn {
	return &maintenanceTurn{
		id: n.identity.ID, getTime: n.getTime, logger: n.logger, findLowestClaim: n.findLowestMaintenanceClaim,
		publishClaim: func(isClaimed bool) {
			n.replica.UpdateEnvironment(func(environment *replica.Environment) { environment.ClaimsMaintenance = isClaimed })
		},
		needsMemory: func() bool {
			sample := n.quota.takeSample()
			return sample.getShare(sample.stats.GetTotalUsage()) > maxDelayedTrimShare
		},
	}
}

// maxDelayedTrimShare is the share of the quota, with compacted history, above which no job waits.
const maxDelayedTrimShare = 0.9

// findLowestMaintenanceClaim ignores learners, of which there can be too many to wait for.
func (n *node) findLowestMaintenanceClaim() (lowestID uint64) {
	configuration := n.replica.GetRaftStatus().Configuration
	n.replica.VisitPeerReports(func(id uint64, report health.Report) {
		if report.ClaimsMaintenance && configuration.IsVoter(id) && (lowestID == 0 || id < lowestID) {
			lowestID = id
		}
	})
	return lowestID
}

// TryAcquire implements storage.Turn.
func (t *maintenanceTurn) TryAcquire(isUrgent bool) bool {
	if t.isAcquired {
		return true
	}
	now, lowestID := t.getTime(), t.findLowestClaim()
	if !t.isWaiting {
		t.isWaiting, t.waitStartTime = true, now
	}
	switch {
	case isUrgent || now-t.waitStartTime >= maxTurnWait || t.needsMemory():
		t.setClaim(true)
		t.isAcquired = true
	case !t.isClaimed:
		t.setClaim(lowestID == 0)
	case now-t.claimTime < claimDuration:
	case lowestID == 0:
		t.isAcquired = true
	case lowestID < t.id:
		t.setClaim(false)
	}
	return t.isAcquired
}

// Release implements storage.Turn.
func (t *maintenanceTurn) Release() {
	if t.isAcquired {
		t.logger.Debug("ended a turn at maintenance", "wait", t.claimTime-t.waitStartTime, "duration", t.getTime()-t.claimTime)
	}
	t.setClaim(false)
	t.isWaiting, t.isAcquired = false, false
}

func (t *maintenanceTurn) setClaim(isClaimed bool) {
	if isClaimed != t.isClaimed {
		t.isClaimed, t.claimTime = isClaimed, t.getTime()
		t.publishClaim(isClaimed)
	}
}

package member

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/state"
)

// disarmCheckTimeout bounds the wait of a disarm for the voters' levels.
const disarmCheckTimeout = time.Second

// isFutileDisarm reports whether the disarm of alarm would be followed at once by the same alarm, because too many voters are
// still full. Such a disarm is not proposed: each would admit the writes that wait for it, and give the reserve new room.
func (q *quota) isFutileDisarm(ctx context.Context, alarm state.Alarm) bool {
	n := q.node
	if alarm.Type != pb.AlarmType_NOSPACE || n.member.WaitLinearizable(ctx) != nil || !slices.Contains(n.machine.Alarms(), alarm) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, disarmCheckTimeout)
	defer cancel()
	configuration, appliedIndex := n.replica.GetRaftStatus().Configuration, n.machine.Applied().Index
	results := make(chan bool, len(configuration.Members))
	voterCount := 0
	for _, member := range configuration.Members {
		if !configuration.IsVoter(member.ID) {
			continue
		}
		voterCount++
		if member.ID == n.identity.ID {
			sample := q.takeSample()
			results <- sample.getLevel(q.toleratedFileBytes.Load()) == levelFull
		} else {
			go func() { results <- q.peers.isFullAt(ctx, member.ID, appliedIndex) }()
		}
	}
	counts := map[bool]int{}
	for counts[false] <= voterCount/2 && counts[true] < voterCount-voterCount/2 {
		counts[<-results]++
	}
	return counts[false] <= voterCount/2
}

// isFullAt asks the voter with id until it has space, or has applied appliedIndex. One that does not answer counts as in getClusterLevel.
func (p *quotaPeers) isFullAt(ctx context.Context, id, appliedIndex uint64) bool {
	for {
		encoded, err := p.client.call(ctx, id, nil)
		response, decodeErr := decodeQuotaResponse(encoded)
		switch {
		case err != nil || decodeErr != nil:
			return p.getPeer(id).getLevel(p.node.getTime(), appliedIndex) == levelFull
		case response.isDiskFull:
			return true
		case response.level != levelFull || response.appliedIndex >= appliedIndex:
			return response.level == levelFull
		case wait.Sleep(ctx, pausePollInterval) != nil:
			return false
		}
	}
}

package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

// changeCluster steps replicas on one goroutine, and records their requests for membership changes.
type changeCluster struct {
	t       *testing.T
	now     time.Duration
	members []*changeMember
	// requests has a function for each sent copy, which delivers it once more.
	requests       []func()
	dropsResponses bool
	// delaysRequests leaves their delivery to the test.
	delaysRequests bool
	// interceptFrame, unless it is nil, gets each frame instead of its receiver.
	interceptFrame func(kind frameKind, deliver func())
}

type changeMember struct {
	discardNetwork
	*Replica
	cluster               *changeCluster
	writeID               uint64
	isStopped, isDiskHung bool
	// A sync of the writes up to syncingID began at syncStartTime, and takes syncDuration.
	syncingID                   uint64
	syncStartTime, syncDuration time.Duration
}

func (m *changeMember) advanceSync(now time.Duration) {
	if m.syncDuration == 0 {
		m.ReportSynced(m.writeID)
	} else if now-m.syncStartTime >= m.syncDuration {
		m.ReportSynced(m.syncingID)
		m.syncingID, m.syncStartTime = m.writeID, now
	}
}

func (*changeMember) LogApplied() {}

func (*changeMember) GetAppendBudget() int64 { return 1 << 40 }

func (m *changeMember) Append(_ *raft.HardState, _ []*raft.Entry, writeID uint64) {
	m.writeID = writeID
}

func (m *changeMember) SendDatagram(to uint64, message []byte) { m.Send(to, message) }

func (m *changeMember) Send(to uint64, parts ...[]byte) bool {
	c := m.cluster
	if to > uint64(len(c.members)) || c.members[to-1].isStopped {
		return true
	}
	for reader := wire.NewReader(slices.Concat(parts...)); reader.Remaining() > 0; {
		_, kind := reader.Byte(), frameKind(reader.Byte())
		payload := reader.Raw(int(reader.Uint32()))
		frame := sealFrame(append(newFrame(kind, len(payload)), payload...))
		deliver := func() { c.members[to-1].HandleMessage(m.id, pool.Clone(frame)) }
		if c.interceptFrame != nil {
			c.interceptFrame(kind, deliver)
			continue
		}
		if kind == frameQuery {
			c.requests = append(c.requests, deliver)
			if c.delaysRequests {
				continue
			}
		}
		if kind != frameResponse || !c.dropsResponses {
			deliver()
		}
	}
	return true
}

// newChangeCluster returns a cluster that member 1 leads.
func newChangeCluster(t *testing.T, count uint64) *changeCluster {
	c := &changeCluster{t: t}
	var members []raft.Member
	for id := uint64(1); id <= count; id++ {
		members = append(members, raft.Member{ID: id, PeerURLs: []string{fmt.Sprint(id)}})
	}
	for _, listed := range members {
		machine, m := state.NewMachine(state.Config{}), &changeMember{cluster: c}
		t.Cleanup(machine.Close)
		m.Replica = New(Config{
			Raft: raft.Config{
				ID: listed.ID, Incarnation: listed.ID, FirstGeneration: listed.ID, IsInitialMember: true, InitialConfiguration: raft.NewConfiguration(members),
				Random: rand.New(rand.NewPCG(listed.ID, 1)), Logger: slog.New(slog.DiscardHandler),
			},
			MaxLearners: 1, Log: m, Machine: machine, Network: m,
		}, raft.Restored{}, 0)
		c.members = append(c.members, m)
	}
	c.runFor(2 * time.Second)
	c.moveLeader(1)
	return c
}

func (c *changeCluster) runFor(duration time.Duration) {
	for deadline := c.now + duration; c.now < deadline; c.now += TickInterval / 2 {
		for _, m := range c.members {
			if m.isStopped {
				continue
			}
			if !m.isDiskHung {
				m.advanceSync(c.now)
			}
			for m.Step(c.now); m.Applier().HasBacklog(); {
				if _, _, err := m.Applier().ApplyNext(nil); err != nil {
					c.t.Fatal(err)
				}
			}
		}
	}
}

func (c *changeCluster) moveLeader(id uint64) {
	c.t.Helper()
	if leader := c.members[0].GetLeader(); leader != id {
		c.members[leader-1].HandOff(id, "the test asked for it")
	}
	c.runFor(time.Second)
	if c.members[0].GetLeader() != id {
		c.t.Fatalf("the leader is %d, expected %d", c.members[0].GetLeader(), id)
	}
}

var errNoResponse = errors.New("not answered")

// startChange returns the variable that receives the result.
func (c *changeCluster) startChange(requester uint64, change raft.Change) *error {
	result := errNoResponse
	c.members[requester-1].ChangeMembership(change, func(_ Response, err error) { result = err })
	return &result
}

func (c *changeCluster) requireResult(result *error, expected error) {
	c.t.Helper()
	for errors.Is(*result, errNoResponse) {
		c.runFor(TickInterval)
	}
	if !errors.Is(*result, expected) {
		c.t.Fatalf("the change returned %v, expected %v", *result, expected)
	}
}

// requireCopiesHaveNoEffect delivers every earlier request again, in this term and in a later one of the same leader.
func (c *changeCluster) requireCopiesHaveNoEffect() {
	c.t.Helper()
	c.runFor(time.Second)
	expected := c.members[0].GetRaftStatus().Configuration
	for range 2 {
		for _, deliver := range c.requests {
			deliver()
			c.runFor(time.Second)
			if actual := c.members[0].GetRaftStatus().Configuration; actual != expected {
				c.t.Fatalf("a delayed request changed the members from %+v to %+v", expected.Members, actual.Members)
			}
		}
		c.moveLeader(2)
		c.moveLeader(1)
	}
}

func newUpdate(peerURL string) raft.Change {
	return raft.Change{Type: raft.ChangeUpdate, Member: raft.Member{ID: 3, PeerURLs: []string{peerURL}}}
}

func TestDelayedUpdateDoesNotUndoLaterOne(t *testing.T) {
	for _, laterRequester := range []uint64{1, 2} {
		c := newChangeCluster(t, 3)
		c.requireResult(c.startChange(2, newUpdate("first")), nil)
		c.requireResult(c.startChange(laterRequester, newUpdate("second")), nil)
		c.requireCopiesHaveNoEffect()
	}
}

func TestRejectedChangeDoesNotTakeEffectLater(t *testing.T) {
	for _, change := range []raft.Change{
		{Type: raft.ChangeRemove, Member: raft.Member{ID: 3}},
		{Type: raft.ChangeAdd, Member: raft.Member{ID: 9, PeerURLs: []string{"9"}}},
	} {
		c := newChangeCluster(t, 5)
		c.members[3].isStopped, c.members[4].isStopped = true, true
		c.runFor(time.Second)
		c.requireResult(c.startChange(2, change), raft.ErrQuorumLoss)
		c.members[3].isStopped, c.members[4].isStopped = false, false
		c.requireCopiesHaveNoEffect()
	}
}

func TestRejectedPromotionDoesNotTakeEffectLater(t *testing.T) {
	c, learner := newChangeCluster(t, 3), raft.Member{ID: 4, PeerURLs: []string{"4"}, IsLearner: true}
	c.requireResult(c.startChange(2, raft.Change{Type: raft.ChangeAdd, Member: learner}), nil)
	c.requireResult(c.startChange(2, raft.Change{Type: raft.ChangePromote, Member: learner}), raft.ErrLearnerNotReady)
	config, added := c.members[0].config, &changeMember{cluster: c}
	config.Raft.ID, config.Raft.Incarnation, config.Raft.FirstGeneration, config.Raft.IsInitialMember = 4, 4, 4, false
	config.Log, config.Machine, config.Network = added, state.NewMachine(state.Config{}), added
	t.Cleanup(config.Machine.Close)
	added.Replica = New(config, raft.Restored{DiskStatus: raft.DiskStale}, c.now)
	c.members = append(c.members, added)
	c.requireCopiesHaveNoEffect()
	c.requireResult(c.startChange(2, raft.Change{Type: raft.ChangePromote, Member: learner}), nil)
}

func TestChangeWithLostResponseIsNotRepeated(t *testing.T) {
	for _, leader := range []uint64{1, 3} {
		c := newChangeCluster(t, 3)
		c.dropsResponses = true
		result := c.startChange(2, newUpdate("first"))
		c.runFor(100 * time.Millisecond)
		c.requireResult(c.startChange(1, newUpdate("second")), nil)
		c.moveLeader(leader)
		c.dropsResponses = false
		c.requireResult(result, nil)
		if actual := c.members[1].GetRaftStatus().Configuration.FindMember(3).PeerURLs[0]; actual != "second" {
			t.Errorf("leader=%d: the peer URL is %q, expected that of the later update", leader, actual)
		}
	}
}

func TestChangeThatFormerLeaderMissedIsRequestedAgain(t *testing.T) {
	c := newChangeCluster(t, 3)
	c.members[0].isStopped = true
	c.requireResult(c.startChange(2, newUpdate("first")), nil)
}

func TestChangeIsNotRequestedAgainAfterImport(t *testing.T) {
	c := newChangeCluster(t, 3)
	c.members[0].isStopped = true
	result := c.startChange(2, newUpdate("first"))
	c.runFor(TickInterval)
	c.members[1].queries.findCurrentChange().attempt.hasSkippedEntries = true
	c.requireResult(result, rpctypes.ErrGRPCTimeout)
}

func TestRemovalIsRejectedBesideVoterThatCannotSync(t *testing.T) {
	removal := raft.Change{Type: raft.ChangeRemove, Member: raft.Member{ID: 2}}
	for name, selectFault := range map[string]func(*changeMember) *bool{
		"hung disk":    func(m *changeMember) *bool { return &m.isDiskHung },
		"just stopped": func(m *changeMember) *bool { return &m.isStopped },
	} {
		t.Run(name, func(t *testing.T) {
			c := newChangeCluster(t, 3)
			*selectFault(c.members[2]) = true
			c.requireResult(c.startChange(1, removal), raft.ErrQuorumLoss)
			c.requireResult(c.startChange(1, newUpdate("commits")), nil)
			*selectFault(c.members[2]) = false
			c.runFor(time.Second)
			c.requireResult(c.startChange(1, removal), nil)
		})
	}
}

func TestStoppedVoterIsRemovedBesideSlowDisks(t *testing.T) {
	const syncDuration = 2 * time.Second
	for delay := syncDuration / 10; delay < syncDuration; delay += syncDuration / 10 {
		c := newChangeCluster(t, 3)
		c.members[2].isStopped = true
		c.runFor(time.Second)
		// The sync that is in progress at the time of the request holds this change.
		c.members[0].isDiskHung, c.members[1].isDiskHung = true, true
		c.startChange(2, newUpdate("unsynced"))
		c.runFor(5 * TickInterval)
		for _, m := range c.members[:2] {
			m.isDiskHung, m.syncingID, m.syncStartTime, m.syncDuration = false, m.writeID, c.now, syncDuration
		}
		c.runFor(delay)
		c.requireResult(c.startChange(1, raft.Change{Type: raft.ChangeRemove, Member: raft.Member{ID: 3}}), nil)
	}
}

func TestConcurrentAdditionsObeyMaxLearners(t *testing.T) {
	c := newChangeCluster(t, 3)
	var results []*error
	for id := range uint64(3) {
		results = append(results, c.startChange(1+id, raft.Change{Type: raft.ChangeAdd, Member: raft.Member{ID: 7 + id, PeerURLs: []string{fmt.Sprint(7 + id)}, IsLearner: true}}))
	}
	for i, expected := range []error{nil, raft.ErrTooManyLearners, raft.ErrTooManyLearners} {
		c.requireResult(results[i], expected)
	}
}

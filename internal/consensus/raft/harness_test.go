package raft

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

// testDisk is the durable state of one member.
type testDisk struct {
	hardState HardState
	// entries follows baseIndex, which an import sets.
	baseIndex   uint64
	entries     []*Entry
	commitHint  uint64
	isImporting bool
	// observedIndex is the highest applied index of a source of the current import.
	observedIndex    uint64
	recoveries       []RecoveryEntry
	importRecoveries []RecoveryEntry
	// sequence counts syncs. It is 0 on an empty disk.
	sequence int
	nonce    uint64
}

func (d testDisk) clone() testDisk {
	d.entries = slices.Clone(d.entries)
	return d
}

func (d *testDisk) getLastIndex() uint64 { return d.baseIndex + uint64(len(d.entries)) }

type testWrite struct {
	id         uint64
	hardState  *HardState
	entries    []*Entry
	commitHint uint64
	dueTime    time.Duration
}

type testRead struct{ term, round, minIndex uint64 }

type testNode struct {
	id uint64
	// core is nil while the member is down.
	core                 *Core
	initialConfiguration *Configuration
	disk                 testDisk
	// marker is the disk's sequence at the last sync, or 0 after a reboot.
	marker       int
	writes       []testWrite
	syncLatency  time.Duration
	isDiskHung   bool
	isPaused     bool
	appliedIndex uint64
	reads        []testRead
	// startTime, unless zero, is the wall clock at the cluster's time 0.
	startTime time.Time
	// addresses has the machines that get this node's messages instead of the current ones.
	addresses map[uint64]*testNode
}

type testPacket struct {
	to *testNode
	// data is nil in a probe.
	data    []byte
	probe   Probe
	dueTime time.Duration
}

// testCluster runs cores over a simulated network and disks, and checks safety at every output.
type testCluster struct {
	t        testing.TB
	name     string
	random   *rand.Rand
	template Config
	now      time.Duration
	// stepDuration is the resolution of time. Members tick every 5 ms.
	stepDuration time.Duration
	nodes        []*testNode
	// replacedNodes has the former machines of members, which may keep running.
	replacedNodes []*testNode
	packets       []testPacket
	// route returns the delay of one message, or a negative value to drop it.
	route            func(*Message) time.Duration
	duplicatePercent int
	// ignoresFences makes every follower treat a heartbeat as release 0.5.0 does.
	ignoresFences bool
	// holdPercent is the chance that a process holds the cluster version at version.MinCluster.
	holdPercent int

	// committed[i] is the entry at index i+1, and commitTerms[i] the term of the member that first output it.
	committed          []*Entry
	commitTerms        []uint64
	leaderIncarnations map[uint64]uint64
	proposalCount      int
	confirmedReadCount int
	importCount        int
	// hasLostWrites is set by forgetCommitsAfter.
	hasLostWrites bool
}

// supportedExtension keeps a core from dropping a message that a test constructs.
var supportedExtension = Extension{MaxVersion: version.MaxCluster}

func newTestMember(id uint64) Member {
	return Member{ID: id, PeerURLs: []string{fmt.Sprintf("http://member-%d", id)}}
}

func newTestCluster(t testing.TB, voterCount int, seed uint64, template Config) *testCluster {
	c := &testCluster{
		t: t, name: fmt.Sprintf("seed=%d", seed), random: rand.New(rand.NewPCG(seed, 1)), template: template,
		stepDuration: time.Millisecond, leaderIncarnations: map[uint64]uint64{},
	}
	c.heal()
	initial := &Configuration{Version: version.MinCluster}
	for id := range uint64(voterCount) {
		member := newTestMember(id + 1)
		member.Generation = c.random.Uint64() | 1
		initial.Members = append(initial.Members, member)
	}
	for _, member := range initial.Members {
		node := c.addNode(initial)
		node.disk.nonce = member.Generation
		c.startCore(node, true)
		c.completeWrites(node, len(node.writes))
	}
	return c
}

// newRunningCluster returns a cluster whose leader has committed a command everywhere.
func newRunningCluster(t testing.TB, voterCount int, seed uint64, template Config) (*testCluster, *testNode) {
	c := newTestCluster(t, voterCount, seed, template)
	c.commitCommand()
	c.runFor(50 * time.Millisecond)
	return c, c.getLeader()
}

func (c *testCluster) failf(format string, arguments ...any) {
	c.t.Helper()
	report := fmt.Sprintf("%s at %v: %s", c.name, c.now, fmt.Sprintf(format, arguments...))
	for _, node := range c.listMachines() {
		if node.core != nil {
			status := node.core.Status()
			report += fmt.Sprintf("\nmember %d: %+v voters=%d resizing=%t disk=%+v named=%+v", node.id, status, status.Configuration.CountVoters(),
				status.Configuration.IsResizing, node.core.trust.getReport(), status.Configuration.FindMember(node.id))
		}
	}
	c.t.Fatal(report)
}

func (c *testCluster) addNode(configuration *Configuration) *testNode {
	node := &testNode{id: uint64(len(c.nodes) + 1), initialConfiguration: configuration, syncLatency: 2 * time.Millisecond}
	c.nodes = append(c.nodes, node)
	return node
}

func (c *testCluster) getNode(id uint64) *testNode { return c.nodes[id-1] }

func (c *testCluster) listMachines() []*testNode { return slices.Concat(c.nodes, c.replacedNodes) }

// replaceMachine gives the address of node to an empty machine, which it returns.
func (c *testCluster) replaceMachine(node *testNode) *testNode {
	replacement := &testNode{id: node.id, initialConfiguration: node.initialConfiguration, syncLatency: node.syncLatency}
	c.assignAddress(replacement)
	return replacement
}

// assignAddress makes node the current machine of its member.
func (c *testCluster) assignAddress(node *testNode) {
	c.replacedNodes = slices.DeleteFunc(append(c.replacedNodes, c.getNode(node.id)), func(other *testNode) bool { return other == node })
	c.nodes[node.id-1] = node
}

func (c *testCluster) getOtherNodes(excluded ...*testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return slices.Contains(excluded, node) })
}

// getLeader returns the running leader with the highest term, or nil.
func (c *testCluster) getLeader() *testNode {
	var leader *testNode
	for _, node := range c.nodes {
		if node.core != nil && node.core.role == RoleLeader && (leader == nil || node.core.term > leader.core.term) {
			leader = node
		}
	}
	return leader
}

func (c *testCluster) getPosition(index uint64) Position {
	position := Position{Index: index}
	if index > 0 {
		position.Term = c.committed[index-1].Term
	}
	for _, entry := range slices.Backward(c.committed[:index]) {
		if entry.Type == EntryConfiguration {
			position.Configuration, _ = DecodeConfiguration(entry.Data)
			break
		}
	}
	return position
}

func (c *testCluster) start(nodes ...*testNode) {
	for _, node := range nodes {
		c.startCore(node, false)
	}
}

func (c *testCluster) startCore(node *testNode, isInitialMember bool) {
	disk := &node.disk
	node.appliedIndex = max(disk.baseIndex, min(disk.commitHint, disk.getLastIndex()))
	restored := Restored{HardState: disk.hardState, Applied: c.getPosition(node.appliedIndex), IsImporting: disk.isImporting, Recoveries: disk.recoveries, ImportRecoveries: disk.importRecoveries}
	restored.Entries = slices.Clone(disk.entries[c.random.Uint64N(node.appliedIndex-disk.baseIndex+1):])
	switch {
	case disk.sequence == 0 || disk.sequence < node.marker:
		restored.DiskStatus = DiskStale
	case node.marker == 0:
		restored.DiskStatus = DiskUnverified
	}
	config := c.template
	disk.nonce = cmp.Or(disk.nonce, c.random.Uint64()|1)
	config.FirstGeneration = disk.nonce
	config.ReadWallClock = func() time.Time { return cmp.Or(node.startTime, time.Unix(1<<30, 0)).Add(c.now) }
	if c.holdPercent > 0 && c.random.IntN(100) < c.holdPercent {
		config.MaxVersion = version.MinCluster
	}
	config.ID, config.Incarnation, config.Random = node.id, c.random.Uint64()|1, c.random
	config.InitialConfiguration, config.IsInitialMember = node.initialConfiguration, isInitialMember
	node.core = New(config, restored, c.now)
	c.flush(node)
}

// crash stops processes and drops their unsynced writes.
func (c *testCluster) crash(nodes ...*testNode) {
	for _, node := range nodes {
		node.core, node.writes, node.reads, node.isPaused, node.isDiskHung = nil, nil, nil, false, false
	}
}

func (c *testCluster) cutPower(nodes ...*testNode) {
	c.crash(nodes...)
	for _, node := range nodes {
		node.marker = 0
	}
}

func (c *testCluster) erase(node *testNode) {
	c.crash(node)
	node.disk = testDisk{}
}

func (c *testCluster) heal() { c.block(func(*Message) bool { return false }) }

// block drops the messages that isBlocked selects and delivers the others in the next step.
func (c *testCluster) block(isBlocked func(*Message) bool) {
	c.route = func(message *Message) time.Duration {
		if isBlocked(message) {
			return -1
		}
		return 0
	}
}

func (c *testCluster) isolate(nodes ...*testNode) {
	c.block(func(m *Message) bool {
		return slices.Contains(nodes, c.getNode(m.From)) != slices.Contains(nodes, c.getNode(m.To))
	})
}

// flush executes the output of node.
func (c *testCluster) flush(node *testNode) {
	core := node.core
	if index := node.disk.observedIndex; core.isImporting && index > 0 && index <= uint64(len(c.committed)) {
		core.ObserveImportedEntry(LogEnd{index, c.committed[index-1].Term})
	}
	output := core.TakeOutput()
	node.disk.importRecoveries = core.ListImportRecoveries()
	if errors.Is(core.failure, ErrCommittedConflict) && !c.hasLostWrites {
		c.failf("member %d failed: %v", node.id, core.failure)
	}
	if output.HardState != nil && output.HardState.StopToken.Value != 0 {
		node.marker = 0
	}
	if output.WriteID != 0 {
		write := testWrite{output.WriteID, output.HardState, slices.Clone(output.Entries), node.appliedIndex, c.now + node.syncLatency}
		node.writes = append(node.writes, write)
	}
	for i := range output.Messages {
		message := &output.Messages[i]
		c.checkMessage(node, message)
		for isRepeated := true; isRepeated; isRepeated = c.random.IntN(100) < c.duplicatePercent {
			if delay := c.route(message); delay >= 0 {
				c.packets = append(c.packets, testPacket{cmp.Or(node.addresses[message.To], c.getNode(message.To)), AppendMessage(nil, message), Probe{}, c.now + delay})
			}
		}
	}
	for _, entry := range output.Committed {
		c.apply(node, entry)
		if entry.Type == EntryConfiguration {
			// This is replica.Log.LogApplied.
			node.writes = append(node.writes, testWrite{id: core.log.disk.lastWriteID, commitHint: entry.Index, dueTime: c.now + node.syncLatency})
		}
	}
	if core.role == RoleLeader {
		c.checkLeader(node)
	}
	c.checkReads(node)
}

// checkMessage verifies that nothing is promised before it is durable.
func (c *testCluster) checkMessage(node *testNode, message *Message) {
	durable := node.disk.hardState
	switch message.Type {
	case MessageVoteRequest, MessageVoteResponse:
		expectedVote := message.To
		if message.Type == MessageVoteRequest {
			expectedVote = node.id
		}
		if durable.Term < message.Term || (durable.Term == message.Term && durable.Vote != expectedVote) {
			c.failf("member %d sent %+v with durable state %+v", node.id, *message, durable)
		}
	case MessageStopResponse:
		// A token that was redeemed or replaced since is useless, and may be repeated.
		if token := (Token{message.To, message.Extension.Token}); slices.Contains(node.core.trust.heldTokens, token) && !slices.Contains(durable.HeldTokens, token) {
			c.failf("member %d issued a token that is not durable", node.id)
		}
	case MessageRedeemRequest:
		if durable.StopToken.Value != 0 {
			c.failf("member %d offered a token that is still on its disk", node.id)
		}
	case MessageRedeemResponse:
		if durable.DiskStatus != DiskVerified || slices.Contains(durable.HeldTokens, Token{message.To, message.Extension.Token}) {
			c.failf("member %d redeemed a token with durable state %+v", node.id, durable)
		}
	case MessageAppendResponse, MessageHeartbeatResponse:
		disk, log := &node.disk, &node.core.log
		index := message.DurableIndex
		isComparable := message.Term == node.core.term && index > max(disk.baseIndex, log.baseIndex)
		if index > disk.getLastIndex() || (isComparable && disk.entries[index-disk.baseIndex-1].Term != log.getTerm(index)) {
			c.failf("member %d acknowledged index %d, which is not on its disk", node.id, index)
		}
	}
}

func (c *testCluster) apply(node *testNode, entry *Entry) {
	node.appliedIndex++
	if entry.Index != node.appliedIndex {
		c.failf("member %d applied index %d, expected %d", node.id, entry.Index, node.appliedIndex)
	}
	if entry.Index > uint64(len(c.committed)) {
		c.committed, c.commitTerms = append(c.committed, entry), append(c.commitTerms, node.core.term)
	} else if expected := c.committed[entry.Index-1]; expected.Term != entry.Term || !bytes.Equal(expected.Data, entry.Data) {
		c.failf("member %d applied term %d at index %d, expected term %d", node.id, entry.Term, entry.Index, expected.Term)
	}
}

// checkLeader verifies that a term has one leader, which has all entries committed in earlier terms.
func (c *testCluster) checkLeader(node *testNode) {
	core := node.core
	term := core.term
	if incarnation, isKnown := c.leaderIncarnations[term]; isKnown {
		if incarnation != core.config.Incarnation {
			c.failf("term %d has two leaders", term)
		}
		return
	}
	c.leaderIncarnations[term] = core.config.Incarnation
	if current := core.members.getLatest().GetVersion(); current < version.MinCluster {
		c.failf("leader %d of term %d runs at cluster version %d", node.id, term, current)
	}
	for i, entry := range c.committed {
		if c.commitTerms[i] < term && entry.Index >= core.log.baseIndex && !core.log.contains(entry.Index, entry.Term) {
			c.failf("leader %d of term %d lacks committed index %d", node.id, term, entry.Index)
		}
	}
}

func (c *testCluster) requestRead(node *testNode) {
	if round := node.core.RequestConfirmation(); round != 0 {
		node.reads = append(node.reads, testRead{node.core.term, round, uint64(len(c.committed))})
	}
}

func (c *testCluster) checkReads(node *testNode) {
	round, index := node.core.GetConfirmation()
	node.reads = slices.DeleteFunc(node.reads, func(read testRead) bool {
		if read.term != node.core.term || read.round > round {
			return read.term != node.core.term
		}
		c.confirmedReadCount++
		if index < read.minIndex {
			c.failf("member %d confirmed a read at index %d, expected at least %d", node.id, index, read.minIndex)
		}
		return true
	})
}

// completeWrites makes the first count writes of node durable.
func (c *testCluster) completeWrites(node *testNode, count int) {
	if count == 0 {
		return
	}
	lastID := node.writes[count-1].id
	persistWrites(node, count)
	node.updateMarker()
	node.core.ReportSynced(lastID)
	c.flush(node)
}

func (n *testNode) updateMarker() {
	if n.core.stop.token.Value == 0 {
		n.marker = n.disk.sequence
	}
}

func persistWrites(node *testNode, count int) {
	disk := &node.disk
	for _, write := range node.writes[:count] {
		if write.hardState != nil {
			disk.hardState = *write.hardState
		}
		if len(write.entries) > 0 {
			disk.entries = append(disk.entries[:write.entries[0].Index-1-disk.baseIndex], write.entries...)
		}
		disk.commitHint = max(disk.commitHint, write.commitHint)
		disk.sequence++
	}
	node.writes = node.writes[count:]
}

// sendProbes routes each probe like a heartbeat, and reports twice its delay as the round trip.
func (c *testCluster) sendProbes(node *testNode) {
	for _, peer := range node.core.peers {
		probe := Probe{
			From: node.id, Incarnation: node.core.config.Incarnation, Term: node.core.term, AppliedIndex: node.appliedIndex, IsServing: node.core.trust.isPromoted,
		}
		if writes := node.core.log.disk.pendingWrites; len(writes) > 0 {
			probe.PendingSyncAge = node.core.clock - writes[0].startTime
		}
		if delay := c.route(&Message{Type: MessageHeartbeat, From: node.id, To: peer.id, Incarnation: probe.Incarnation}); delay >= 0 {
			probe.RoundTrip, probe.MinRoundTrip = 2*delay, 2*delay
			c.packets = append(c.packets, testPacket{cmp.Or(node.addresses[peer.id], c.getNode(peer.id)), nil, probe, c.now + delay})
		}
	}
}

func (c *testCluster) step() {
	c.now += c.stepDuration
	var duePackets []testPacket
	c.packets = slices.DeleteFunc(c.packets, func(packet testPacket) bool {
		isDue := packet.dueTime <= c.now && !packet.to.isPaused
		if isDue {
			duePackets = append(duePackets, packet)
		}
		return isDue
	})
	for _, packet := range duePackets {
		if node := packet.to; node.core != nil && packet.data == nil {
			node.core.ObserveProbe(c.now, packet.probe)
		} else if node.core != nil {
			message, err := DecodeMessage(packet.data)
			if err != nil {
				c.failf("%v", err)
			}
			if c.ignoresFences && message.Type == MessageHeartbeat {
				message.Index = 0
			}
			node.core.Step(c.now, message)
			if c.random.IntN(2) == 0 {
				c.flush(node)
			}
		}
	}
	for _, node := range c.listMachines() {
		if node.core == nil || node.isPaused {
			continue
		}
		if c.now%(5*time.Millisecond) == 0 {
			node.core.Tick(c.now)
		}
		if c.now%(10*time.Millisecond) == 0 {
			c.sendProbes(node)
		}
		c.flush(node)
		dueCount := 0
		for !node.isDiskHung && dueCount < len(node.writes) && node.writes[dueCount].dueTime <= c.now {
			dueCount++
		}
		c.completeWrites(node, dueCount)
		if node.core.stop.isStopped() {
			c.crash(node)
		}
	}
}

// stepImport advances the import of node, if it needs one, from source.
func (c *testCluster) stepImport(node, source *testNode) {
	if node.core == nil || source.core == nil || source.core.isImporting || node.isDiskHung {
		return
	}
	disk, status := &node.disk, node.core.Status()
	if !status.IsImporting {
		if status.NeedsSnapshot {
			node.core.BeginImport()
			c.completeWrites(node, len(node.writes))
			disk.isImporting, disk.observedIndex = true, max(source.appliedIndex, node.appliedIndex)
		}
		return
	}
	observed := c.getPosition(disk.observedIndex)
	source.core.ObserveCommitted(observed.Index, observed.Term)
	c.flush(source)
	if source.appliedIndex < max(disk.observedIndex, status.MinSnapshotIndex, 1) {
		return
	}
	c.completeWrites(node, len(node.writes))
	position := c.getPosition(source.appliedIndex)
	if offset := position.Index - disk.baseIndex; offset > uint64(len(disk.entries)) || (offset > 0 && disk.entries[offset-1].Term != position.Term) {
		disk.entries = nil
	} else {
		disk.entries = disk.entries[offset:]
	}
	disk.baseIndex, disk.isImporting, node.appliedIndex = position.Index, false, position.Index
	disk.sequence++
	node.updateMarker()
	c.importCount++
	node.core.FinishImport(position)
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.step()
	}
}

// runWithLoad proposes one command of dataBytes per step to whichever member leads.
func (c *testCluster) runWithLoad(duration time.Duration, dataBytes int) {
	for end := c.now + duration; c.now < end; c.step() {
		if leader := c.getLeader(); leader != nil {
			_ = c.propose(leader, dataBytes) // ErrBusy is back pressure.
		}
	}
}

// runUntil returns the time that it took for isDone to hold.
func (c *testCluster) runUntil(description string, timeout time.Duration, isDone func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for !isDone() {
		if c.now-start > timeout {
			c.failf("timeout=%v waiting until %s", timeout, description)
		}
		c.step()
	}
	return c.now - start
}

func (c *testCluster) propose(node *testNode, dataBytes int) error {
	c.proposalCount++
	return node.core.Propose(fmt.Appendf(make([]byte, dataBytes), "%d", c.proposalCount))
}

// commitCommand proposes to each leader in turn until a command is committed, and returns the time taken.
func (c *testCluster) commitCommand() time.Duration {
	c.t.Helper()
	var index, term uint64
	return c.runUntil("a command is committed", 10*time.Second, func() bool {
		if index != 0 && uint64(len(c.committed)) >= index && c.committed[index-1].Term == term {
			return true
		}
		if leader := c.getLeader(); leader != nil && leader.core.term != term && c.propose(leader, 0) == nil {
			index, term = leader.core.log.getLastIndex(), leader.core.term
		}
		return false
	})
}

// expectNoLeader runs for three seconds and fails if any member wins an election.
func (c *testCluster) expectNoLeader() {
	c.t.Helper()
	leaderCount := len(c.leaderIncarnations)
	c.runFor(3 * time.Second)
	if len(c.leaderIncarnations) != leaderCount || c.getLeader() != nil {
		c.failf("expected no leader")
	}
}

func (c *testCluster) expectLeader(expected *testNode, term uint64) {
	c.t.Helper()
	if c.getLeader() != expected || expected.core.term != term {
		c.failf("expected leader %d in term %d", expected.id, term)
	}
}

func (c *testCluster) waitUntilPromoted(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		c.runUntil(fmt.Sprintf("member %d is promoted", node.id), 5*time.Second, func() bool {
			if leader := c.getLeader(); leader != nil {
				for _, importer := range nodes {
					c.stepImport(importer, leader)
				}
			}
			return node.core.trust.isPromoted && node.disk.hardState.DiskStatus == DiskVerified
		})
	}
}

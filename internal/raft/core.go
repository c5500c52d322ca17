// Package raft is the consensus state machine. It has no I/O, clock or
// goroutine: the caller feeds it ticks, messages and sync completions, and
// executes its Output. docs/consensus.md describes the rules.
package raft

import (
	"log/slog"
	"math/rand/v2"
	"time"
)

// Config holds a core's parameters. A zero duration or size selects the default.
type Config struct {
	ID uint64
	// Incarnation identifies this process. It is random and not 0.
	Incarnation uint64
	// InitialConfiguration applies until the state machine or the log has one.
	InitialConfiguration *Configuration
	// IsFounder says that this very process formed the cluster, so that its
	// empty disk is complete. It overrides Restored.DiskStatus.
	IsFounder bool
	Random    *rand.Rand
	// Logger may be nil.
	Logger *slog.Logger

	// HeartbeatInterval defaults to 20 ms.
	HeartbeatInterval time.Duration
	// ElectionTimeout defaults to 200 ms. Each timeout is drawn from 1 to 1.5 times this value.
	ElectionTimeout time.Duration
	// MaxLogBytes bounds the entries kept in memory for followers. It defaults to 512 MiB.
	MaxLogBytes int
	// MaxUnsyncedBytes bounds the entries that await the local disk. It defaults to 256 MiB.
	MaxUnsyncedBytes int
	// MaxInflightBytes bounds the entries sent to one follower and not yet received. It defaults to 16 MiB.
	MaxInflightBytes int
	// MaxAppendBytes bounds the entries of one message, which holds at least one. It defaults to 1 MiB.
	MaxAppendBytes int
}

// Restored is the state that storage recovered.
type Restored struct {
	HardState HardState
	// DiskStatus is the restart marker's verdict. The core uses the less
	// trusted of it and HardState.DiskStatus.
	DiskStatus DiskStatus
	Applied    Position
	// Entries is contiguous and starts at or before Applied.Index+1. All of it is durable.
	Entries     []*Entry
	IsImporting bool
}

// Output is the work that the caller must do. Its slices are valid until the
// next call of any method that changes the core; the entries stay valid.
type Output struct {
	// HardState, if not nil, and then Entries go to the log, in this order and
	// after those of earlier outputs. Entries may overwrite a suffix.
	HardState *HardState
	Entries   []*Entry
	// WriteID is 0 if there is nothing to write. Otherwise the caller passes
	// it, or a later one, to ReportSynced once the write is durable.
	WriteID uint64
	// Messages are sent at once, without waiting for the write.
	Messages []Message
	// Committed entries are applied in order. They may not be durable locally yet.
	Committed []*Entry
}

// Core is one member's consensus state. It is not safe for concurrent use.
type Core struct{}

// New returns a follower, or the leader of a one-member cluster.
func New(config Config, restored Restored, now time.Duration) *Core { panic("not implemented") }

// Tick advances time. Call it at least once per heartbeat interval; 5 to 10 ms is best.
func (c *Core) Tick(now time.Duration) { panic("not implemented") }

// Step handles a message from a peer. The core takes ownership of its entries.
func (c *Core) Step(now time.Duration, message Message) { panic("not implemented") }

// ReportSynced says that all writes up to writeID are durable.
func (c *Core) ReportSynced(writeID uint64) { panic("not implemented") }

// ReportLinkReset says that sequenced messages to peer may have been lost.
func (c *Core) ReportLinkReset(peer uint64) { panic("not implemented") }

// TakeOutput returns the work that has accumulated since the last call.
func (c *Core) TakeOutput() Output { panic("not implemented") }

// Status returns the current state without allocating.
func (c *Core) Status() Status { panic("not implemented") }

// AppendProgress appends the leader's view of each other member, in ID order.
func (c *Core) AppendProgress(destination []Progress) []Progress { panic("not implemented") }

// Propose appends a command entry. It returns ErrNotLeader, ErrBusy or nil.
func (c *Core) Propose(data []byte) error { panic("not implemented") }

// ProposeChange appends a configuration entry, unless the log already reflects change.
func (c *Core) ProposeChange(change Change) error { panic("not implemented") }

// RequestConfirmation returns a round that starts after this call, or 0 unless
// this member leads. Rounds ascend over the life of a core, and a round is
// confirmed only in the term that returned it: drop waiters when the term or role changes.
func (c *Core) RequestConfirmation() (round uint64) { panic("not implemented") }

// GetConfirmation returns the latest round in which a quorum confirmed this
// leader, and an index that is at least every index committed before that round
// started. Both are 0 until an entry of the leader's term is committed.
func (c *Core) GetConfirmation() (round, index uint64) { panic("not implemented") }

// StartHandoff passes leadership to the first of successors that can take it.
// It reports whether a handoff is now in progress.
func (c *Core) StartHandoff(now time.Duration, successors []uint64) bool { panic("not implemented") }

// SetDegraded makes the member decline leadership, for a limited time per election.
func (c *Core) SetDegraded(isDegraded bool) { panic("not implemented") }

// BeginImport stops the member from campaigning, accepting entries and
// outputting committed entries until FinishImport.
func (c *Core) BeginImport() { panic("not implemented") }

// FinishImport moves the log to position, where the state machine durably is.
func (c *Core) FinishImport(position Position) { panic("not implemented") }

// ObserveCommitted says that the entry with index and term is committed.
func (c *Core) ObserveCommitted(index, term uint64) { panic("not implemented") }

// AcceptUnverifiedDisks lets this member win one election with a bare
// majority that includes unverified disks.
func (c *Core) AcceptUnverifiedDisks() { panic("not implemented") }

// Message is the unit of communication between cores.
type Message struct {
	From, To uint64
	Entries  []*Entry
}

// IsDatagram reports whether the message travels as a datagram and not on the sequenced channel.
func (m *Message) IsDatagram() bool { panic("not implemented") }

// GetSizeBound returns an upper bound of the length of the message's encoding.
func (m *Message) GetSizeBound() int { panic("not implemented") }

// AppendMessage appends the encoding of message.
func AppendMessage(destination []byte, message *Message) []byte { panic("not implemented") }

// DecodeMessage decodes the output of AppendMessage. Entry data aliases data.
func DecodeMessage(data []byte) (Message, error) { panic("not implemented") }

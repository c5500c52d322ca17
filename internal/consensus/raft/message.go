package raft

import (
	"encoding/binary"
	"fmt"
	"math"

	"steadykv.example/steadykv/internal/base/wire"
)

// MessageType selects the meaning of a Message.
type MessageType uint8

const (
	// MessageAppend carries the leader's Entries that follow (Index, LogTerm).
	MessageAppend MessageType = iota + 1
	// MessageAppendResponse reports a follower's progress. With FlagRejected,
	// (Index, LogTerm) is its last entry that can match the leader's log.
	MessageAppendResponse
	// MessageTail passes the leader's entries from a follower to a handoff's successor.
	MessageTail
	// MessageHeartbeat is the first datagram type. It has no log position. Index, unless 0, requests a fence at that entry.
	MessageHeartbeat
	// MessageHeartbeatResponse repeats a follower's progress. Index, unless 0, confirms a fence. Epoch counts
	// the other voters with a working link to the sender, except the leader, and LogTerm those of them whose disk is stalled. Release 0.5.0 sets none of the three.
	MessageHeartbeatResponse
	// MessagePreVoteRequest asks whether the receiver would vote in the sender's
	// next term. (Index, LogTerm) is the sender's last entry, and Round numbers the poll.
	MessagePreVoteRequest
	// MessagePreVoteResponse answers poll number Round. (Index, LogTerm) is the
	// sender's last entry.
	MessagePreVoteResponse
	// MessageVoteRequest asks for a vote. (Index, LogTerm) is the sender's last entry.
	MessageVoteRequest
	// MessageVoteResponse grants a vote. Round is the sender's Unix time in microseconds, or 0 from release 0.4.0. A rejection is not sent.
	// Epoch is the sender's RevisionRecord.GetRecordedRevision, and Index its recorded commit if the candidate's log lacks that. Both are 0 from release 0.5.0.
	MessageVoteResponse
	// MessageHandoff asks the receiver to succeed the leader, whose log ends at Index.
	MessageHandoff
	// MessageResign says that the leader of Term has stepped down.
	MessageResign
	// MessageMembershipQuery asks for MessageRemoved, if that applies.
	MessageMembershipQuery
	// MessageRemoved says that the receiver's removal is committed.
	MessageRemoved
	// MessageAcceptDisk passes on the operator's command, for the action in Extension.Recovery. Round is its age
	// in nanoseconds, and (Index, LogTerm) ends the shortest log that the accepted disk may elect. Epoch is the ID of its member, or 0.
	MessageAcceptDisk
	// MessageMismatchedDisk tells the disk whose newest generation is Extension.MismatchedGeneration
	// to become stale and to continue Extension.NamedGeneration.
	MessageMismatchedDisk
	// MessageStopRequest says that the sender is stopping, and asks whether the receiver can hold a token.
	MessageStopRequest
	// MessageStopResponse has FlagRejected if it cannot. Extension.Token, unless 0, is a durable token.
	MessageStopResponse
	// MessageRedeemRequest offers Extension.Token to its holder.
	MessageRedeemRequest
	// MessageRedeemResponse says that the holder had Extension.Token, and has durably deleted it.
	MessageRedeemResponse
	// MessageFeedRequest subscribes to the committed entries after Index, or ends the subscription with FlagRejected. It needs cluster version 4.
	MessageFeedRequest
	// MessageFeed is a source's MessageAppend on behalf of LeaderID, and is no datagram. Round counts the resets of the source's
	// route to the leader. With FlagRejected it rejects a subscription.
	MessageFeed
	messageTypeCount
)

// MessageFlags is a set of boolean fields of a Message.
type MessageFlags uint32

const (
	// FlagPromoted is the sender's Status.IsPromoted.
	FlagPromoted MessageFlags = 1 << iota
	// FlagImporting is the sender's Status.IsImporting.
	FlagImporting
	// FlagNeedsSnapshot is the sender's Status.NeedsSnapshot.
	FlagNeedsSnapshot
	// FlagUnhealthy says that the sender is degraded or that its disk is stalled. A pre-vote
	// response omits it for a member that is only degraded, because that one votes and can lead.
	FlagUnhealthy
	// FlagRejected marks a rejected append, pre-vote or stop request.
	FlagRejected
	// FlagHasLeader marks a pre-vote response from a member that hears a leader.
	FlagHasLeader
	// FlagHandoff marks a request for a vote or pre-vote that the leader asked for.
	FlagHandoff
	// FlagTwoVoters marks a request for a vote or pre-vote in a cluster of two voters, after the operator's command.
	// Release 0.4.0 sets it without that command too.
	FlagTwoVoters
	// FlagProbe marks an append that needs an immediate response.
	FlagProbe
	// FlagLogStart marks an append before which the leader has no entries.
	FlagLogStart
	// FlagLacksGeneration says that the sender has yet to sync the generation that its promotion must name.
	FlagLacksGeneration
	// FlagAccepted says that the operator makes the sender's disk count as verified, even if it is stale or mismatched.
	FlagAccepted
	// FlagCannotCampaign marks a pre-vote request that only serves Status.Recovery.
	FlagCannotCampaign
	// FlagNeedsToken marks a stop request that asks for a token, and a stop response
	// from a member whose disk is stalled, so that the others cannot commit with it.
	FlagNeedsToken

	// FlagHasExtension says that the message has an Extension.
	FlagHasExtension MessageFlags = 1 << 14
	// FlagReadsExtension is always set. Release 0.4.0 requires it.
	FlagReadsExtension MessageFlags = 1 << 15
	// FlagUnverifiedAccepted says that the operator makes the sender's unverified disk count as
	// verified, unless it is mismatched. It overrides FlagAccepted.
	FlagUnverifiedAccepted MessageFlags = 1 << 16
	// FlagHasFreeBuffer says that WindowBytes exceeds three quarters of the sender's MaxUnsyncedBytes.
	FlagHasFreeBuffer MessageFlags = 1 << 17
	// FlagUnsyncedStatus says that the sender's disk is verified, but that a crash would restore its earlier status.
	FlagUnsyncedStatus MessageFlags = 1 << 18
	// FlagFed says that the sender subscribes to a source, and needs no entries from the leader.
	FlagFed MessageFlags = 1 << 19
	// FlagIsolatedFromGroup marks a feed request of a learner that reaches voters, but no learner that may feed it.
	FlagIsolatedFromGroup MessageFlags = 1 << 20
	// FlagStalledLink marks a response of a follower whose sequenced messages have long not reached the leader.
	FlagStalledLink MessageFlags = 1 << 21

	acceptanceFlags = FlagAccepted | FlagUnverifiedAccepted
)

func (f MessageFlags) selectIf(condition bool) MessageFlags {
	if condition {
		return f
	}
	return 0
}

// has reports whether any of flags is set.
func (f MessageFlags) has(flags MessageFlags) bool { return f&flags != 0 }

// Message is the unit of communication between cores. Any message may be lost,
// duplicated, delayed or reordered.
type Message struct {
	Type       MessageType
	DiskStatus DiskStatus
	Reason     LeaderChangeReason
	Flags      MessageFlags

	From, To uint64
	// Incarnation is the sender's. ToIncarnation, unless 0, restricts the
	// message to that incarnation of the receiver.
	Incarnation, ToIncarnation uint64
	// Term is always the sender's current term.
	Term uint64
	// LeaderID and LeaderIncarnation identify the leader of Term. Only a MessageFeed has them.
	LeaderID, LeaderIncarnation uint64

	Index, LogTerm uint64
	CommitIndex    uint64
	// ReceivedIndex ends the prefix of a follower's log that matches the leader's.
	ReceivedIndex uint64
	// DurableIndex is the durable part of that prefix. From the leader, it is the
	// highest value that any incarnation of the receiver reported in this term.
	DurableIndex uint64
	// ReplicatedIndex is an index that every member has on disk.
	ReplicatedIndex uint64
	// Round is the leader's confirmation round, which followers echo.
	Round uint64
	// Epoch counts the leader's rewinds for this follower. A rejection echoes it. In a subscription, the learner counts and the source echoes.
	Epoch uint64
	// WindowBytes is the free space of a follower's buffer of unsynced entries.
	WindowBytes uint64

	Extension Extension
	Entries   []*Entry
}

// IsDatagram reports whether the message travels as a datagram and not on the sequenced channel.
func (m *Message) IsDatagram() bool { return m.Type >= MessageHeartbeat && m.Type != MessageFeed }

func (m *Message) getIDFields() [4]*uint64 {
	return [...]*uint64{&m.From, &m.To, &m.Incarnation, &m.ToIncarnation}
}

func (m *Message) getVarintFields() [10]*uint64 {
	return [...]*uint64{
		&m.Term, &m.Index, &m.LogTerm, &m.CommitIndex, &m.ReceivedIndex, &m.DurableIndex,
		&m.ReplicatedIndex, &m.Round, &m.Epoch, &m.WindowBytes,
	}
}

// GetSizeBound returns an upper bound of the length of the message's encoding.
func (m *Message) GetSizeBound() int {
	size := m.GetHeaderSizeBound()
	for _, entry := range m.Entries {
		size += len(entry.Data)
	}
	return size
}

// GetHeaderSizeBound is GetSizeBound without the data of the entries.
func (m *Message) GetHeaderSizeBound() int {
	return 4 + 6*8 + 12*binary.MaxVarintLen64 + m.Extension.getSizeBound() + len(m.Entries)*(1+2*binary.MaxVarintLen64)
}

// AppendMessage appends the encoding of message:
//
//	version byte | type byte | disk status byte | reason byte | flags uvarint
//	From, To, Incarnation, ToIncarnation: uint64 each
//	only for MessageFeed: LeaderID uint64 | LeaderIncarnation uint64
//	Term, and Index to WindowBytes in declaration order: uvarint each
//	extension, only with FlagHasExtension
//	entry count uvarint | per entry: term uvarint | type byte | length uvarint | data
//
// Entry indexes are implicit: they follow Index.
func AppendMessage(destination []byte, message *Message) []byte {
	destination = appendMessageHeader(destination, message)
	for _, entry := range message.Entries {
		destination = append(appendEntryHeader(destination, entry), entry.Data...)
	}
	return destination
}

// minSharedEntryBytes is the size from which a part of its own is cheaper than a copy.
const minSharedEntryBytes = 512

// AppendMessageParts appends slices whose concatenation is AppendMessage(prefix,
// message). They alias the data of large entries instead of copying it.
func AppendMessageParts(parts [][]byte, prefix []byte, message *Message) [][]byte {
	headers := appendMessageHeader(prefix, message)
	for _, entry := range message.Entries {
		headers = appendEntryHeader(headers, entry)
		if len(entry.Data) >= minSharedEntryBytes {
			parts, headers = append(parts, headers, entry.Data), headers[len(headers):]
		} else {
			headers = append(headers, entry.Data...)
		}
	}
	if len(headers) > 0 {
		parts = append(parts, headers)
	}
	return parts
}

func appendEntryHeader(destination []byte, entry *Entry) []byte {
	destination = append(binary.AppendUvarint(destination, entry.Term), byte(entry.Type))
	return binary.AppendUvarint(destination, uint64(len(entry.Data)))
}

func appendMessageHeader(destination []byte, message *Message) []byte {
	destination = append(destination, formatVersion, byte(message.Type), byte(message.DiskStatus), byte(message.Reason))
	destination = binary.AppendUvarint(destination, uint64(message.Flags))
	for _, field := range message.getIDFields() {
		destination = binary.LittleEndian.AppendUint64(destination, *field)
	}
	if message.Type == MessageFeed {
		destination = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(destination, message.LeaderID), message.LeaderIncarnation)
	}
	for _, field := range message.getVarintFields() {
		destination = binary.AppendUvarint(destination, *field)
	}
	if message.Flags.has(FlagHasExtension) {
		destination = appendExtension(destination, &message.Extension)
	}
	return binary.AppendUvarint(destination, uint64(len(message.Entries)))
}

// DecodeMessage decodes the output of AppendMessage. Entry data aliases data.
func DecodeMessage(data []byte) (Message, error) {
	reader := wire.NewReader(data)
	readVersion(reader)
	message := Message{
		Type: MessageType(reader.Byte()), DiskStatus: readDiskStatus(reader),
		Reason: LeaderChangeReason(reader.Byte()), Flags: MessageFlags(reader.Uvarint()),
	}
	if message.Type == 0 || message.Type >= messageTypeCount || message.Reason >= reasonCount {
		reader.Fail(fmt.Sprintf("unknown message type %d or reason %d", message.Type, message.Reason))
	}
	for _, field := range message.getIDFields() {
		*field = reader.Uint64()
	}
	if message.Type == MessageFeed {
		message.LeaderID, message.LeaderIncarnation = reader.Uint64(), reader.Uint64()
	}
	for _, field := range message.getVarintFields() {
		*field = reader.Uvarint()
		if *field > math.MaxInt64 {
			reader.Fail("counter exceeds 63 bits")
		}
	}
	if message.Flags.has(FlagHasExtension) {
		message.Extension = readExtension(reader)
	}
	message.Entries = readEntries(reader, &message)
	if err := reader.Finish(); err != nil {
		return Message{}, fmt.Errorf("decode consensus message: %w", err)
	}
	return message, nil
}

func readEntries(reader *wire.Reader, message *Message) []*Entry {
	const minEncodedEntryBytes = 3
	count := reader.Count()
	if count > reader.Remaining()/minEncodedEntryBytes {
		reader.Fail("entry count exceeds the remaining bytes")
	}
	if count == 0 || reader.Err() != nil {
		return nil
	}
	values, entries := make([]Entry, count), make([]*Entry, count)
	previousTerm := message.LogTerm
	for i := range values {
		entry := &values[i]
		*entry = Entry{Index: message.Index + 1 + uint64(i), Term: reader.Uvarint(), Type: EntryType(reader.Byte()), Data: reader.Bytes()}
		if entry.Term < previousTerm || entry.Term > message.Term || entry.Type > EntryConfiguration {
			reader.Fail(fmt.Sprintf("entry %d has invalid term %d or type %d", entry.Index, entry.Term, entry.Type))
		} else if entry.Type == EntryConfiguration {
			if _, err := DecodeConfiguration(entry.Data); err != nil {
				reader.Fail(err.Error())
			}
		}
		if reader.Err() != nil {
			return nil
		}
		previousTerm, entries[i] = entry.Term, entry
	}
	return entries
}

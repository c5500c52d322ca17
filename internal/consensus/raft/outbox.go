package raft

import "steadykv.example/steadykv/internal/base/version"

// outbox queues the messages of the next Output. A message describes the sender's term, disk and health
// as of stampMessage, so one that waits for a sync still has the status under which it was decided.
type outbox struct {
	*memberState

	// messages is the next output; spareMessages is the previous one, for reuse.
	messages, spareMessages []Message
}

// send queues message with the sender's identity, term and state.
func (o *outbox) send(message Message) {
	o.messages = append(o.messages, o.stampMessage(message))
}

func (o *outbox) stampMessage(message Message) Message {
	return o.stampWithReport(message, o.trust.getReport())
}

// stampVote is stampMessage for the response to request, which asks for a vote or a pre-vote.
func (o *outbox) stampVote(response Message, request *Message) Message {
	return o.stampWithReport(response, o.trust.newReport(o.trust.getVoteStatus(LogEnd{request.Index, request.LogTerm})))
}

func (o *outbox) stampWithReport(message Message, report diskReport) Message {
	message.From, message.Incarnation = o.config.ID, o.config.Incarnation
	message.Term, message.DiskStatus = o.term, report.diskStatus
	isUnhealthy := o.isUnhealthy()
	if message.Type == MessagePreVoteResponse {
		isUnhealthy = o.isStalledOrDemoted()
	}
	message.Flags |= report.flags | FlagImporting.selectIf(o.isImporting) | FlagFed.selectIf(o.isFedLearner()) |
		FlagUnhealthy.selectIf(isUnhealthy) | FlagNeedsSnapshot.selectIf(o.minSnapshotIndex != 0)
	o.addExtension(&message)
	return message
}

func (o *outbox) addExtension(message *Message) {
	message.Flags |= FlagReadsExtension | FlagHasExtension
	message.Extension.MinVersion, message.Extension.MaxVersion = o.members.getCommitted().GetVersion(), o.config.MaxVersion
	message.Extension.Generations = o.trust.generations
	if message.IsDatagram() {
		message.Extension.Release = version.Release
	}
}

// notifyIfRemoved reports whether the removal of id is committed, and tells that member.
func (o *outbox) notifyIfRemoved(id uint64) bool {
	isRemoved := o.isRemovalCommitted(id)
	if isRemoved {
		o.send(Message{Type: MessageRemoved, To: id})
	}
	return isRemoved
}

// sendStamped queues a result of stampMessage.
func (o *outbox) sendStamped(message Message) { o.messages = append(o.messages, message) }

// takeMessages returns the queued messages, which are valid until the next call.
func (o *outbox) takeMessages() []Message {
	messages := o.messages
	clear(o.spareMessages)
	o.messages, o.spareMessages = o.spareMessages[:0], messages
	return messages
}

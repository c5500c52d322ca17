package raft

import (
	"encoding/binary"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
)

// Extension is the part of a Message to which a release can add fields. It is
// encoded only with FlagHasExtension, which this release always sets.
type Extension struct {
	// MinVersion is the sender's committed cluster version. MaxVersion is the
	// highest one that it supports and that its operator allows.
	MinVersion, MaxVersion version.Cluster
	// Release is the sender's. Only datagrams carry it.
	Release string
	// Generations is the list of the sender's disk, oldest first. It is immutable.
	Generations []uint64
	// Recovery is the sender's in a pre-vote response. MessageType describes the other uses of these fields.
	Recovery                                     RecoveryAction
	Token, NamedGeneration, MismatchedGeneration uint64
	// RecoveryEntry is that of the leader's configuration, in an append with FlagLogStart. In a poll
	// or its response, unless zero, it starts a suffix of the sender's log that holds no write.
	RecoveryEntry RecoveryEntry
	// EarlierRecoveries is that of the leader's configuration, in an append with FlagLogStart. It is immutable.
	EarlierRecoveries []RecoveryEntry
	// AccessDigest is the sender's argument of SetAccessDigest, in a poll or its response.
	AccessDigest uint64
	// ImportedEntry is the newest entry of the sender's import in progress, in a poll or its response.
	ImportedEntry LogEnd
}

func (e *Extension) getSizeBound() int {
	return 4 + 3 + (11+3*len(e.EarlierRecoveries))*binary.MaxVarintLen64 + len(e.Release) + 8*len(e.Generations)
}

// appendExtension appends the following. A reader ignores any later fields.
//
//	length of the rest uint32 | min version byte | max version byte | release |
//	generation count uvarint | generations uint64 | recovery action byte |
//	token uvarint | named generation uvarint | mismatched generation uvarint |
//	recovery entry | unless the rest is zero: access digest uvarint | earlier recovery count uvarint | recovery entries |
//	unless it is zero: imported entry's index uvarint | term uvarint
func appendExtension(destination []byte, extension *Extension) []byte {
	start := len(destination) + 4
	destination = append(destination, 0, 0, 0, 0, byte(extension.MinVersion), byte(extension.MaxVersion))
	destination = appendIDs(wire.AppendString(destination, extension.Release), extension.Generations)
	destination = binary.AppendUvarint(append(destination, byte(extension.Recovery)), extension.Token)
	destination = binary.AppendUvarint(binary.AppendUvarint(destination, extension.NamedGeneration), extension.MismatchedGeneration)
	destination = appendRecoveryEntry(destination, extension.RecoveryEntry)
	if extension.AccessDigest != 0 || len(extension.EarlierRecoveries) > 0 || extension.ImportedEntry != (LogEnd{}) {
		destination = appendRecoveryEntries(binary.AppendUvarint(destination, extension.AccessDigest), extension.EarlierRecoveries)
	}
	if entry := extension.ImportedEntry; entry != (LogEnd{}) {
		destination = binary.AppendUvarint(binary.AppendUvarint(destination, entry.Index), entry.Term)
	}
	binary.LittleEndian.PutUint32(destination[start-4:], uint32(len(destination)-start))
	return destination
}

func readExtension(message *wire.Reader) Extension {
	reader := wire.NewReader(message.Raw(int(message.Uint32())))
	extension := Extension{
		MinVersion: version.Cluster(reader.Byte()), MaxVersion: version.Cluster(reader.Byte()),
		Release: reader.Text(), Generations: readIDs(reader), Recovery: RecoveryAction(reader.Byte()),
		Token: reader.Uvarint(), NamedGeneration: reader.Uvarint(), MismatchedGeneration: reader.Uvarint(),
		RecoveryEntry: readRecoveryEntry(reader),
	}
	if reader.Remaining() > 0 {
		extension.AccessDigest, extension.EarlierRecoveries = reader.Uvarint(), readRecoveryEntries(reader)
	}
	if reader.Remaining() > 0 {
		extension.ImportedEntry = LogEnd{reader.Uvarint(), reader.Uvarint()}
	}
	if reader.Err() != nil || len(extension.Generations) > maxGenerations || extension.Recovery >= recoveryActionCount {
		message.Fail("invalid extension")
	}
	return extension
}

package raft

import (
	"encoding/binary"
	"fmt"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
)

// HardState is the consensus state that must be durable besides the log. Its slices are immutable.
type HardState struct {
	Term uint64
	// Vote is the member that received this member's vote in Term, or 0.
	Vote uint64
	// DiskStatus survives restarts, so that a second restart cannot turn an
	// old disk into a verified one.
	DiskStatus DiskStatus

	// Generations is the disk's list, oldest first. An empty one stands for Config.FirstGeneration.
	Generations []uint64
	// StopToken is set only at a clean stop. Before storage writes it, the restart
	// marker must stop matching any disk for the rest of the process.
	StopToken Token
	// HeldTokens has the stop tokens of other members, at most one of each.
	HeldTokens []Token
}

// Token proves, once, that a disk is the one on which its member stopped cleanly.
type Token struct {
	// Peer is the holder in a StopToken, and the stopped member in a held one.
	Peer uint64
	// Value is random. It is 0 if there is no token.
	Value uint64
}

// AppendHardState appends the encoding of state:
//
//	cluster version byte | term uvarint | vote uint64 | disk status byte
//
// The version is the lowest one that can hold state. Version 2 continues with:
//
//	generation count uvarint | generations uint64 | stop token | held token count uvarint | held tokens
//	token: peer uint64 | value uint64
func AppendHardState(destination []byte, state HardState) []byte {
	format := version.Cluster1
	if len(state.Generations) > 0 || state.StopToken != (Token{}) || len(state.HeldTokens) > 0 {
		format = version.Cluster2
	}
	destination = binary.AppendUvarint(append(destination, byte(format)), state.Term)
	destination = append(binary.LittleEndian.AppendUint64(destination, state.Vote), byte(state.DiskStatus))
	if format == version.Cluster1 {
		return destination
	}
	destination = appendToken(appendIDs(destination, state.Generations), state.StopToken)
	destination = binary.AppendUvarint(destination, uint64(len(state.HeldTokens)))
	for _, token := range state.HeldTokens {
		destination = appendToken(destination, token)
	}
	return destination
}

// DecodeHardState decodes the output of AppendHardState.
func DecodeHardState(data []byte) (HardState, error) {
	reader := wire.NewReader(data)
	format := version.Cluster(reader.Version("hard state", byte(version.Cluster2)))
	state := HardState{Term: reader.Uvarint(), Vote: reader.Uint64(), DiskStatus: readDiskStatus(reader)}
	if format == version.Cluster2 {
		state.Generations, state.StopToken = readIDs(reader), readToken(reader)
		for range reader.Count() {
			state.HeldTokens = append(state.HeldTokens, readToken(reader))
		}
	}
	if err := reader.Finish(); err != nil {
		return HardState{}, fmt.Errorf("decode hard state: %w", err)
	}
	return state, nil
}

func appendToken(destination []byte, token Token) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(destination, token.Peer), token.Value)
}

func readToken(reader *wire.Reader) Token {
	return Token{Peer: reader.Uint64(), Value: reader.Uint64()}
}

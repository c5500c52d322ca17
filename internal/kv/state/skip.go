package state

import (
	"bytes"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wire"
)

// ErrSkipped is the result of SkippedCommand.
var ErrSkipped = status.Error(codes.Aborted, "steadykv: the command was removed from its batch")

// SkippedCommand replaces an abandoned command, so that the others keep their
// indexes in the batch. It has no effect, and requires cluster version 4.
var SkippedCommand = Command{kindSkipped}

// AppendBatchWithout appends a copy of the batch in data, with SkippedCommand at each index that isSkipped accepts.
func AppendBatchWithout(destination, data []byte, isSkipped func(index int) bool) ([]byte, error) {
	reader := wire.NewReader(data)
	header := readBatchHeader(reader)
	commands := make([]Command, reader.Count())
	for index := range commands {
		commands[index] = reader.Bytes()
		if isSkipped(index) {
			commands[index] = SkippedCommand
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	destination = AppendBatch(destination, header, commands)
	// The proposer's checksum must hold until the new one is computed.
	return destination, VerifyBatch(data)
}

// HasSkippedCommand reports whether the batch in data has a SkippedCommand, or is malformed.
func HasSkippedCommand(data []byte) bool {
	reader := wire.NewReader(data)
	readBatchHeader(reader)
	for range reader.Count() {
		if bytes.Equal(reader.Bytes(), SkippedCommand) {
			return true
		}
	}
	return reader.Finish() != nil
}

package backup

import (
	"bytes"
	"cmp"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// frameWindowBytes is the zstd window of the frame of one task, which it usually covers.
const frameWindowBytes = 2 * taskBytes

// WriteCompact writes a backup of the current state of machine, with its retained
// history, to destination. Writes and compactions continue meanwhile, but the
// history that the backup needs is not freed until it returns. History that
// machine has not backfilled, or that needs an unavailable value, is marked as compacted.
// If current values are lost, it writes a whole file without their keys, and then fails.
func WriteCompact(destination io.Writer, machine *state.Machine) error {
	capture, view, lostValues, err := openBackupView(machine)
	if err != nil {
		return err
	}
	defer view.Close()
	err = writeEnvelope(destination, magic, func(body io.Writer) error {
		frames := &frameWriter{pool: newEncoderPool(body)}
		defer frames.pool.close()
		err := frames.submit(func(records *recordWriter) error { return records.writeRecord(state.AppendCapture(nil, capture)) })
		if err != nil {
			return err
		}
		err = view.ScanBatchesFrom(capture.CompactRevision, taskBytes, func(batch *mvcc.VersionBatch) error {
			batch.OmitKeys(lostValues)
			return frames.submit(func(records *recordWriter) error { return batch.Visit(records.writeVersion) })
		})
		if err == nil {
			err = frames.submit(func(records *recordWriter) error { return records.writeRecord(nil) })
		}
		if err != nil {
			return err
		}
		return frames.pool.flush()
	})
	if err == nil && len(lostValues) > 0 {
		return newOmissionError(lostValues)
	}
	return err
}

// DiscoverCorruptedValues reads every retained value of machine, because a backup omits only the corrupted
// values that a read has found. It calls pace before each step, and ends at any other error.
func DiscoverCorruptedValues(machine *state.Machine, pace func() error) error {
	_, view := machine.OpenView()
	defer view.Close()
	return view.ScanBatchesFrom(view.GetHistoryStart(), taskBytes, func(batch *mvcc.VersionBatch) error {
		if err := pace(); err != nil {
			return err
		}
		// Visit fetches all values of batch before it fails.
		if err := batch.Visit(func(mvcc.Version) error { return nil }); !errors.Is(err, mvcc.ErrCorrupted) {
			return err
		}
		return nil
	})
}

// newOmissionError names at most maxNamedKeys keys, each by at most 256 characters, because a status is sent in a header.
func newOmissionError(lostValues []*mvcc.ValueError) error {
	const maxNamedKeys = 8
	var keys [][]byte
	for _, value := range lostValues[:min(len(lostValues), maxNamedKeys)] {
		keys = append(keys, value.Key)
	}
	return status.Errorf(codes.DataLoss, "steadykv: the backup lacks %d keys, including %.256q, and the history up to their last writes: %v", len(lostValues), keys, lostValues[0])
}

// frameWriter compresses each series of records into a zstd frame of its own.
type frameWriter struct {
	pool        *encoderPool
	compressors [maxEncoderCount]*zstd.Encoder
}

func (w *frameWriter) submit(writeRecords func(*recordWriter) error) error {
	return w.pool.submit(func(destination []byte, encoderIndex int) ([]byte, error) {
		if w.compressors[encoderIndex] == nil {
			w.compressors[encoderIndex] = newCompressor(1, frameWindowBytes)
		}
		compressor, frame := w.compressors[encoderIndex], bytes.NewBuffer(destination)
		compressor.Reset(frame)
		err := cmp.Or(writeRecords(&recordWriter{destination: compressor}), compressor.Close())
		return frame.Bytes(), err
	})
}

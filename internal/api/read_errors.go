package api

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// convertReadError returns the error of a handler whose read of the store failed with err.
func convertReadError(err error) error { return convertStreamError(err, false) }

// convertStreamError is convertReadError for a stream, which no peer can continue once it hasSent.
func convertStreamError(err error, hasSent bool) error {
	switch unreadable, _ := errors.AsType[*mvcc.ValueError](err); {
	case !mvcc.IsLocalFailure(err):
		return err
	case unreadable != nil && unreadable.IsLost:
		return status.Errorf(codes.DataLoss, "steadykv: %v", unreadable)
	case hasSent:
		return status.Error(codes.Unavailable, err.Error())
	}
	return fmt.Errorf("%w: %w", errNeedsPeer, err)
}

// explainForwardError returns forwardErr, unless no peer took a call that failed with
// localErr on a corrupted value. A redirect would hide that cause from the client.
func explainForwardError(forwardErr, localErr error) error {
	if unreadable, _ := errors.AsType[*mvcc.ValueError](localErr); errors.Is(forwardErr, apierror.ErrRedirect) && errors.Is(localErr, mvcc.ErrCorrupted) {
		return status.Errorf(codes.Unavailable, "steadykv: %v", unreadable)
	}
	return forwardErr
}

// checkValues rejects a command that needs a value that this member cannot obtain,
// because every applier might have to wait for that value.
func (s *backend) checkValues(ctx context.Context, command state.Command) error {
	machine := s.reader.Machine()
	if machine == nil || machine.CheckValues(command) == nil {
		return nil
	}
	// An acknowledged write may have replaced the value.
	if err := s.reader.WaitLinearizable(ctx); err != nil {
		return err
	}
	return convertReadError(machine.CheckValues(command))
}

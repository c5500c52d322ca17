package api

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"steadykv/internal/member"
)

func TestDivertedRequestIsRepeatedWhileTheMemberServes(t *testing.T) {
	for name, test := range map[string]struct {
		mode member.Mode
		// results are those of the repetitions. The last one recurs.
		results       []error
		expected      error
		expectedCount int
	}{
		"stall ends":        {member.ModeDeflectCalls, []error{member.ErrRedirect, nil}, nil, 2},
		"unknown outcome":   {member.ModeDeflectAll, []error{io.EOF}, io.EOF, 1},
		"stall continues":   {member.ModeDeflectAll, []error{member.ErrRedirect}, member.ErrRedirect, maxDiversionRetries},
		"member is cut off": {member.ModeRedirect, nil, member.ErrRedirect, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			count := 0
			err := repeatDiverted(t.Context(), member.ErrRedirect, func() (member.Mode, <-chan struct{}) { return test.mode, nil }, func() error {
				count++
				return test.results[min(count, len(test.results))-1]
			})
			if !errors.Is(err, test.expected) || count != test.expectedCount {
				t.Errorf("%s: returned %v after %d repetitions, expected %v after %d", name, err, count, test.expected, test.expectedCount)
			}
		})
	}
}

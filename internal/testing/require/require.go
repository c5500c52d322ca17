// Package require has the assertions that the tests of several packages share.
package require

import "testing"

// NoError ends the test unless err is nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Value returns value, and panics unless err is nil. It takes no testing.TB, so that its arguments can be the results of one call.
func Value[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

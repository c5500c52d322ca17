// Command model is an explicit-state model of the restart rules in
// docs/internals/consensus.md, and its checker. It shares no code with internal/consensus/raft.
//
// A campaign is one candidacy and, if it wins, one leadership. It keeps its votes
// and acknowledgements, and its requests can arrive at any later time, which covers
// loss, delay and reordering without message queues. A member can have several disks
// that all keep running. A disk that takes no more steps was erased or overwritten,
// so erases and rollbacks need no step of their own.
//
// In a trace, m1.0 is the first disk of member 1, and L0 is the initial leader.
package main

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// fullWalkFactor multiplies the random walks of a full check.
const fullWalkFactor = 50

func main() {
	cases, err := selectCases(os.Args[1:])
	if err != nil {
		fmt.Fprintf(os.Stderr, "%v\nusage: model/check quick|full [PATTERN]\n", err)
		os.Exit(2)
	}
	printsTraces := len(os.Args) > 2
	var hasFailure atomic.Bool
	var workers sync.WaitGroup
	semaphore := make(chan struct{}, runtime.GOMAXPROCS(0))
	for _, selected := range cases {
		semaphore <- struct{}{}
		workers.Go(func() {
			if !runCase(selected, printsTraces) {
				hasFailure.Store(true)
			}
			<-semaphore
		})
	}
	workers.Wait()
	if hasFailure.Load() {
		os.Exit(1)
	}
}

func selectCases(arguments []string) ([]checkCase, error) {
	if len(arguments) == 0 || len(arguments) > 2 || arguments[0] != "quick" && arguments[0] != "full" {
		return nil, fmt.Errorf("invalid arguments %q", arguments)
	}
	cases := slices.Concat(quickCases, sampledCases, weakenedCases, exceededCases, recoveryCases)
	if arguments[0] == "full" {
		cases = slices.Concat(largeCases, cases)
		for index := range cases {
			cases[index].parameters.walks *= fullWalkFactor
		}
	}
	if len(arguments) == 1 {
		return cases, nil
	}
	pattern, err := regexp.Compile(arguments[1])
	if err != nil {
		return nil, err
	}
	cases = slices.DeleteFunc(cases, func(c checkCase) bool { return !pattern.MatchString(c.name) })
	if len(cases) == 0 {
		return nil, fmt.Errorf("no case matches %q", pattern)
	}
	return cases, nil
}

// runCase prints the result of c, and reports whether it is the expected one.
func runCase(c checkCase, printsTrace bool) bool {
	startTime, m := time.Now(), newModel(c.parameters)
	var result searchResult
	switch {
	case c.parameters.walks > 0:
		result = searchRandomly(m)
	case c.expected == findingNone:
		result = searchDepthFirst(m)
	default:
		result = searchBreadthFirst(m)
	}
	healthStatus, isExpected := "ok", result.finding == c.expected
	if !isExpected {
		healthStatus = "FAIL"
	}
	lines := []string{fmt.Sprintf("%-4s %10d states %4.0f s  %s: %s", healthStatus, result.stateCount, time.Since(startTime).Seconds(), c.name, result.finding)}
	if printsTrace || !isExpected {
		for _, step := range result.trace {
			lines = append(lines, "       "+step.String())
		}
	}
	fmt.Println(strings.Join(lines, "\n"))
	return isExpected
}

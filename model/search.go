package main

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// maxWalkLength bounds the steps of one random walk.
const maxWalkLength = 100

// label describes a step. It is formatted only when a trace is printed.
type label struct {
	format    string
	arguments [4]uint8
}

// String replaces each "#" in the format by the next argument.
func (l label) String() string {
	text := l.format
	for _, argument := range l.arguments {
		text = strings.Replace(text, "#", strconv.Itoa(int(argument)), 1)
	}
	return text
}

type searchResult struct {
	stateCount int
	finding    finding
	trace      []label
}

// stateSet is an open-addressing set of 64-bit state hashes.
type stateSet struct {
	seed  maphash.Seed
	slots []uint64
	count int
}

func newStateSet() *stateSet {
	return &stateSet{seed: maphash.MakeSeed(), slots: make([]uint64, 1<<16)}
}

// insertState reports whether s is new. The hash ignores the order of the members, which merges symmetric states.
func (set *stateSet) insertState(s *state) bool {
	hash := maphash.Comparable(set.seed, s.history)
	for i := range s.memberCount {
		hash += maphash.Comparable(set.seed, s.members[i])
	}
	if set.count >= len(set.slots)/4*3 {
		previous := set.slots
		set.slots, set.count = make([]uint64, 2*len(previous)), 0
		for _, stored := range previous {
			if stored != 0 {
				set.insertHash(stored)
			}
		}
	}
	return set.insertHash(max(hash, 1))
}

func (set *stateSet) insertHash(hash uint64) bool {
	for index := hash; ; index++ {
		switch slot := &set.slots[index&uint64(len(set.slots)-1)]; *slot {
		case hash:
			return false
		case 0:
			*slot = hash
			set.count++
			return true
		}
	}
}

// searchDepthFirst visits every reachable state, and keeps only their hashes.
func searchDepthFirst(m *model) searchResult {
	type node struct {
		state state
		step  label
		depth int
	}
	visited, current := newStateSet(), node{state: m.getInitialState()}
	var stack []node
	var trace []label
	visit := func(next *state, step label) {
		if visited.insertState(next) {
			stack = append(stack, node{*next, step, len(trace)})
		}
	}
	for {
		if found := m.checkState(&current.state); found != findingNone {
			return searchResult{visited.count, found, trace}
		}
		m.visitSuccessors(&current.state, visit)
		if len(stack) == 0 {
			return searchResult{visited.count, findingNone, nil}
		}
		current, stack = stack[len(stack)-1], stack[:len(stack)-1]
		trace = append(trace[:current.depth], current.step)
	}
}

// takeFirstSteps returns the state after m.firstSteps, and their trace.
func takeFirstSteps(m *model) (current state, trace []label) {
	current = m.getInitialState()
	for index, text := range m.firstSteps {
		previous := current
		m.visitSuccessors(&previous, func(next *state, step label) {
			if step.String() == text {
				current, trace = *next, append(trace[:index], step)
			}
		})
		if len(trace) == index {
			panic(fmt.Sprintf("step %q is not enabled after %q", text, m.firstSteps[:index]))
		}
	}
	return current, trace
}

// searchBreadthFirst returns a shortest trace to a finding, among those that start with m.firstSteps.
func searchBreadthFirst(m *model) searchResult {
	type edge struct {
		parent *edge
		step   label
	}
	type node struct {
		state state
		edge  *edge
	}
	visited, result := newStateSet(), searchResult{finding: findingNone}
	start, firstSteps := takeFirstSteps(m)
	for queue := []*node{{state: start}}; len(queue) > 0 && result.finding == findingNone; queue = queue[1:] {
		current := queue[0]
		queue[0] = nil
		m.visitSuccessors(&current.state, func(next *state, step label) {
			if result.finding != findingNone || !visited.insertState(next) {
				return
			}
			last := &edge{current.edge, step}
			queue = append(queue, &node{*next, last})
			for result.finding = m.checkState(next); result.finding != findingNone && last != nil; last = last.parent {
				result.trace = append(result.trace, last.step)
			}
		})
	}
	slices.Reverse(result.trace)
	result.stateCount, result.trace = visited.count, append(firstSteps, result.trace...)
	return result
}

// searchRandomly runs m.walks walks from a fixed seed. Each walk draws a weight for each kind of step.
func searchRandomly(m *model) searchResult {
	random, result := rand.New(rand.NewPCG(1, 2)), searchResult{finding: findingNone}
	var current, chosen state
	var trace []label
	for range m.walks {
		weights := map[string]float64{}
		for current, trace = m.getInitialState(), trace[:0]; len(trace) < maxWalkLength; current = chosen {
			totalWeight, chosenStep := 0.0, label{}
			m.visitSuccessors(&current, func(next *state, step label) {
				weight, exists := weights[step.format]
				if !exists {
					weight = float64(int(1) << random.IntN(7))
					weights[step.format] = weight
				}
				totalWeight += weight
				if random.Float64()*totalWeight <= weight {
					chosen, chosenStep = *next, step
				}
			})
			if totalWeight == 0 {
				break
			}
			trace = append(trace, chosenStep)
			result.stateCount++
			result.finding = m.checkState(&chosen)
			if result.finding != findingNone {
				result.trace = trace
				return result
			}
		}
	}
	return result
}

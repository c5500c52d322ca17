package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/test/harness"
)

// controlTimeout bounds a request or a wait that the faults may prevent from succeeding.
const controlTimeout = time.Second

func (t *target) canRespond() bool { return !t.isStopped && !t.isPaused }

func (t *target) isHealthy() bool {
	return t.canRespond() && reflect.ValueOf(t.fault).IsZero()
}

func choose[Element any](r *run, elements ...Element) Element {
	return elements[r.random.IntN(len(elements))]
}

func (r *run) pauseBriefly() {
	time.Sleep(time.Duration(r.random.Int64N(int64(40*time.Millisecond) >> r.random.IntN(6))))
}

// findLeader returns nil if no member that can answer considers itself the leader.
func (r *run) findLeader() *target {
	for _, current := range r.targets {
		if current.canRespond() && current.id != 0 && r.cluster.ReadStatus(current.Member).Leader == current.id {
			return current
		}
	}
	return nil
}

func (r *run) chooseTarget() *target {
	chosen, prefersLeader := choose(r, r.targets...), r.random.IntN(3) == 0
	if leader := r.findLeader(); prefersLeader && leader != nil {
		return leader
	}
	return chosen
}

// sendRequest reports whether the member accepted the HTTP request.
func (r *run) sendRequest(current *target, method, path string, body []byte) bool {
	ctx, cancel := context.WithTimeout(r.t.Context(), controlTimeout)
	defer cancel()
	_, err := current.Request(ctx, method, path, bytes.NewReader(body))
	return err == nil
}

// callMembers passes a client of members to call, whose failure the caller tolerates.
func (r *run) callMembers(members []*harness.Member, call func(context.Context, *clientv3.Client)) {
	client, err := load.NewClient(harness.ListEndpoints(members), nil)
	if err != nil {
		r.t.Error(err)
		return
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(r.t.Context(), controlTimeout)
	defer cancel()
	call(ctx, client)
}

// setFault assumes that a request that failed has added its fault, and not removed one.
func (r *run) setFault(current *target, fault harness.Fault) {
	if !current.canRespond() {
		return
	}
	body, err := json.Marshal(fault)
	harness.RequireNoError(r.t, err)
	if r.sendRequest(current, http.MethodPut, api.FaultsPath, body) || !reflect.ValueOf(fault).IsZero() {
		current.fault = fault
	}
}

func (r *run) stop(current *target) {
	current.Kill()
	current.isStopped, current.isPaused, current.fault = true, false, harness.Fault{}
}

func (r *run) heal(current *target) {
	if current.isHealthy() || r.replacement.isUnannounced(current) {
		return
	}
	r.recordStep("heal", current.Name)
	if current.isPaused {
		_ = current.Resume() // detectExits reports a member that has exited.
		current.isPaused = false
	}
	if current.isStopped {
		current.InitialCluster = r.formatInitialCluster()
		// The size decides whether followers catch up from the log or by a state transfer.
		current.Arguments = slices.DeleteFunc(current.Arguments, func(argument string) bool { return strings.HasPrefix(argument, "--max-log-bytes") })
		current.Arguments = append(current.Arguments, "--max-log-bytes="+choose(r, "131072", "262144", "2097152", "67108864"))
		harness.RequireNoError(r.t, current.Start())
		current.isStopped = false
	} else {
		r.setFault(current, harness.Fault{})
	}
}

func (r *run) injectFault(current *target) {
	switch choice := r.random.IntN(100); {
	case choice < 14:
		r.recordStep("kill", current.Name)
		r.stop(current)
		if r.random.IntN(2) == 0 && !current.wasCorrupted && !r.replacement.isJoining(current) {
			r.cluster.CopyData(current.Member)
			current.hasCopy, current.isCopyOutdated = true, current.wasRebooted
		}
	case choice < 19:
		r.terminate(current)
	case choice < 25:
		r.recordStep("reboot", current.Name)
		r.reboot(current)
	case choice < 29:
		r.losePower()
	case choice < 39:
		r.recordStep("pause", current.Name)
		current.isPaused = current.isPaused || current.Pause() == nil
	case choice < 66:
		r.injectLinkFault(current)
	case choice < 84 || r.keepsData:
		r.injectDiskFault(current)
	case slices.Contains(r.corruptible, current):
		r.corruptDisk(current)
	default:
		r.corruptDisk(choose(r, r.corruptible...))
	}
}

// terminate kills the member if its graceful stop takes longer than controlTimeout.
func (r *run) terminate(current *target) { r.terminateWithin(current, controlTimeout) }

func (r *run) terminateWithin(current *target, timeout time.Duration) {
	current.isCopyOutdated = true
	r.recordStep("terminate", current.Name)
	tokenCounts := r.countTokens(current)
	err := current.Terminate(timeout)
	r.stop(current)
	for holder, tokenCount := range r.countTokens(current) {
		if tokenCount > tokenCounts[holder] {
			r.recordStep("token", current.Name, holder.Name)
			current.token = &stopToken{holder, r.cluster.CountInLog(current.Member, startLogText), err != nil}
		}
	}
}

func (r *run) reboot(current *target) {
	current.isCopyOutdated = true
	r.stop(current)
	r.cluster.DeleteMarkers(current.Member)
	current.wasRebooted = true
}

func (r *run) losePower() {
	r.recordStep("full power loss")
	r.cluster.Kill()
	r.load.RecordOutage(func() {
		for _, current := range r.targets {
			r.reboot(current)
		}
		time.Sleep(time.Duration(r.random.Int64N(int64(time.Second))))
	})
	for _, current := range r.targets {
		r.heal(current)
	}
}

func (r *run) injectLinkFault(current *target) {
	all, one := []uint64{0}, []uint64{choose(r, r.targets...).id}
	var half []uint64
	for _, index := range r.random.Perm(len(r.targets))[:len(r.targets)/2] {
		half = append(half, r.targets[index].id)
	}
	fault := current.fault
	name := "partition"
	blocked := choose(r, all, all, one, half)
	fault.Link = choose(r, transport.LinkFault{BlockedIn: blocked, BlockedOut: blocked}, transport.LinkFault{BlockedIn: blocked}, transport.LinkFault{BlockedOut: blocked})
	if r.random.IntN(5) < 2 {
		name, fault.Link = "degraded link", choose(r,
			transport.LinkFault{LossIn: 0.3, LossOut: 0.3}, transport.LinkFault{LossIn: 0.6}, transport.LinkFault{LossOut: 0.6},
			transport.LinkFault{LossIn: 0.1, LossOut: 0.1, BurstLength: 20}, transport.LinkFault{Delay: 200 * time.Millisecond},
			transport.LinkFault{BytesPerSecond: 200 << 10})
	} else if r.random.IntN(4) == 0 {
		name, fault.Link = "damaged packets", choose(r,
			transport.LinkFault{CorruptionIn: 0.01, CorruptionOut: 0.01}, transport.LinkFault{CorruptionIn: 0.3}, transport.LinkFault{CorruptionOut: 0.3})
	}
	r.recordStep(name, current.Name, fault.Link)
	r.setFault(current, fault)
}

func (r *run) injectDiskFault(current *target) {
	fault := current.fault
	name := "slow disk"
	fault.Disk = choose(r, vfs.DiskFault{Hang: true}, vfs.DiskFault{SyncDelay: 20 * time.Millisecond}, vfs.DiskFault{SyncDelay: 300 * time.Millisecond},
		vfs.DiskFault{StallDuration: time.Second, StallPeriod: 1500 * time.Millisecond})
	if r.random.IntN(4) == 0 {
		name, fault.Disk = "full disk", vfs.DiskFault{NoSpace: true}
	}
	r.recordStep(name, current.Name, fault.Disk)
	r.setFault(current, fault)
}

func (r *run) corruptDisk(current *target) {
	choice, wasCorrupted := r.random.IntN(4), current.wasCorrupted
	current.wasCorrupted = true
	if choice == 0 {
		r.recordStep("failed sync", current.Name)
		r.setFault(current, harness.Fault{Disk: vfs.DiskFault{SyncError: true}})
		return
	}
	r.stop(current)
	switch files := harness.ListDataFiles(current.Member); {
	case choice == 1 && slices.Contains(r.corruptible[:r.maxCopyCount], current) && current.hasCopy:
		r.recordStep("rollback", current.Name)
		r.cluster.RollBackData(current.Member)
		current.mayBeOld, current.mayBeMismatched = true, current.isCopyOutdated
	case choice == 2 && slices.Contains(r.corruptible[:r.maxCopyCount], current) && !wasCorrupted:
		// Corruption to the last write looks like a torn tail, so the disk may be old.
		maps.DeleteFunc(files, func(_ string, size int64) bool { return size == 0 })
		for _, path := range slices.Sorted(maps.Keys(files)) {
			if offset := r.random.Int64N(files[path]); r.random.IntN(3) == 0 {
				r.recordStep("corruption", path, offset)
				r.cluster.CorruptByte(path, offset)
			}
		}
		current.mayBeOld = true
	default:
		r.recordStep("wipe", current.Name)
		harness.RequireNoError(r.t, current.Erase())
	}
	current.isCopyOutdated = true
	if r.random.IntN(2) == 0 {
		r.recordStep("reboot", current.Name)
		r.reboot(current)
	}
	r.heal(current)
}

// injectDuringHandoff hits the leader or its successor within milliseconds of the request.
func (r *run) injectDuringHandoff() {
	leader, successor := r.findLeader(), choose(r, r.targets...)
	if leader == nil {
		return
	}
	r.recordStep("handoff", leader.Name, successor.Name)
	done := make(chan struct{})
	go func() {
		defer close(done)
		r.callMembers([]*harness.Member{leader.Member}, func(ctx context.Context, client *clientv3.Client) { _, _ = client.MoveLeader(ctx, successor.id) })
	}()
	r.pauseBriefly()
	r.injectFault(choose(r, leader, successor))
	<-done
}

// injectDuringCatchUp erases a member, and hits it or a peer once its transfer has begun.
func (r *run) injectDuringCatchUp() {
	receiver := choose(r, r.corruptible...)
	r.recordStep("wipe", receiver.Name)
	r.stop(receiver)
	harness.RequireNoError(r.t, receiver.Erase())
	receiver.wasCorrupted, receiver.isCopyOutdated = true, true
	r.heal(receiver)
	if wait.Until(r.t.Context(), controlTimeout, "a transfer begins", func() bool { return r.cluster.ReadStatus(receiver.Member).CatchUp != "" }) == nil {
		r.recordStep("catch-up", receiver.Name)
	}
	r.injectFault(choose(r, receiver, choose(r, r.targets...)))
}

package member

import (
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
)

func TestStatusNamesTheStepOfEachRecovery(t *testing.T) {
	for action, expected := range map[raft.RecoveryAction]string{
		raft.RecoveryStartMembers:     "start or repair the others",
		raft.RecoveryAcceptUnverified: "`steadykv member accept-unverified-disks`",
		raft.RecoveryAcceptOld:        "`steadykv member accept-unverified-disks`, which loses",
		raft.RecoveryRestore:          "`steadykv snapshot export`",
		raft.RecoveryStopMember:       "stop it",
	} {
		if actual := strings.Join(describeRecovery(raft.Status{Recovery: action}), "\n"); !strings.Contains(actual, expected) {
			t.Errorf("recovery %q is described as %q, expected it to contain %q", action, actual, expected)
		}
		if needsOperator := action != raft.RecoveryStartMembers; action.NeedsOperator() != needsOperator {
			t.Errorf("recovery %q has NeedsOperator=%t, expected %t", action, action.NeedsOperator(), needsOperator)
		}
	}
}

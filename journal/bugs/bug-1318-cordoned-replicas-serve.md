# Bug 1318: most cordoned replicas kept serving

- **Found by** a model tester of replicas and zones.
- **Symptom.** `member cordon --zone a` succeeded for four replicas, and three stayed ready.
- **Cause.** A cordon needed the budget for drains, which allows only a minority of a group. A group is one zone.
- **Fix.** A cordoned learner needs no budget. It counts against that of the others in its group, whatever its ID.
- **Cost.** The operator can drain all replicas at once, so the other members need the capacity. A client that lists only cordoned replicas is still served.
- **Test.** `faults.TestAllCordonedReplicasDrain`.

package formation

// FindNewestAnswer returns the answer from i's cluster with the most recent membership, or nil.
func (i Identity) FindNewestAnswer(answers []Identity) (newest *Identity) {
	for index := range answers {
		if answer := &answers[index]; answer.IsFormed && answer.ClusterID == i.ClusterID && (newest == nil || answer.Position.Index > newest.Position.Index) {
			newest = answer
		}
	}
	return newest
}

// HasServingQuorum reports whether answers show that a majority of the voters of i's cluster serves without i.
func (i Identity) HasServingQuorum(answers []Identity) bool {
	newest := i.FindNewestAnswer(answers)
	if newest == nil {
		return false
	}
	configuration, servingIDs := newest.Position.Configuration, map[uint64]bool{}
	for _, answer := range answers {
		if answer.IsServing && answer.ClusterID == i.ClusterID && answer.ID != i.ID && configuration.IsVoter(answer.ID) {
			servingIDs[answer.ID] = true
		}
	}
	return len(servingIDs) > configuration.CountVoters()/2
}

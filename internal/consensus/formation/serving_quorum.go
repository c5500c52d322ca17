package formation

// FindNewestResponse returns the response from i's cluster with the most recent membership, or nil.
func (i Identity) FindNewestResponse(responses []Identity) (newest *Identity) {
	for index := range responses {
		if response := &responses[index]; response.IsFormed && response.ClusterID == i.ClusterID && (newest == nil || response.Position.Index > newest.Position.Index) {
			newest = response
		}
	}
	return newest
}

// HasServingQuorum reports whether answers show that a majority of the voters of i's cluster serves without i.
func (i Identity) HasServingQuorum(responses []Identity) bool {
	newest := i.FindNewestResponse(responses)
	if newest == nil {
		return false
	}
	configuration, servingIDs := newest.Position.Configuration, map[uint64]bool{}
	for _, response := range responses {
		if response.IsServing && response.ClusterID == i.ClusterID && response.ID != i.ID && configuration.IsVoter(response.ID) {
			servingIDs[response.ID] = true
		}
	}
	return len(servingIDs) > configuration.CountVoters()/2
}

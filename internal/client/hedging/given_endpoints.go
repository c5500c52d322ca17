package hedging

import (
	"slices"
	"time"
)

// SetEndpoints replaces the URLs of New, of which there must be one. If none of urls is known to belong to the
// current cluster, they may belong to another one. The Policy then starts over, and returns the members that the owner must retire.
func (p *Policy) SetEndpoints(urls []string, now time.Time) (retired []*Member) {
	previous := p.endpoints
	isCurrent := func(url string) bool {
		e := p.endpoints.findEndpoint(url)
		return e != nil && (p.clusterID == 0 || e.isAdvertised || e.hasConnected)
	}
	if !slices.ContainsFunc(urls, isCurrent) {
		retired = slices.Concat(p.members, p.arrivals)
		for _, m := range retired {
			p.RemoveMember(m, nil, now)
		}
		previous, p.clusterID, p.history, p.dialing = nil, 0, clusterHistory{}, dialState{}
	}
	p.endpoints = nil
	for _, url := range urls {
		if p.endpoints.findEndpoint(url) != nil {
			continue
		}
		if index := slices.IndexFunc(previous, func(e *Endpoint) bool { return e.URL == url }); index >= 0 {
			p.endpoints = append(p.endpoints, previous[index])
		} else {
			p.addEndpoint(url)
		}
		p.endpoints[len(p.endpoints)-1].isGiven = true
	}
	for _, e := range previous {
		if !slices.Contains(p.endpoints, e) && (e.isAdvertised || e.isInUse()) {
			e.isGiven = false
			p.endpoints = append(p.endpoints, e)
		}
	}
	p.wakeAt(now)
	return retired
}

package formation

import (
	"maps"
	"testing"
	"time"
)

func TestRestoreReplacesClusterThatListedItsURLEarlier(t *testing.T) {
	restoreTime := formationTime.Add(time.Hour)
	now := restoreTime.Add(time.Minute)
	for name, test := range map[string]struct {
		ownOffset, peerOffset  time.Duration
		isRestored, isReplaced bool
	}{
		"listed before the restore": {-time.Minute, -time.Minute, true, true},
		"a peer missed a removal":   {time.Minute, -time.Minute, true, false},
		"this member missed it":     {-time.Minute, time.Minute, true, false},
		"listed after the restore":  {time.Minute, time.Minute, true, false},
		"new, empty cluster":        {-time.Minute, -time.Minute, false, false},
	} {
		earlier := createCluster(t, listPeers(3), 1, false, nil, formationTime)
		own, peer := earlier[1], earlier[2]
		peer.Position.Index++
		for member, offset := range map[*Identity]time.Duration{&own: test.ownOffset, &peer: test.peerOffset} {
			// The restore does not know this ID.
			FindByPeerURLs(member.Position.Configuration, earlier[0].getPeerURLs()).ID++
			member.URLListings = member.URLListings.Update(member.Position.Configuration, restoreTime.Add(offset))
		}
		later := createCluster(t, listPeers(1), 2, test.isRestored, nil, restoreTime)[0]
		later.URLListings = later.URLListings.Update(later.Position.Configuration, restoreTime)
		later.IsServing = true
		own.DescribedAt, peer.DescribedAt, later.DescribedAt = now, now, now
		checkStop := func(state string, own, peer Identity, isStarting, expected bool) {
			if isReplaced := (Survey{Own: own, Responses: []Identity{peer, later}, IsStarting: isStarting}).FindReplacement() != nil; isReplaced != expected {
				t.Errorf("%s, %s: the earlier cluster stops: %t, expected %t", name, state, isReplaced, expected)
			}
		}
		servingPeer, renewedPeer := peer, peer
		servingPeer.IsServing, servingPeer.ServingDuration = true, time.Hour
		renewedPeer.URLListings = Survey{Own: servingPeer, Responses: []Identity{later}}.RenewListings(peer.URLListings)
		peer.URLListings = Survey{Own: peer, Responses: []Identity{later}}.RenewListings(peer.URLListings)
		checkStop("starting", own, peer, true, test.isReplaced)
		checkStop("starting beside a serving peer", own, servingPeer, true, false)
		checkStop("starting beside a peer that has served since", own, renewedPeer, true, false)
		checkStop("running without a leader", own, peer, false, false)
		checkStop("running beside a serving peer", own, servingPeer, false, false)
		servingOwn := own
		servingOwn.IsServing, servingOwn.ServingDuration = true, time.Hour
		checkStop("running and serving", servingOwn, peer, false, false)
		checkStop("running and serving beside a serving peer", servingOwn, servingPeer, false, false)
		servingOwn.ServingDuration, servingPeer.ServingDuration = later.SuccessionAge/2, later.SuccessionAge/2
		servingOwn.URLListings = Survey{Own: servingOwn, Responses: []Identity{later}}.RenewListings(own.URLListings)
		checkStop("serving after an outage", servingOwn, servingPeer, false, test.isReplaced)
		checkStop("without a leader after an outage", own, servingPeer, false, false)
		epoch := later.Succession.Epoch
		// Bug 1951.
		later.Succession.Epoch, servingPeer.ServingDuration = epoch-50_000, 70*time.Second
		checkStop("serving since before the formation, with the restored clock behind", servingOwn, servingPeer, false, false)
		later.Succession.Epoch, servingPeer.ServingDuration = epoch, servingOwn.ServingDuration
		later.SuccessionAge, later.HasLocalSuccessionAge = time.Second, true
		checkStop("serving again before a late member of release 0.5.0 joined", servingOwn, servingPeer, false, test.isReplaced)
		later.SuccessionAge, later.Succession.Epoch = time.Minute, epoch+50_000
		checkStop("serving after an outage, with the restored clock ahead", servingOwn, servingPeer, false, test.isReplaced)
		later.Succession.Epoch, later.HasLocalSuccessionAge = epoch-50_000, false
		servingPeer.EarlierServingPeriods = ServingPeriods{{-time.Hour, -time.Minute - 1}, {-time.Minute + 1, -time.Minute + 2}}
		checkStop("serving after an outage at the formation", servingOwn, servingPeer, false, test.isReplaced)
		servingPeer.EarlierServingPeriods = ServingPeriods{{-time.Hour, -time.Minute}}
		checkStop("serving after a later outage", servingOwn, servingPeer, false, false)
		servingPeer.DescribedAt = now.Add(-time.Second)
		checkStop("serving after an outage at the formation, with an earlier response", servingOwn, servingPeer, false, test.isReplaced)
		servingPeer.ServingDuration, servingPeer.EarlierServingPeriods = time.Hour, nil
		checkStop("serving beside a peer without an outage", servingOwn, servingPeer, false, false)
		if own.Replaces(later) || own.isRestoredAtListedURL(later) {
			t.Errorf("%s: the earlier cluster replaces the later one", name)
		}
	}
}

func TestURLThatIsListedAgainGetsNewTime(t *testing.T) {
	three, two := createIdentity(t, listPeers(3), 0, 1, 0), createIdentity(t, listPeers(2), 0, 1, 0)
	later := formationTime.Add(time.Hour)
	listings := URLListings{}.Update(three.Position.Configuration, formationTime).Update(two.Position.Configuration, later).Update(three.Position.Configuration, later)
	epoch := NewSuccession(later).Epoch
	last := createIdentity(t, listPeers(3)[2:], 0, 1, 0)
	if !listings.listedBefore(two.Position.Configuration, epoch) || listings.listedBefore(last.Position.Configuration, epoch) {
		t.Errorf("the listings are %v, expected only the third URL at %d", listings, epoch)
	}

	description := createCluster(t, listPeers(3), 1, false, nil, formationTime)[0]
	description.URLListings = listings
	if decoded, err := DecodeDescription(AppendDescription(nil, description)); err != nil || !maps.Equal(decoded.URLListings, listings) {
		t.Errorf("the decoded listings are %v with error %v, expected %v", decoded.URLListings, err, listings)
	}
}

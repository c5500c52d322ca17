package statefulset

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"steadykv.example/steadykv/internal/base/config"
)

// names derives the names and URLs of a StatefulSet's pods from those of one of them.
type names struct {
	setName            string
	ordinal            int
	peerURL, clientURL url.URL
}

func parseNames(settings *config.Config) (names, error) {
	separatorIndex := strings.LastIndex(settings.Name, "-")
	ordinal, err := strconv.Atoi(settings.Name[separatorIndex+1:])
	if err != nil || separatorIndex <= 0 {
		return names{}, fmt.Errorf("--name is %q, expected the pod's name, STATEFULSET-ORDINAL", settings.Name)
	}
	for _, urls := range [][]url.URL{settings.AdvertisePeerURLs, settings.AdvertiseClientURLs} {
		if len(urls) == 0 || !strings.HasPrefix(urls[0].Host, settings.Name+".") {
			return names{}, fmt.Errorf("the advertised URLs are %q, expected a host that begins with %q", config.FormatURLs(urls), settings.Name+".")
		}
	}
	return names{setName: settings.Name[:separatorIndex], ordinal: ordinal, peerURL: settings.AdvertisePeerURLs[0], clientURL: settings.AdvertiseClientURLs[0]}, nil
}

func (n names) formatPodName(ordinal int) string { return fmt.Sprintf("%s-%d", n.setName, ordinal) }

// parseOrdinal is the inverse of formatPodName. It returns -1 for any other name.
func (n names) parseOrdinal(name string) int {
	ordinal, err := strconv.Atoi(strings.TrimPrefix(name, n.setName+"-"))
	if err != nil || name != n.formatPodName(ordinal) {
		return -1
	}
	return ordinal
}

// formatURL returns the counterpart of ownURL for the pod with ordinal.
func (n names) formatURL(ownURL url.URL, ordinal int) string {
	ownURL.Host = n.formatPodName(ordinal) + strings.TrimPrefix(ownURL.Host, n.formatPodName(n.ordinal))
	return ownURL.String()
}

// findOrdinal returns the ordinal of the pod with one of peerURLs, or -1 for a member outside the StatefulSet.
func (n names) findOrdinal(peerURLs []string) int {
	for _, peerURL := range peerURLs {
		number, _, _ := strings.Cut(strings.TrimPrefix(peerURL, n.peerURL.Scheme+"://"+n.setName+"-"), ".")
		ordinal, err := strconv.Atoi(number)
		if err == nil && n.formatURL(n.peerURL, ordinal) == peerURL {
			return ordinal
		}
	}
	return -1
}

// listPeers returns --initial-cluster for replicaCount pods and this one.
func (n names) listPeers(replicaCount int) (peers []config.Peer) {
	for ordinal := range max(replicaCount, n.ordinal+1) {
		peers = append(peers, config.Peer{Name: n.formatPodName(ordinal), PeerURLs: []string{n.formatURL(n.peerURL, ordinal)}})
	}
	return peers
}

package main

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"steadykv.example/steadykv/internal/api"
)

// findRunningEndpoints returns the responses of the running members whose release has cluster-wide settings. It fails if there is none.
func findRunningEndpoints(ctx context.Context, flags *clientFlags, client *http.Client) (running []endpointStatus, err error) {
	responses := flags.requestAll(ctx, client, http.MethodGet, api.StatusPath)
	var problems strings.Builder
	for _, response := range responses {
		problem := response.Error
		switch {
		case response.Status == nil:
		case isStarting(response):
			problem = "still " + response.Status.Phase
		case response.Status.DiskCopies == "":
			problem = "release " + response.Status.Release + " has no such setting"
		default:
			running = append(running, response)
		}
		fmt.Fprintf(&problems, "\n%s: %s", escapeText(response.Endpoint), escapeText(problem))
	}
	if len(running) == 0 {
		return nil, fmt.Errorf("no endpoint can run this command:%s", &problems)
	}
	return running, checkSingleCluster(responses)
}

// commitThroughAny posts path to one of running after the other, until one has committed the setting or has rejected it.
func commitThroughAny(ctx context.Context, flags *clientFlags, client *http.Client, running []endpointStatus, path string) error {
	var problems strings.Builder
	for _, candidate := range running {
		single := *flags
		single.endpoints = []string{candidate.Endpoint}
		response := single.requestAll(ctx, client, http.MethodPost, path)[0]
		if response.Status != nil {
			return nil
		}
		fmt.Fprintf(&problems, "\n%s: %s", escapeText(response.Endpoint), escapeText(response.Error))
		if response.isRejected {
			break
		}
	}
	return fmt.Errorf("no endpoint confirmed the setting:%s", &problems)
}

package main

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"steadykv.example/steadykv/internal/api"
)

// findRunningEndpoints returns the answers of the running members whose release has cluster-wide settings. It fails if there is none.
func findRunningEndpoints(ctx context.Context, flags *clientFlags, client *http.Client) (running []endpointStatus, err error) {
	answers := flags.requestAll(ctx, client, http.MethodGet, api.StatusPath)
	var problems strings.Builder
	for _, answer := range answers {
		problem := answer.Error
		switch {
		case answer.Status == nil:
		case isStarting(answer):
			problem = "still " + answer.Status.Phase
		case answer.Status.DiskCopies == "":
			problem = "release " + answer.Status.Release + " has no such setting"
		default:
			running = append(running, answer)
		}
		fmt.Fprintf(&problems, "\n%s: %s", escapeText(answer.Endpoint), escapeText(problem))
	}
	if len(running) == 0 {
		return nil, fmt.Errorf("no endpoint can run this command:%s", &problems)
	}
	return running, checkSingleCluster(answers)
}

// commitThroughAny posts path to one of running after the other, until one has committed the setting or has refused it.
func commitThroughAny(ctx context.Context, flags *clientFlags, client *http.Client, running []endpointStatus, path string) error {
	var problems strings.Builder
	for _, candidate := range running {
		single := *flags
		single.endpoints = []string{candidate.Endpoint}
		answer := single.requestAll(ctx, client, http.MethodPost, path)[0]
		if answer.Status != nil {
			return nil
		}
		fmt.Fprintf(&problems, "\n%s: %s", escapeText(answer.Endpoint), escapeText(answer.Error))
		if answer.isRefused {
			break
		}
	}
	return fmt.Errorf("no endpoint confirmed the setting:%s", &problems)
}

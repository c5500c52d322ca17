package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// maxReportBytes bounds a list of limits or of prefixes.
const maxReportBytes = 256 << 20

// jsonRequest is an operator's request that any member can answer.
type jsonRequest struct {
	method, path string
	body         []byte
	// minTimeout extends --command-timeout for this request, but not for the search for running members.
	minTimeout time.Duration
}

// requestFromAny sends request to one running endpoint after the other, until one answers it or rejects it for good.
func (f *clientFlags) requestFromAny(ctx context.Context, request jsonRequest, response any) error {
	client, err := f.newHTTPClient()
	if err != nil {
		return err
	}
	running, err := findRunningEndpoints(ctx, f, client)
	if err != nil {
		return err
	}
	client.Timeout = max(client.Timeout, request.minTimeout)
	var problems strings.Builder
	for _, candidate := range running {
		isFinal, err := f.requestJSON(ctx, client, candidate.Endpoint, request, response)
		if isFinal {
			return err
		}
		fmt.Fprintf(&problems, "\n%s: %s", escapeText(candidate.Endpoint), escapeText(err.Error()))
	}
	return fmt.Errorf("no endpoint answered:%s", &problems)
}

// requestJSON reports whether another endpoint would give the same result.
func (f *clientFlags) requestJSON(ctx context.Context, client *http.Client, endpoint string, request jsonRequest, reply any) (isFinal bool, err error) {
	client, baseURL := f.resolveEndpoint(client, endpoint)
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, baseURL+request.path, bytes.NewReader(request.body))
	if err != nil {
		return true, err
	}
	f.setCredentials(httpRequest)
	response, err := client.Do(httpRequest)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReportBytes))
	if err != nil {
		return false, err
	}
	if response.StatusCode != http.StatusOK {
		return response.StatusCode < http.StatusInternalServerError, fmt.Errorf("%s: %.2000s", response.Status, escapeText(strings.TrimSpace(string(body))))
	}
	err = json.Unmarshal(body, reply)
	return err == nil, err
}

// showReport decodes the result of request into report, and prints it as JSON or with printTable.
func (f *clientFlags) showReport(command *cobra.Command, format outputFormat, request jsonRequest, report any, printTable func(io.Writer) error) error {
	err := f.requestFromAny(command.Context(), request, report)
	if err != nil {
		return err
	}
	if format.isJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(report)
	}
	return printTable(command.OutOrStdout())
}

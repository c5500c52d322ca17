package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/storage/backup"
)

// remainingMemberStallTimeout ends a download that receives nothing.
const remainingMemberStallTimeout = time.Minute

// saveFromRemainingMember saves the state of the endpoint that has applied the most entries, and says what that lacks.
func saveFromRemainingMember(ctx context.Context, flags *clientFlags, path string, output io.Writer) error {
	client, err := flags.newHTTPClient()
	if err != nil {
		return err
	}
	responses := flags.requestAll(ctx, client, http.MethodGet, api.StatusPath)
	if err := checkSingleCluster(responses); err != nil {
		return err
	}
	var source, longest endpointStatus
	for _, response := range responses {
		if response.Status == nil {
			fmt.Fprintf(output, "%s: %s\n", escapeText(response.Endpoint), escapeText(response.Error))
			continue
		}
		if response.Status.Leader != 0 {
			return fmt.Errorf("%s has a leader; omit --without-quorum", escapeText(response.Endpoint))
		}
		if source.Status == nil || response.Status.AppliedIndex > source.Status.AppliedIndex {
			source = response
		}
		if longest.Status == nil || response.Status.LogEnd.Compare(longest.Status.LogEnd) > 0 {
			longest = response
		}
	}
	if source.Status == nil {
		return fmt.Errorf("all %d endpoints failed", len(responses))
	}
	client.Timeout = 0
	err = backup.CreateFile(ctx, path, func(file io.Writer) error {
		return downloadRemainingMemberBackup(ctx, flags, client, source.Endpoint, file)
	})
	if err != nil {
		return err
	}
	summary, err := backup.Inspect(ctx, backup.Source{Path: path, ReportProgress: newProgressPrinter(output)})
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Saved revision %d of member %q in %q. Members that do not answer may have later writes.\n", summary.Revision, source.Status.Name, path)
	if lastIndex := longest.Status.LogEnd.Index; lastIndex > source.Status.AppliedIndex {
		fmt.Fprintf(output, "The file lacks log entries %d to %d of member %q, which can hold acknowledged writes. "+
			"`steadykv snapshot export` and --force-new-cluster on that member include them.\n", source.Status.AppliedIndex+1, lastIndex, longest.Status.Name)
	}
	return nil
}

func downloadRemainingMemberBackup(ctx context.Context, flags *clientFlags, client *http.Client, endpoint string, file io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(remainingMemberStallTimeout, func() { cancel(fmt.Errorf("%s sent nothing for %v", endpoint, remainingMemberStallTimeout)) })
	defer stallTimer.Stop()
	client, baseURL := flags.resolveEndpoint(client, endpoint)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+api.RemainingMemberBackupPath, nil)
	if err != nil {
		return err
	}
	flags.setCredentials(request)
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes)) // The status alone is a response.
		return fmt.Errorf("%s: %s: %.300s", endpoint, response.Status, escapeText(strings.TrimSpace(string(body))))
	}
	_, err = io.Copy(timedWriter{file, stallTimer}, response.Body)
	return err
}

// timedWriter restarts stallTimer at each write.
type timedWriter struct {
	destination io.Writer
	stallTimer  *time.Timer
}

func (w timedWriter) Write(data []byte) (int, error) {
	w.stallTimer.Reset(remainingMemberStallTimeout)
	return w.destination.Write(data)
}

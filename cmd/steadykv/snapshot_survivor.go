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

// survivorStallTimeout ends a download that receives nothing.
const survivorStallTimeout = time.Minute

// saveFromSurvivor saves the state of the endpoint that has applied the most entries, and says what that lacks.
func saveFromSurvivor(ctx context.Context, flags *clientFlags, path string, output io.Writer) error {
	client, err := flags.newHTTPClient()
	if err != nil {
		return err
	}
	answers := flags.requestAll(ctx, client, http.MethodGet, api.StatusPath)
	if err := checkSingleCluster(answers); err != nil {
		return err
	}
	var source, longest endpointStatus
	for _, answer := range answers {
		if answer.Status == nil {
			fmt.Fprintf(output, "%s: %s\n", escapeText(answer.Endpoint), escapeText(answer.Error))
			continue
		}
		if answer.Status.Leader != 0 {
			return fmt.Errorf("%s has a leader; omit --without-quorum", escapeText(answer.Endpoint))
		}
		if source.Status == nil || answer.Status.AppliedIndex > source.Status.AppliedIndex {
			source = answer
		}
		if longest.Status == nil || answer.Status.LogEnd.Compare(longest.Status.LogEnd) > 0 {
			longest = answer
		}
	}
	if source.Status == nil {
		return fmt.Errorf("all %d endpoints failed", len(answers))
	}
	client.Timeout = 0
	err = backup.CreateFile(ctx, path, func(file io.Writer) error { return downloadSurvivorBackup(ctx, flags, client, source.Endpoint, file) })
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

func downloadSurvivorBackup(ctx context.Context, flags *clientFlags, client *http.Client, endpoint string, file io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(survivorStallTimeout, func() { cancel(fmt.Errorf("%s sent nothing for %v", endpoint, survivorStallTimeout)) })
	defer stallTimer.Stop()
	client, baseURL := flags.resolveEndpoint(client, endpoint)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+api.SurvivorBackupPath, nil)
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
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes)) // The status alone is an answer.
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
	w.stallTimer.Reset(survivorStallTimeout)
	return w.destination.Write(data)
}

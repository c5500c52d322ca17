package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/scenario"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

// reportFormatVersion changes when a field of the JSON report changes its meaning.
const reportFormatVersion = 1

// report is the outcome of a subcommand. Its exported fields are the JSON report.
type report[Result any] struct {
	Version          int              `json:"version"`
	Command          []string         `json:"command"`
	CPUCount         int              `json:"cpu_count"`
	Servers          []testbed.Server `json:"servers,omitempty"`
	HasBaselineFsync bool             `json:"baseline_fsync"`
	UsesNamespaces   bool             `json:"network_namespaces"`
	Workload         load.Config      `json:"workload"`
	Results          []Result         `json:"results"`

	options     *options
	formatTable func([]Result) string
	// plot, if set, returns further files for the output directory.
	plot func([]Result) map[string]string
}

func newReport[Result any](o *options, targets []scenario.Target, formatTable func([]Result) string) *report[Result] {
	r := &report[Result]{
		Version: reportFormatVersion, Command: os.Args, CPUCount: runtime.NumCPU(), HasBaselineFsync: o.testbed.HasBaselineFsync,
		UsesNamespaces: o.testbed.UseNamespaces, Workload: o.workload, options: o, formatTable: formatTable,
	}
	for _, target := range targets {
		if target.Testbed.Server.Binary != "" {
			r.Servers = append(r.Servers, target.Testbed.Server)
		}
	}
	return r
}

// runAndReport calls run for the targets alternately, and prints the results even after an error.
func runAndReport[Result any](o *options, command *cobra.Command, formatTable func([]Result) string,
	run func(ctx context.Context, target scenario.Target, addResult func(Result) error) error,
) error {
	return o.runWithTargets(command, func(targets []scenario.Target) error { return measureAndReport(o, command, targets, formatTable, run) })
}

// measureAndReport is runAndReport for resolved targets.
func measureAndReport[Result any](o *options, command *cobra.Command, targets []scenario.Target, formatTable func([]Result) string,
	run func(ctx context.Context, target scenario.Target, addResult func(Result) error) error,
) error {
	report := newReport(o, targets, formatTable)
	err := o.runAlternately(command, targets, func(target scenario.Target) error {
		return run(command.Context(), target, report.add)
	})
	return errors.Join(err, report.print(command, formatTable(report.Results)))
}

func (r *report[Result]) describeWorkload() string {
	w, values := r.Workload, "compressible"
	if w.Values.IsRandom {
		values = "random"
	}
	return fmt.Sprintf("%d keys, %s values of %d bytes, %.0f writes/s, %.0f reads/s, %d+%d watches, %d leases; baseline fsync: %t; single endpoint: %t; %d proxies; %d CPUs\n",
		w.KeyCount, values, w.Values.MeanBytes, w.WriteRate, w.ReadRate, w.WatchCount, w.WideWatchCount, w.LeaseCount,
		r.HasBaselineFsync, r.options.useSingleEndpoint, r.options.proxyCount+len(w.ProxyEndpoints), r.CPUCount)
}

func (r *report[Result]) add(result Result) error {
	r.Results = append(r.Results, result)
	return r.save()
}

// save writes the files. It is called after each result, so that an interrupted
// command keeps what it has measured.
func (r *report[Result]) save() error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	if path := r.options.jsonPath; path != "" && path != "-" {
		err = os.WriteFile(path, encoded, 0o644)
	}
	directory := r.options.outputDirectory
	if directory == "" {
		return err
	}
	files := map[string]string{"report.json": string(encoded), "report.md": r.describeWorkload() + "\n" + r.formatTable(r.Results)}
	if r.plot != nil {
		maps.Copy(files, r.plot(r.Results))
	}
	err = errors.Join(err, os.MkdirAll(directory, 0o755))
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	return err
}

// print writes text, which holds the figures, last on standard output.
func (r *report[Result]) print(command *cobra.Command, text string) error {
	if len(r.Results) == 0 {
		return nil
	}
	output := command.OutOrStdout()
	if r.options.jsonPath == "-" {
		if err := json.NewEncoder(output).Encode(r); err != nil {
			return err
		}
	}
	_, err := fmt.Fprint(output, "\n", r.describeWorkload(), "\n", text)
	return err
}

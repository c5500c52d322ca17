package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/storage/archive"
)

// targetFlags selects a state in a location.
type targetFlags struct {
	storeFlags
	target   archive.Target
	timeText string
	isDryRun bool
}

func (f *targetFlags) register(command *cobra.Command) {
	f.storeFlags.register(command)
	flags := command.Flags()
	flags.StringVar(&f.timeText, "at-time", "", "last state before a time: 2027-01-31T03:10:00Z, -10m, or in local time \"2027-01-31 03:10\" or 03:10 (default: the latest state)")
	flags.Int64Var(&f.target.Revision, "at-revision", 0, "last state with a revision")
	flags.StringVar(&f.target.Timeline, "timeline", "", "timeline to use, as \"steadykv backup list\" names it, if several have that point")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "verify the backups and report the result, but write nothing")
	command.MarkFlagsMutuallyExclusive("at-time", "at-revision")
}

// makePlan finds the target in location, and prints it.
func (f *targetFlags) makePlan(command *cobra.Command, location string) (plan *archive.Plan, err error) {
	if command.Flags().Changed("at-revision") && f.target.Revision < 1 {
		return nil, fmt.Errorf("--at-revision is %d, expected at least 1", f.target.Revision)
	}
	if command.Flags().Changed("at-time") {
		if f.target.Time, err = parseTargetTime(f.timeText, time.Now()); err != nil {
			return nil, fmt.Errorf("--at-time is %q: %w", f.timeText, err)
		}
	}
	store, err := f.openStore(command.Context(), location)
	if err != nil {
		return nil, err
	}
	if plan, err = archive.MakePlan(command.Context(), store, f.target); err != nil {
		return nil, err
	}
	fmt.Fprintf(command.OutOrStdout(), "Selected %s.\n", plan.Describe())
	plan.ReportDamage = func(damage error) {
		fmt.Fprintf(command.ErrOrStderr(), "%s, so other backups are used: %v\n", getFaultLabel(damage), damage)
	}
	return plan, nil
}

func getFaultLabel(fault error) string {
	if errors.Is(fault, archive.ErrUnreadable) {
		return "Unreadable"
	}
	return "Damaged"
}

// parseTargetTime reads a time without a zone in that of now. A time of day is its last occurrence.
func parseTargetTime(text string, now time.Time) (time.Time, error) {
	if age, err := model.ParseDuration(strings.TrimPrefix(text, "-")); err == nil {
		return now.Add(-time.Duration(age)), nil
	}
	text = strings.Replace(text, " ", "T", 1)
	for _, clockLayout := range []string{"15:04:05Z07:00", "15:04Z07:00", "15:04:05", "15:04"} {
		// The zero time would select the latest state.
		if parsed, err := time.ParseInLocation("2006-01-02T"+clockLayout, text, now.Location()); err == nil && !parsed.IsZero() {
			return parsed, nil
		}
		if clock, err := time.ParseInLocation(clockLayout, text, now.Location()); err == nil {
			year, month, day := now.In(clock.Location()).Date()
			parsed := time.Date(year, month, day, clock.Hour(), clock.Minute(), clock.Second(), clock.Nanosecond(), clock.Location())
			if parsed.After(now) {
				parsed = parsed.AddDate(0, 0, -1)
			}
			return parsed, nil
		}
	}
	return time.Time{}, errors.New(`expected a form such as 2027-01-31T03:10:00Z, "2027-01-31 03:10", 03:10 or -10m`)
}

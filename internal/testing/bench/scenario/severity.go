package scenario

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// maxQuantity keeps a severity within an int64 after the conversion of its unit.
const maxQuantity = 1e6

// dutyCycle is the first duration of every period. With no period, it occurs once.
type dutyCycle struct{ duration, period time.Duration }

func parseDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 {
		return 0, fmt.Errorf("%q is not a positive duration", text)
	}
	return duration, nil
}

// parseDutyCycle parses DURATION or DURATION/PERIOD.
func parseDutyCycle(text string) (cycle dutyCycle, err error) {
	durationText, periodText, hasPeriod := strings.Cut(text, "/")
	cycle.duration, err = parseDuration(durationText)
	if err != nil || !hasPeriod {
		return cycle, err
	}
	cycle.period, err = parseDuration(periodText)
	if err == nil && cycle.period <= cycle.duration {
		err = fmt.Errorf("period=%s, expected more than duration=%s", cycle.period, cycle.duration)
	}
	return cycle, err
}

// newQuantityParser returns a parser of a number from minimum to maximum that unit
// follows. Its result is the number times factor.
func newQuantityParser(unit string, minimum, maximum, factor float64) func(string) (float64, error) {
	return func(text string) (float64, error) {
		numberText, hasUnit := strings.CutSuffix(text, unit)
		if number, err := strconv.ParseFloat(numberText, 64); err == nil && hasUnit && number >= minimum && number <= maximum {
			return number * factor, nil
		}
		return 0, fmt.Errorf("%q is not between %g%s and %g%[3]s", text, minimum, unit, maximum)
	}
}

var (
	parseProbability    = newQuantityParser("%", 0.01, 100, 0.01)
	parseCPUCount       = newQuantityParser("%", 1, maxQuantity, 0.01)
	parseBytesPerSecond = newQuantityParser("Mbit", 0.01, maxQuantity, 1e6/8)
	parseByteCount      = newQuantityParser("MB", 1, maxQuantity, 1e6)
	parseIOPS           = newQuantityParser("iops", 1, maxQuantity, 1)
)

// newGradedScenario returns a scenario that takes a severity, with defaultSeverity
// applied. sweep lists severities from harmless to total, separated by spaces.
func newGradedScenario[Severity any](name, defaultSeverity, sweep, description string,
	parse func(string) (Severity, error), build func(Severity) Scenario,
) Scenario {
	withSeverity := func(text string) (Scenario, error) {
		severity, err := parse(text)
		if err != nil {
			return Scenario{}, err
		}
		s := build(severity)
		s.Name = name + "=" + text
		return s, nil
	}
	s, err := withSeverity(defaultSeverity)
	if err != nil {
		panic(err)
	}
	s.Name, s.Description, s.withSeverity, s.sweep = name, description+" (="+defaultSeverity+")", withSeverity, strings.Fields(sweep)
	return s
}

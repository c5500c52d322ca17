package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/node/member"
)

const (
	prefixFlag, forUserFlag = "prefix", "for-user"
	unlimitedText           = "unlimited"
)

func newLimitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "limit",
		Short: "Set, list and remove limits and priorities of key prefixes and users",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newLimitSetCommand(), newLimitListCommand(), newLimitRemoveCommand())
	return command
}

// limitFlags has the flags of all limit commands. Each prints the resulting limits.
type limitFlags struct {
	clientFlags
	format outputFormat
	change limit.Change
}

func (f *limitFlags) registerCommon(command *cobra.Command) {
	f.register(command)
	f.registerCredentials(command)
	f.format.register(command)
}

func (f *limitFlags) registerSubject(command *cobra.Command) {
	command.Flags().StringVar((*string)(&f.change.Prefix), prefixFlag, "", `the keys with this prefix; "" is the whole cluster`)
	command.Flags().StringVar(&f.change.User, forUserFlag, "", "the requests of this user")
	command.MarkFlagsOneRequired(prefixFlag, forUserFlag)
	command.MarkFlagsMutuallyExclusive(prefixFlag, forUserFlag)
}

func (f *limitFlags) commitChange(command *cobra.Command, _ []string) error {
	if command.Flags().Changed(forUserFlag) && f.change.User == "" {
		return errors.New("--" + forUserFlag + " is empty")
	}
	body, err := json.Marshal(f.change)
	if err = cmp.Or(f.change.Validate(), err); err != nil {
		return err
	}
	return f.requestLimits(command, jsonRequest{method: http.MethodPost, path: api.LimitsPath, body: body})
}

func (f *limitFlags) requestLimits(command *cobra.Command, request jsonRequest) error {
	var limits []member.LimitStatus
	return f.showReport(command, f.format, request, &limits, func(output io.Writer) error { return printLimits(output, limits) })
}

func newLimitSetCommand() *cobra.Command {
	var flags limitFlags
	command := &cobra.Command{
		Use:   "set {--prefix PREFIX | --for-user NAME} FLAGS",
		Short: "Set limits or the priority, and keep the other settings",
		Long: `A request must pass the limits of its user and of all prefixes of its keys. Otherwise it fails with
ResourceExhausted and changes nothing. Deletes, revocations and renewals always work. The puts of both
branches of a transaction count. Only the rates bound history. The value "unlimited" removes one limit.`,
		Example: `  steadykv limit set --prefix /registry/events/ --max-bytes 2GiB --writes-per-second 2000
  steadykv limit set --prefix /registry/leases/ --priority critical
  steadykv limit set --for-user agent --max-leases 20000`,
		Args: cobra.NoArgs,
		RunE: flags.commitChange,
	}
	flags.registerCommon(command)
	flags.registerSubject(command)
	for quantity, usage := range [limit.QuantityCount]string{
		limit.Bytes:         "stored size of a prefix's current keys and values, such as 2GiB",
		limit.Keys:          "keys of a prefix",
		limit.Leases:        `leases that a user is granted from now on, or with --prefix "" all leases`,
		limit.WriteRate:     "puts and lease grants, in the whole cluster",
		limit.WriteByteRate: "stored bytes of those puts, such as 10MB",
		limit.ReadRate:      "reads that start in the prefix, on each member",
	} {
		command.Flags().Var(quantityFlag{limit.Quantity(quantity), flags.change.ListValues()[quantity]}, limit.Quantity(quantity).String(), usage)
	}
	command.Flags().StringVar(&flags.change.Priority, "priority", "", "normal, or critical for reserved capacity under overload and NOSPACE")
	return command
}

func newLimitListCommand() *cobra.Command {
	var flags limitFlags
	command := &cobra.Command{
		Use:   "list",
		Short: "List the limits, their use, and the requests that one member has refused",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.requestLimits(command, jsonRequest{method: http.MethodGet, path: api.LimitsPath})
		},
	}
	flags.registerCommon(command)
	return command
}

func newLimitRemoveCommand() *cobra.Command {
	flags := limitFlags{change: limit.Change{IsRemoval: true}}
	command := &cobra.Command{
		Use:   "remove {--prefix PREFIX | --for-user NAME}",
		Short: "Remove all limits and the priority of a prefix or a user",
		Args:  cobra.NoArgs,
		RunE:  flags.commitChange,
	}
	flags.registerCommon(command)
	flags.registerSubject(command)
	return command
}

// quantityFlag sets one field of a limit.Change.
type quantityFlag struct {
	quantity limit.Quantity
	field    **int64
}

var fractionalBytesPattern = regexp.MustCompile(`\.\d*[\s\pZ\x85]*[Bb]?[\s\pZ\x85]*$`)

func isByteQuantity(quantity limit.Quantity) bool {
	return quantity == limit.Bytes || quantity == limit.WriteByteRate
}

func (f quantityFlag) Set(text string) error {
	if text == unlimitedText {
		*f.field = new(int64(limit.Unlimited))
		return nil
	}
	value, err := strconv.ParseUint(text, 10, 63)
	if isByteQuantity(f.quantity) {
		// ParseBytes drops commas, and the fraction of a number of bytes. Either mark can also separate thousands.
		if strings.Contains(text, ",") || fractionalBytesPattern.MatchString(text) {
			return errors.New("a size has no thousands separator, and a decimal point only before a unit, as in 1500000 or 1.5GiB")
		}
		value, err = humanize.ParseBytes(text)
	}
	if err != nil || value > math.MaxInt64 {
		return fmt.Errorf("expected a %s of at least 0, or %s", f.Type(), unlimitedText)
	}
	*f.field = new(int64(value))
	return nil
}

func (f quantityFlag) String() string { return "" }

func (f quantityFlag) Type() string {
	if isByteQuantity(f.quantity) {
		return "size"
	}
	return "count"
}

// formatQuantity returns "-" for nil.
func formatQuantity(quantity limit.Quantity, value *int64) string {
	switch {
	case value == nil:
		return "-"
	case isByteQuantity(quantity):
		return formatSize(*value)
	}
	return strconv.FormatInt(*value, 10)
}

// printLimits prints a row for each limited quantity and each priority.
func printLimits(output io.Writer, limits []member.LimitStatus) error {
	if len(limits) == 0 {
		_, err := fmt.Fprintln(output, "no limit is set")
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SUBJECT\tLIMIT\tVALUE\tUSED\tREFUSED")
	for _, status := range limits {
		used := [limit.QuantityCount]*int64{limit.Bytes: status.UsedBytes, limit.Keys: status.UsedKeys, limit.Leases: status.UsedLeases}
		for quantity := range limit.QuantityCount {
			if value := status.GetValue(quantity); value != nil {
				fmt.Fprintln(table, strings.Join([]string{
					status.String(), quantity.String(), formatQuantity(quantity, value), formatQuantity(quantity, used[quantity]), fmt.Sprint(status.RejectionCounts[quantity.String()]),
				}, "\t"))
			}
		}
		if status.IsCritical() {
			fmt.Fprintf(table, "%v\tpriority\t%s\t-\t-\n", status.Subject, limit.PriorityCritical)
		}
	}
	return table.Flush()
}

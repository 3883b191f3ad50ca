package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
)

// readBatch passes read the list in a file, and names the file in its error.
func readBatch[T any](path string, read func(io.Reader) (T, error)) (result T, err error) {
	list, err := os.Open(path)
	if err != nil {
		return result, err
	}
	defer list.Close()
	if result, err = read(list); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return result, err
}

// A batch is a command that plans every row of a file, asks once, and carries the plan out.
type batch struct {
	from        string
	yes, dryRun bool
	done        string // what has happened to a row afterwards, such as "evicted"
	question    string // follows the tally of the plan
	columns     []string
	row         func(admin.Outcome) []string
	plan        func(context.Context, io.Reader) (*admin.Plan, error)
	recheck     func(context.Context, *admin.Plan) error // after the question
	carryOut    func(context.Context, *admin.Plan) error
}

func (b batch) run(ctx context.Context, e *env) error {
	plan, err := readBatch(b.from, func(list io.Reader) (*admin.Plan, error) { return b.plan(ctx, list) })
	if err != nil {
		return err
	}
	return b.runPlan(ctx, e, plan)
}

func (b batch) runPlan(ctx context.Context, e *env, plan *admin.Plan) (err error) {
	warnRows(e, b.from, plan.Outcomes)
	if plan.Wait != "" && (b.dryRun || !b.yes) {
		e.notef("%s", plan.Wait)
	}
	if err = plan.Partial.Err(); !b.dryRun {
		if err != nil {
			e.notef("Check that these are the devices you mean: %v.", err)
		}
		if !b.yes && slices.ContainsFunc(plan.Outcomes, func(o admin.Outcome) bool { return o.Result == admin.Planned }) {
			_ = badRows(e, b.from, plan.Outcomes) // Shown before the question, and returned at the end.
			if err := e.confirm(false, tally(plan.Outcomes, b.done)+". "+b.question); err != nil {
				return err
			}
			if err := b.recheck(ctx, plan); err != nil {
				return err
			}
		}
		err = b.carryOut(ctx, plan)
	}
	printErr := e.result(plan.Outcomes, func() {
		var rows [][]string
		for _, o := range plan.Outcomes {
			if o.Result == admin.Bad { // A cell of any length would widen every row.
				o.User, o.Device = fmt.Sprintf("%.80s", o.User), fmt.Sprintf("%.80s", o.Device)
			}
			rows = append(rows, append([]string{fmt.Sprint(o.Line), o.User}, b.row(o)...))
		}
		e.table(append([]string{"LINE", "USER"}, b.columns...), rows)
		e.printf("%s.", tally(plan.Outcomes, b.done))
	})
	first := cmp.Or(printErr, badRows(e, b.from, plan.Outcomes))
	if first != nil && err != nil {
		e.notef("%v", err)
	}
	return cmp.Or(first, err)
}

// tally sums up what became of a list's rows.
func tally(outcomes []admin.Outcome, done string) string {
	counts := map[string]int{}
	for _, o := range outcomes {
		counts[o.Result]++
	}
	var parts []string
	for _, kind := range [][2]string{
		{admin.Done, done}, {admin.Planned, "to be " + done}, {admin.Already, done + " already"}, {admin.Repeated, "repeated"}, {admin.Bad, "bad"},
	} {
		if n := counts[kind[0]]; n > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", n, kind[1]))
		}
	}
	return strings.TrimSuffix(text.Count(len(outcomes), "row")+": "+strings.Join(parts, ", "), ": ")
}

// warnRows shows each row's warnings.
func warnRows(e *env, file string, outcomes []admin.Outcome) {
	for _, o := range outcomes {
		about := o.User
		if o.Device != "" {
			about += "'s " + o.Device
		}
		for _, warning := range o.Warnings {
			e.notef("%s, line %d, %s: %s", file, o.Line, about, warning)
		}
	}
}

// badRows names each bad row, and fails if there is one.
func badRows(e *env, file string, outcomes []admin.Outcome) error {
	bad := 0
	for _, o := range outcomes {
		if o.Result == admin.Bad {
			e.notef("%s, line %d: %s", file, o.Line, o.Error)
			bad++
		}
	}
	if bad > 0 {
		return fmt.Errorf("left out %s: fix the file and run this again, which repeats nothing", text.Count(bad, "bad row"))
	}
	return nil
}

package figures

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"

	"lockbox/test/bench"
	"lockbox/test/lab/report"
)

// slot finds a table of the page.
var slot = regexp.MustCompile(`(?s)<!-- table (\w+) -->\n.*?<!-- end -->`)

// drawnSize finds the size of a tree in the name of a figure. It may differ by round.
var drawnSize = regexp.MustCompile(` files, \d+ MB,`)

// A table has every run's value in each of its cells.
type table struct {
	rows  []string
	cells map[[2]string][]string
}

func (t *table) add(row, column, value string) {
	if !slices.Contains(t.rows, row) {
		t.rows = append(t.rows, row)
	}
	t.cells[[2]string{row, column}] = append(t.cells[[2]string{row, column}], value)
}

// The columns after the programs'.
const syncthing, beside, floor = "Syncthing", "Beside", "Floor"

// Fill returns a page with its tables written from the runs in a directory.
func Fill(page string, runs fs.FS, programs []Program) (string, error) {
	var columns []string
	for _, p := range programs {
		columns = append(columns, p.name())
	}
	tables := map[string]*table{}
	for _, p := range parts {
		t := cmp.Or(tables[p.table], &table{cells: map[[2]string][]string{}})
		tables[p.table] = t
		for _, program := range columns {
			names, _ := fs.Glob(runs, p.name+".*."+program+".json") // The pattern is well formed.
			for _, name := range names {
				if err := t.read(runs, name, p, program == columns[0]); err != nil {
					return "", fmt.Errorf("%s: %w", name, err)
				}
			}
		}
	}
	return slot.ReplaceAllStringFunc(page, func(old string) string {
		name := slot.FindStringSubmatch(old)[1]
		if t := tables[name]; t != nil && t.rows != nil {
			return "<!-- table " + name + " -->\n" + t.markdown(append(slices.Clone(columns), syncthing, beside, floor)) + "<!-- end -->"
		}
		return old
	}), nil
}

func (t *table) read(runs fs.FS, name string, p part, newest bool) error {
	var r run
	data, err := fs.ReadFile(runs, name)
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	if err != nil {
		return err
	} else if p.workload != "" {
		return t.addWorkload(r, newest)
	} else if p.name == mountPart {
		return t.addMount(r, newest)
	}
	var b bench.Report
	if err := json.Unmarshal(r.Report, &b); err != nil {
		return err
	}
	for _, f := range b.Figures {
		row := fmt.Sprintf("`%s`: %s, %s", f.Row, drawnSize.ReplaceAllString(f.Name, " files,"), f.Unit)
		if t.add(row, r.Program, bench.Round(f.Lockbox)); f.Syncthing > 0 {
			t.add(row, syncthing, bench.Round(f.Syncthing))
		}
		if newest && f.Floor > 0 {
			t.add(row, floor, bench.Round(f.Floor))
		}
	}
	for _, row := range slices.Sorted(maps.Keys(b.Failed)) {
		t.add("`"+row+"`: runs that failed", r.Program, fmt.Sprint("round ", r.Round))
	}
	return nil
}

func (t *table) addMount(r run, newest bool) error {
	var m bench.MountReport
	err := json.Unmarshal(r.Report, &m)
	for _, f := range m {
		row := f.Work + ", ms, beside " + f.Reference
		if t.add(row, r.Program, bench.Round(f.MountMS)); newest {
			t.add(row, beside, bench.Round(f.OtherMS))
		}
	}
	return err
}

func (t *table) addWorkload(r run, newest bool) error {
	var w report.Report
	if err := json.Unmarshal(r.Report, &w); err != nil {
		return err
	}
	add := func(what, column string, value float64) {
		text := bench.Round(value)
		if value == report.Infinite {
			text = "never"
		}
		t.add("`"+r.Part+"`: "+what, column, text)
	}
	if add("synced, p99, ms", r.Program, w.Synced.P99); newest {
		add("synced, p99, ms", floor, w.Floor.P99)
	}
	add("that over the floor's", r.Program, w.Synced.P99/w.Floor.P99)
	add("synced, p99.9, ms", r.Program, w.Synced.P999)
	add("synced, worst, ms", r.Program, w.Synced.Max)
	add("readable, p99, ms", r.Program, w.Readable.P99)
	add("eviction to seen, worst, ms", r.Program, w.Seen.Max)
	if w.Violations > 0 {
		t.add("`"+r.Part+"`: runs that failed a check", r.Program, fmt.Sprint("round ", r.Round))
	}
	return nil
}

// markdown leaves out the columns that are empty, and writes equal values once.
func (t *table) markdown(columns []string) string {
	columns = slices.DeleteFunc(columns, func(column string) bool {
		return !slices.ContainsFunc(t.rows, func(row string) bool { return t.cells[[2]string{row, column}] != nil })
	})
	var b strings.Builder
	fmt.Fprintf(&b, "| | %s |\n|---|%s\n", strings.Join(columns, " | "), strings.Repeat("---|", len(columns)))
	for _, row := range t.rows {
		b.WriteString("| " + row + " |")
		for _, column := range columns {
			values := t.cells[[2]string{row, column}]
			if same := slices.Compact(slices.Clone(values)); len(same) == 1 && (column == floor || same[0] == "-") {
				values = same
			}
			b.WriteString(" " + strings.Join(values, ", ") + " |")
		}
		b.WriteString("\n")
	}
	return b.String()
}

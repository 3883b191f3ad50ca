package bench

import (
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"
)

// A Report is the outcome of one run.
type Report struct {
	Cores        int               `json:"cores"`
	FsyncDelayMS float64           `json:"fsync_delay_ms"`
	Scale        float64           `json:"scale"`
	Seed         uint64            `json:"seed"`
	Figures      []*Figure         `json:"figures"`
	Failed       map[string]string `json:"failed"` // by row
}

// A Figure is one quantity, measured for each system that it applies to.
type Figure struct {
	Row       string  `json:"row"`
	Name      string  `json:"name"`
	Unit      string  `json:"unit"`
	Lockbox   float64 `json:"lockbox"`
	Syncthing float64 `json:"syncthing,omitempty"`
	Floor     float64 `json:"floor,omitempty"`
	Goal      string  `json:"goal,omitempty"`
	// Met is absent if there is no goal, or nothing in the run to judge it by.
	Met *bool `json:"met,omitempty"`
}

func newReport(o Options) *Report {
	r := &Report{Cores: o.Cores, FsyncDelayMS: millis(o.FsyncDelay), Scale: o.Scale, Seed: o.Seed, Failed: map[string]string{}}
	if r.Cores == 0 {
		r.Cores = runtime.NumCPU()
	}
	return r
}

func (r *Report) add(row string, figures []*Figure, err error) {
	if err != nil {
		r.Failed[row] = err.Error()
		return
	}
	for _, f := range figures {
		if r.Scale != 1 {
			f.Goal, f.Met = "", nil
		}
	}
	r.Figures = append(r.Figures, figures...)
}

// record adds a figure of Lockbox's to the row.
func (s *session) record(name, unit string, value float64) *Figure {
	f := &Figure{Row: s.row, Name: name, Unit: unit, Lockbox: value}
	s.figures = append(s.figures, f)
	return f
}

// beside adds the other systems' values. Zero means not measured.
func (f *Figure) beside(syncthing, floor float64) *Figure {
	f.Syncthing, f.Floor = syncthing, floor
	return f
}

func (f *Figure) atMost(limit float64) {
	f.Goal, f.Met = fmt.Sprintf("at most %g", limit), new(f.Lockbox <= limit)
}

func (f *Figure) atLeast(limit float64) {
	f.Goal, f.Met = fmt.Sprintf("at least %g", limit), new(f.Lockbox >= limit)
}

func (f *Figure) between(low, high float64) {
	f.Goal, f.Met = fmt.Sprintf("%g to %g", low, high), new(low <= f.Lockbox && f.Lockbox <= high)
}

// timesFloor sets the goal of a value within that many times the floor.
func (f *Figure) timesFloor(times float64) {
	f.Goal, f.Met = fmt.Sprintf("floor * %g", times), new(f.Lockbox <= f.Floor*times)
}

// timesBetter sets the goal of a value that many times below Syncthing's.
func (f *Figure) timesBetter(times float64) {
	f.Goal = fmt.Sprintf("Syncthing / %g", times)
	if f.Syncthing > 0 {
		f.Met = new(f.Lockbox*times <= f.Syncthing)
	}
}

// WriteTable writes the report for a terminal.
func (r *Report) WriteTable(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%d cores, %g ms added to each fsync, scale %g, seed %d\n\n", r.Cores, r.FsyncDelayMS, r.Scale, r.Seed)
	fmt.Fprintln(t, "ROW\tFIGURE\tUNIT\tLOCKBOX\tSYNCTHING\tFLOOR\tGOAL")
	for _, f := range r.Figures {
		goal := f.Goal
		if f.Met != nil {
			goal += map[bool]string{true: ": met", false: ": MISSED"}[*f.Met]
		}
		fmt.Fprintf(t, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", f.Row, f.Name, f.Unit, Round(f.Lockbox), Round(f.Syncthing), Round(f.Floor), goal)
	}
	for _, row := range rows {
		if err, failed := r.Failed[row.name]; failed {
			fmt.Fprintf(t, "\n%s FAILED: %s\n", row.name, err)
		}
	}
	return t.Flush()
}

// Round keeps three significant digits, and every digit before the point.
func Round(v float64) string {
	if v <= 0 {
		return "-"
	}
	return strconv.FormatFloat(v, 'f', max(0, 2-int(math.Floor(math.Log10(v)))), 64)
}

func millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
func mebibytes(n int64) float64      { return float64(n) / (1 << 20) }
func kilobytes(n int64) float64      { return float64(n) / 1000 }

// waits is a sample of how long saves took.
type waits []time.Duration

// percentile returns the nearest-rank percentile in milliseconds, or 0 for an
// empty sample.
func (w waits) percentile(p float64) float64 {
	if len(w) == 0 {
		return 0
	}
	return millis(slices.Sorted(slices.Values(w))[int(math.Ceil(p*float64(len(w))/100))-1])
}

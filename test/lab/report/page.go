package report

import (
	_ "embed" // for the page's template
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"lockbox/test/lab/check"
	"lockbox/test/lab/plan"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Parse(pageSource))

// The plot's frame, in pixels. Waits are on a logarithmic scale.
const (
	plotLeft, plotWidth = 150, 780
	plotTop, plotHeight = 10, 360
	lowestPower, powers = -1, 6
	laneHeight          = 18
	// columns is how many steps the load is cut into.
	columns = 60
)

type page struct {
	*Report
	Left, Right, Bottom, Height int
	Waits, Times                []label
	Series                      []series
	Lanes                       []lane
}

type label struct {
	At   float64
	Text string
}

type series struct {
	Name, Colour string
	Line         string
	Dots         [][2]float64
}

// lane shows when one kind of fault or step was in force, in any circle.
type lane struct {
	Name  string
	Y     int
	Spans [][2]float64 // left and width
}

// WritePage writes the report as one HTML page that needs nothing else.
func (r *Report) WritePage(w io.Writer) error {
	v := r.verdict
	end := max(v.Plan.Duration.Time(), time.Second)
	p := page{Report: r, Left: plotLeft, Right: plotLeft + plotWidth, Bottom: plotTop + plotHeight}
	for power := lowestPower; power <= lowestPower+powers; power++ {
		ms := math.Pow10(power)
		p.Waits = append(p.Waits, label{height(ms), time.Duration(ms * 1e6).String()})
	}
	for i := range time.Duration(11) {
		p.Times = append(p.Times, label{across(end*i/10, end), fmt.Sprintf("%.4g s", (end * i / 10).Seconds())})
	}
	p50, p99 := func(s Spread) float64 { return s.P50 }, func(s Spread) float64 { return s.P99 }
	p.Series = []series{
		{Name: "synced p99", Colour: "#0b5cad", Line: line(points(v.Synced, p99, end))},
		{Name: "synced p50", Colour: "#7db4e6", Line: line(points(v.Synced, p50, end))},
		{Name: "floor p99", Colour: "#8a8a8a", Line: line(points(v.Floor, p99, end))},
		{Name: "readable p99", Colour: "#1b8a4b", Line: line(points(v.Readable, p99, end))},
		{Name: "seen p99", Colour: "#d98200", Dots: points(v.Seen, p99, end)},
		{Name: "rewrapped p99", Colour: "#b0237a", Dots: points(v.Rewrapped, p99, end)},
	}
	p.Lanes = r.lanes(end)
	for i := range p.Lanes {
		p.Lanes[i].Y = p.Bottom + 30 + i*laneHeight
	}
	p.Height = p.Bottom + 40 + len(p.Lanes)*laneHeight
	return pageTemplate.Execute(w, p)
}

func across(t, end time.Duration) float64 {
	return math.Round(plotLeft + plotWidth*float64(min(t, end))/float64(end))
}

func height(ms float64) float64 {
	share := (math.Log10(max(ms, math.Pow10(lowestPower))) - lowestPower) / powers
	return math.Round(plotTop + plotHeight*(1-min(share, 1)))
}

func points(waits []check.Wait, pick func(Spread) float64, end time.Duration) [][2]float64 {
	var list [][2]float64
	step := end / columns
	for i, some := range split(waits, step, end) {
		if len(some) > 0 {
			list = append(list, [2]float64{across(step*time.Duration(i)+step/2, end), height(pick(spread(some)))})
		}
	}
	return list
}

func line(points [][2]float64) string {
	var b strings.Builder
	for _, p := range points {
		fmt.Fprintf(&b, "%g,%g ", p[0], p[1])
	}
	return b.String()
}

func (r *Report) lanes(end time.Duration) []lane {
	var lanes []lane
	mark := func(name string, from, to time.Duration) {
		i := slices.IndexFunc(lanes, func(l lane) bool { return l.Name == name })
		if i < 0 {
			i, lanes = len(lanes), append(lanes, lane{Name: name})
		}
		span := [2]float64{math.Round(across(from, end)), math.Round(max(2, across(to, end)-across(from, end)))}
		if !slices.Contains(lanes[i].Spans, span) {
			lanes[i].Spans = append(lanes[i].Spans, span)
		}
	}
	for _, o := range r.verdict.Plan.Outages {
		mark("hub outage", o.At.Time(), (o.At + o.For).Time())
	}
	for _, c := range r.verdict.Plan.Cuts {
		mark("region cut off", c.At.Time(), (c.At + c.For).Time())
	}
	for _, last := range r.verdict.Lost {
		mark("machine destroyed", last, end)
	}
	if len(r.outside.Cut) > 0 {
		mark(string(plan.SiteCut), r.outside.From, r.outside.To)
	}
	for _, c := range r.verdict.Plan.Circles {
		for _, s := range c.Steps {
			mark(string(s.Do), s.At, s.At)
		}
		for _, f := range c.Faults {
			if (f.From > 0 || f.To < end) && !c.Asleep(f.On, f.From) {
				mark(string(f.Do), f.From, f.To)
			}
		}
	}
	return lanes
}

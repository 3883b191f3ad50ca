package paths

import (
	"flag"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/rules/congestion"
)

var (
	count  = flag.Int("paths", 16, "how many paths to draw")
	judge  = flag.Bool("judge", false, "use the seeds that are kept for judging")
	misses = flag.String("misses", "", "list the paths that miss the goals whose names contain this")
)

func lockbox(skew time.Duration) Device {
	uplink := new(congestion.Uplink)
	uplink.SetClock(0, time.Unix(0, int64(skew)))
	return func(now, rtt time.Duration) Control { return congestion.New(uplink, now, rtt) }
}

// A goal bounds one figure of a trial. A negative limit is a least value, and so are its figures.
type goal struct {
	name  string
	limit float64
}

var trials = []struct {
	run   func(Path, Design) (float64, float64)
	goals []goal
}{
	{
		func(p Path, d Design) (float64, float64) { return Saves(p, d, 4<<10, 1<<20), FirstSave(p, d, 90_000) },
		[]goal{{"saves, p90", 1.5}, {"first save", 1.5}},
	},
	{
		func(p Path, d Design) (float64, float64) { return Saves(p, d, 512<<10, 1<<20), Transfer(p, d) },
		[]goal{{"large saves, p90", 1.5}, {"transfer", 1.3}},
	},
	{
		func(p Path, d Design) (float64, float64) { return Call(p, d, 1, 1+int(p.Seed/2%4)) },
		[]goal{{"call, ms more", 30}, {"call, % lost", 1}},
	},
	{
		func(p Path, d Design) (float64, float64) { return Call(p, d, 3, 1) },
		[]goal{{"three devices, ms more", 30}, {"three devices, % lost", 1}},
	},
	{
		func(p Path, d Design) (float64, float64) {
			theirs, ours := Crowd(p, d, time.Duration(p.Seed/2%2*6-3)*time.Second)
			return -theirs, -ours
		},
		[]goal{{"CUBIC's share, %", -35}, {"our share, %", -25}},
	},
	{
		func(p Path, d Design) (float64, float64) { filled, saves := Beside(p, d); return -filled, saves },
		[]goal{{"to three, % filled", -77}, {"saves beside them, p90", 2}},
	},
}

func seedOf(i int) uint64 {
	if *judge {
		return uint64(2*i + 1)
	}
	return uint64(2 * i)
}

// TestPopulation prints how many paths meet each goal. By default it draws too few to do more than
// catch a collapse. Judge a change with -args -paths 300 -judge, having tuned it without -judge.
func TestPopulation(t *testing.T) {
	for _, trial := range trials {
		if !strings.Contains(trial.goals[0].name+trial.goals[1].name, *misses) {
			continue
		}
		figures := [2][]float64{make([]float64, *count), make([]float64, *count)}
		var running errgroup.Group
		running.SetLimit(runtime.GOMAXPROCS(0))
		for i := range *count {
			running.Go(func() error {
				figures[0][i], figures[1][i] = trial.run(Draw(seedOf(i)), lockbox)
				return nil
			})
		}
		_ = running.Wait()
		for g, goal := range trial.goals {
			met := 0
			for i, figure := range figures[g] {
				if figure <= goal.limit {
					met++
				} else if *misses != "" && strings.Contains(goal.name, *misses) {
					fmt.Printf("  %.2f %v\n", figure, Draw(seedOf(i)))
				}
			}
			if met < *count*2/3 {
				t.Errorf("%s: met on only %d paths of %d", goal.name, met, *count)
			}
			fmt.Printf("%-24s met on %3d%%; median %7.2f, p95 %7.2f, worst %7.2f\n", goal.name, 100*met / *count,
				percentile(figures[g], 50), percentile(figures[g], 95), percentile(figures[g], 100))
		}
	}
}

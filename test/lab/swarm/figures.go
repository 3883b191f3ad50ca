package swarm

import (
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
)

const (
	suffix = ".figures.json"
	// never stands for a wait that did not end.
	never = -1
)

// figures is one process's measurements, by name. It is safe for concurrent use.
type figures struct {
	mu     sync.Mutex
	series map[string][]float64
}

func (f *figures) add(name string, values ...float64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.series == nil {
		f.series = map[string][]float64{}
	}
	f.series[name] = append(f.series[name], values...)
}

func (f *figures) wait(name string, from, to time.Time, ended bool) {
	if ended {
		f.add(name, float64(max(to.Sub(from), 0).Milliseconds()))
	} else {
		f.add(name, never)
	}
}

func (f *figures) write(dir, name string) error {
	data, err := json.Marshal(f.series)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, name+suffix), data, 0o600)
}

// Report prints the figures that are anywhere under a directory. A wait that
// never ended counts as infinite.
func Report(w io.Writer, dir string) error {
	var all figures
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, suffix) {
			return err
		}
		var series map[string][]float64
		data, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(data, &series)
		}
		for name, values := range series {
			all.add(name, values...)
		}
		return err
	})
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tcount\tnever\tleast\tp50\tp99\tmost")
	for _, name := range slices.Sorted(maps.Keys(all.series)) {
		values, lost := all.series[name], 0
		for i, v := range values {
			if v == never {
				values[i], lost = math.Inf(1), lost+1
			}
		}
		slices.Sort(values)
		n := len(values)
		fmt.Fprintf(table, "%s\t%d\t%d\t%.6g\t%.6g\t%.6g\t%.6g\n", name, n, lost, values[0], values[n/2], values[n*99/100], values[n-1])
	}
	return table.Flush()
}

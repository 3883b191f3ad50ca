package directory

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"lockbox/internal/base/disk"
)

const (
	stopwatchFile = "stopwatch"
	tick          = time.Second
)

// A stopwatch counts the time for which servers of this home have run, and could take changes. A restart,
// a pause or a change of the date can make it slow, but not fast.
type stopwatch struct {
	Ran    time.Duration   `json:"ran"`
	Recent []time.Duration `json:"recent"` // its readings at the last hour's offboardings

	dir  disk.FS
	last time.Time
	sure time.Duration // its reading when the server was last known to take changes
}

func readStopwatch(dir disk.FS) (*stopwatch, error) {
	w := &stopwatch{dir: dir, last: time.Now()}
	if err := readFile(dir, stopwatchFile, w); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	w.sure = w.Ran
	return w, nil
}

// read must be called at each tick. A longer gap is not believed.
func (w *stopwatch) read() time.Duration {
	now := time.Now()
	w.Ran, w.last = w.Ran+min(now.Sub(w.last), 3*tick), now
	w.Recent = slices.DeleteFunc(w.Recent, func(at time.Duration) bool { return w.Ran-at >= time.Hour })
	return w.Ran
}

// confirm saves the reading. If that fails, or there is another hindrance to the directory's changes,
// it takes back the time since the last call that succeeded.
func (w *stopwatch) confirm(hindrance error) error {
	if hindrance == nil {
		hindrance = w.save()
	}
	if w.read(); hindrance != nil {
		w.Ran = w.sure
	}
	w.sure = w.Ran
	return hindrance
}

func (w *stopwatch) save() error {
	w.read()
	return writeFile(w.dir, stopwatchFile, w)
}

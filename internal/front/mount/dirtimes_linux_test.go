package mount_test

import (
	"os"
	"testing"
	"time"
)

func TestDirectoriesKeepTheirTimesAcrossRuns(t *testing.T) {
	a, b := pair(t)
	a.sh(`echo '*.o' > .lockboxignore; touch -d 2001-01-01 .; mkdir filled emptied moved dated mixed out.o
		touch emptied/f filled/f dated/f mixed/a.o out.o/f; touch -d 2002-02-02 dated`)
	sync(a, b)
	times := func() map[string]time.Time {
		times := map[string]time.Time{}
		for _, dir := range []string{".", "filled", "emptied", "moved", "dated", "mixed", "out.o"} {
			info, err := os.Stat(a.path(dir))
			must(t, err)
			times[dir] = info.ModTime()
		}
		return times
	}
	before := times()
	expect := func(after string, later ...string) {
		t.Helper()
		now, moved := times(), map[string]bool{}
		for _, dir := range later {
			moved[dir] = true
		}
		for dir := range now {
			if now[dir].Before(before[dir]) || now[dir].After(before[dir]) != moved[dir] {
				t.Errorf("after %s, the time of %s has gone from %v to %v", after, dir, before[dir], now[dir])
			}
		}
		before = now
	}
	a.Stop()
	a.up()
	expect("a restart")

	a.Stop()
	b.sh(`touch filled/g; mv emptied/f moved`)
	a.Up()
	sync(b, a)
	a.Stop()
	a.up()
	expect("changes while nothing was mounted", "filled", "emptied", "moved")

	a.sh(`rm filled/g; touch mixed/b.o; mkdir new; touch new/f; touch -d 2003-03-03 new`)
	sync(a, b)
	before = times()
	a.kill()
	a.up()
	expect("a crash", ".", "filled", "mixed")
	if info, err := os.Stat(a.path("new")); err != nil || info.ModTime().Year() != 2003 {
		t.Errorf("a time that was set is now %v, %v", info.ModTime(), err)
	}
}

// A file's release can be served after the calls that follow its close. Holding it open makes that certain.
func TestAFileThatIsSavedLateLeavesItsDirectorysTime(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir new; exec 3> new/f; touch -d 2003-03-03 new`)
	sync(a, b)
	a.kill()
	a.up()
	for _, d := range []*device{a, b} {
		info, err := os.Stat(d.path("new"))
		if must(t, err); info.ModTime().Year() != 2003 {
			t.Errorf("on %s, a time that was set is now %v", d.Name, info.ModTime())
		}
	}
}

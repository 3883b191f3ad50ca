package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"text/tabwriter"
	"time"
)

// A MountFigure is one piece of work, timed on the mount and on a reference.
type MountFigure struct {
	Work      string  `json:"work"`
	MountMS   float64 `json:"mount_ms"`
	Reference string  `json:"reference"`
	OtherMS   float64 `json:"reference_ms"`
	// Goal is the most that the mount may take, as a share of the reference.
	Goal float64 `json:"goal"`
}

// MountReport is the outcome of RunMount.
type MountReport []MountFigure

// WriteTable writes the report for a terminal.
func (r MountReport) WriteTable(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(t, "WORK\tMOUNT MS\tBESIDE\tMS\tRATIO\tGOAL")
	for _, f := range r {
		verdict := "met"
		if f.MountMS > f.Goal*f.OtherMS {
			verdict = "MISSED"
		}
		fmt.Fprintf(t, "%s\t%s\t%s\t%s\t%.2f\tat most %g: %s\n",
			f.Work, Round(f.MountMS), f.Reference, Round(f.OtherMS), f.MountMS/f.OtherMS, f.Goal, verdict)
	}
	return t.Flush()
}

// A volume is a mounted file system under test.
type volume struct {
	dir, backing   string
	mount, unmount func() error
	// settle finishes background work between timings. For Lockbox it also
	// checks that the peer holds exactly the tree.
	settle func(tree) error
	// profile starts profiling, if that was asked for.
	profile func() (stop func())
}

// discard unmounts, even after an interrupt has killed the server.
func (v *volume) discard() {
	_ = v.unmount()
	_ = exec.Command("fusermount3", "-uz", v.dir).Run() // usually there is nothing left
}

// RunMount times ordinary programs on the mount of a device that is replicating
// to a peer, and on gocryptfs, one after the other for each piece of work. Then
// it times saves in a folder of that many files, and reads beside a listing of ten times as many.
func RunMount(ctx context.Context, o Options, files int) (report MountReport, err error) {
	if err := o.check(nil); err != nil {
		return nil, err
	}
	if _, err := exec.LookPath("gocryptfs"); err != nil {
		return nil, err
	}
	o.MemoryDir = o.Dir
	s := &session{Options: o, row: "mount"}
	err = s.run(ctx, func(s *session) error {
		c, err := s.newCircle(2, nil)
		if err != nil {
			return err
		}
		ours, theirs := c.volume(), s.gocryptfs()
		if err := inOrder(c[0].down, ours.mount, theirs.mount); err != nil {
			return err
		}
		if report, err = s.compareVolumes(ours, theirs, files); err != nil {
			return err
		}
		rewrite, err := c.rewriteToSynced(ours.dir)
		if err != nil {
			return err
		}
		report = append(report, rewrite)
		if err := c[0].load(s.smallTree("others", files), "all"); err != nil {
			return err
		}
		if err := s.flush(); err != nil {
			return err
		}
		saves, err := c[0].compareSaves(ours.dir)
		if err != nil {
			return err
		}
		stall, err := c[0].readDuringListing(ours.dir, 10*files)
		report = append(append(report, saves...), stall)
		return err
	})
	return report, err
}

func (c circle) volume() *volume {
	d := c[0]
	v := &volume{dir: d.s.path("mount"), backing: d.home, unmount: d.down, settle: c.holds, profile: c.profile}
	v.mount = func() error { return inOrder(func() error { return d.up("--mount", v.dir) }, c.settle) }
	d.s.atEnd(v.discard)
	return v
}

func (s *session) gocryptfs() *volume {
	v := &volume{
		dir: s.path("mount"), backing: s.path("gocryptfs"),
		settle: func(tree) error { return nil }, profile: func() func() { return func() {} },
	}
	var p *process
	v.unmount = func() error {
		if p != nil {
			p.stop(syscall.SIGTERM)
		}
		return nil
	}
	v.mount = func() (err error) {
		const script = `test -d "$1" || { mkdir "$1" "$2"; gocryptfs -q -init -scryptn 10 -extpass "echo x" "$1"; }
			exec gocryptfs -q -fg -extpass "echo x" "$1" "$2"`
		if p, err = s.start(s.command(nil, "sh", "-ec", script, "sh", v.backing, v.dir)); err != nil {
			return err
		}
		return s.until(10*time.Millisecond, func() (bool, error) {
			return s.finish(s.command(nil, "mountpoint", "-q", v.dir)) == nil, p.alive()
		})
	}
	s.atEnd(v.discard)
	return v
}

// chill empties the kernel's caches of a volume, and of the files behind it.
func (s *session) chill(v *volume) error {
	return inOrder(v.unmount, v.mount, s.flush, func() error {
		return s.finish(s.command(nil, "find", v.backing, "-type", "f", "-size", "+1M",
			"-exec", "dd", "if={}", "iflag=nocache", "count=0", "status=none", ";"))
	})
}

func (s *session) compareVolumes(ours, theirs *volume, files int) (report MountReport, err error) {
	small, large := s.smallTree("small", files), tree{s.newFile("large", s.scaled(1<<30))}
	source := s.path("source")
	if err := s.stage(append(large, small...), source); err != nil {
		return nil, err
	}
	size := fmt.Sprintf("%.0f MiB", mebibytes(large.bytes()))
	for _, step := range []struct {
		work, script string
		cold         bool
		leaves       tree
		goal         float64
	}{
		{fmt.Sprintf("cp -r, %d files of 4 KiB", len(small)), `cp -r "$2/small" "$1"`, false, small, 0.8},
		{"ls -lR, just mounted", `ls -lR "$1" > /dev/null`, true, small, 0.5},
		{"rm -r", `rm -r "$1/small"`, false, nil, 0.6},
		{"write and fsync " + size, `dd if="$2/large" of="$1/large" bs=1M conv=fsync status=none`, false, large, 0.4},
		{"read " + size + ", cold", `dd if="$1/large" of=/dev/null bs=1M status=none`, true, large, 0.5},
	} {
		fmt.Fprintf(s.Progress, "%s...\n", step.work)
		var took [2]time.Duration
		for i, v := range []*volume{ours, theirs} {
			if step.cold {
				if err := s.chill(v); err != nil {
					return nil, err
				}
			}
			stop := v.profile()
			took[i], err = timed(func() error { return s.finish(s.command(nil, "sh", "-ec", step.script, "sh", v.dir, source)) })
			if stop(); err == nil {
				err = inOrder(func() error { return v.settle(step.leaves) }, s.flush)
			}
			if err != nil {
				return nil, fmt.Errorf("%s: %w", step.work, err)
			}
		}
		for _, v := range []*volume{ours, theirs} {
			if step.cold { // checked only now, so that the caches were not filled early
				if err := step.leaves.compareDir(v.dir); err != nil {
					return nil, err
				}
			}
		}
		report = append(report, MountFigure{step.work, millis(took[0]), "gocryptfs", millis(took[1]), step.goal})
	}
	return report, nil
}

// rewriteToSynced times a copy over the large file, and then until the peer has it.
func (c circle) rewriteToSynced(dir string) (MountFigure, error) {
	s := c[0].s
	large, source := tree{s.newFile("large", s.scaled(1<<30))}, s.path("source")
	var written, synced time.Duration
	err := inOrder(
		func() error { return s.stage(large, source) },
		func() (err error) {
			written, err = timed(func() error { return s.finish(s.command(nil, "cp", filepath.Join(source, "large"), dir)) })
			return err
		},
		func() (err error) {
			synced, err = timed(func() error { return c[0].call(http.MethodPost, "/v1/sync?wait=synced", nil, nil) })
			return err
		},
		func() error { return c.holds(large) },
	)
	work := fmt.Sprintf("cp of %.0f MiB over a file, to synced", mebibytes(large.bytes()))
	return MountFigure{work, millis(written + synced), "the cp alone", millis(written), 1.1}, err
}

// compareSaves times small saves until they are synced, by each way in turn.
func (d *device) compareSaves(dir string) (MountReport, error) {
	const saves = 1000
	var mount, api waits
	for i := range saves {
		viaMount, viaAPI := d.s.newFile(fmt.Sprint("m", i%100), smallSize), d.s.newFile(fmt.Sprint("a", i%100), smallSize)
		content, err := io.ReadAll(viaMount.open())
		if err != nil {
			return nil, err
		}
		took, err := timed(func() error {
			if err := os.WriteFile(filepath.Join(dir, viaMount.path), content, 0o600); err != nil {
				return err
			}
			return d.call(http.MethodPost, "/v1/sync?wait=synced", nil, nil)
		})
		if mount = append(mount, took); err == nil {
			took, err = timed(func() error { return d.save(viaAPI, "synced") })
		}
		if api = append(api, took); err == nil {
			err = d.has(viaMount)
		}
		if err != nil {
			return nil, err
		}
	}
	return MountReport{
		{"4 KiB save to synced, p50", mount.percentile(50), "the API", api.percentile(50), 2},
		{"4 KiB save to synced, p99", mount.percentile(99), "the API", api.percentile(99), 2},
	}, nil
}

// readDuringListing finds the slowest read of a file while a directory of n entries is listed.
func (d *device) readDuringListing(dir string, n int) (MountFigure, error) {
	wide, note := make(tree, d.s.scaled(n)), d.s.newFile("note", smallSize)
	for i := range wide {
		wide[i] = d.s.newFile(fmt.Sprint("wide/f", i), 1)
	}
	if err := inOrder(func() error { return d.load(wide, "all") }, func() error { return d.save(note, "all") }, d.s.flush); err != nil {
		return MountFigure{}, err
	}
	listed := make(chan error, 1)
	go func() {
		script := `test "$(ls -f "$1" | wc -l)" = "$2"`
		listed <- d.s.finish(d.s.command(nil, "sh", "-ec", script, "sh", filepath.Join(dir, "wide"), fmt.Sprint(len(wide)+2)))
	}()
	var reads waits
	for len(reads) == 0 || len(listed) == 0 {
		took, err := timed(func() error { return note.compareIn(dir) })
		if err != nil {
			return MountFigure{}, errors.Join(err, <-listed)
		}
		reads = append(reads, took)
		time.Sleep(2 * time.Millisecond)
	}
	const bound = 20
	return MountFigure{fmt.Sprintf("the worst read while %d entries are listed", len(wide)), reads.percentile(100), "a bound", bound, 1}, <-listed
}

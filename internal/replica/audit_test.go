package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
)

// auditedDisk calls a function as an audit, without the lock, is about to read a segment back.
type auditedDisk struct {
	disk.FS
	meanwhile *func()
}

type auditedFile struct {
	disk.File
	meanwhile *func()
}

func (d auditedDisk) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if err == nil && strings.HasSuffix(name, ".seg") {
		f = auditedFile{f, d.meanwhile}
	}
	return f, err
}

func (d auditedDisk) Sync(files ...disk.File) error {
	files = slices.Clone(files)
	for i, f := range files {
		if audited, ok := f.(auditedFile); ok {
			files[i] = audited.File
		}
	}
	return d.FS.Sync(files...)
}

func (f auditedFile) DropCache() {
	if once := *f.meanwhile; once != nil {
		*f.meanwhile = nil
		once()
	}
}

func TestVersionThatIsWrittenAgainDuringAnAuditIsNotLostTwice(t *testing.T) {
	for _, covered := range []bool{false, true} {
		t.Run(fmt.Sprint("under a checkpoint: ", covered), func(t *testing.T) {
			w, n := newWorld(t, "a")
			a := n[0]
			a.write("e0")
			saved := a.write("f0")
			body := a.storedBody(saved)
			if a.write("g0"); covered {
				w.checkpointAll(a)
			}
			want := fmt.Sprint(a.texts())
			var meanwhile func()
			a.restart(func() {
				a.flip("index-*/*.seg", body)
				a.cfg.Disk = auditedDisk{a.cfg.Disk, &meanwhile}
			})
			meanwhile = func() {
				if _, err := a.Inspect(saved.Versions[0]); err == nil {
					t.Error("the envelope is intact")
				}
				a.Do(Reconcile)
			}
			a.rewrapper.auditDue = true
			if a.Do(Rewrap); meanwhile != nil {
				t.Fatal("there was no audit")
			}
			w.settle()
			a.wantVerifyToPass()
			w.run(5 * time.Second)
			a.restart(func() {})
			if a.wantVerifyToPass(); fmt.Sprint(a.texts()) != want {
				t.Errorf("it has %s", a.texts())
			}
		})
	}
}

// A released version could save its index in this state.
func TestMissingEnvelopeBeyondTheFrontierIsGivenUp(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	body := a.storedBody(a.write("f0"))
	later := a.write("g0").last
	a.restart(func() { a.flip("index-*/*.seg", body) })
	a.wantVerifyToPass()
	a.archive.missing.Add(later)
	a.alarms[Reconcile].Soon()
	if w.run(5 * time.Second); a.archive.log.Frontier.Tip(later.Chain).Seq > 0 || fmt.Sprint(a.texts()) != "[f0 g0]" {
		t.Errorf("it has %s: %s", a.texts(), Describe(a.Replica))
	}
}

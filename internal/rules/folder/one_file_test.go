package folder

import (
	"errors"
	"syscall"
	"testing"
	"time"
)

func (d *device) refusesRestore(path string, want error) {
	d.Helper()
	if err := d.try(func(p *Plan) error { return p.Restore(path, "") }); !errors.Is(err, want) {
		d.Fatalf("restoring %s gives %v, want %v; the folder has %q", path, err, want, d.listing())
	}
}

// archived leaves a file that has had the name "report", and has been edited since, under "archive".
func archived(t *testing.T) *device {
	a, _ := pair(t, "report")
	a.put("report", "final")
	a.move("report", "archive")
	a.put("report", "new 1")
	a.put("archive", "fixed 1")
	a.put("archive", "fixed 2")
	return a
}

func TestRestoreTakesNothingFromAFileThatHasMovedOn(t *testing.T) {
	a := archived(t)
	a.refusesRestore("report", ErrNoEarlier)
	a.put("report", "new 2")
	a.put("archive", "fixed 3")
	a.put("archive", "fixed 4")
	a.restore("report", "")
	a.want("archive=fixed 4", "report=new 1")
	a.remove("report")
	a.put("archive", "fixed 5")
	a.remove("archive")
	a.restore("report", "")
	a.want("report=new 1")
}

func TestRestoreGoesBackToADeletedFileOfTheName(t *testing.T) {
	a, _ := pair(t, "f")
	a.remove("f")
	a.put("f", "remade")
	a.restore("f", "")
	a.want("f=old")
}

func TestPurgeLeavesWhatAFileBecameElsewhere(t *testing.T) {
	a := archived(t)
	purged := func(path string) (texts map[string]bool) {
		dots, err := a.At(DirID{}).PastUnder(path)
		if err != nil {
			t.Fatal(err)
		}
		texts = map[string]bool{}
		for v := range a.Each(dots) {
			texts[textOf(&v.Meta)] = true
		}
		return texts
	}
	if got := purged("report"); got["fixed 1"] || !got["old"] {
		t.Errorf("purging the old name takes %v", got)
	}
	if got := purged("archive"); !got["fixed 1"] || !got["old"] {
		t.Errorf("purging the new name takes %v", got)
	}
}

func TestRestoreTakesWhatLeftTheNameLast(t *testing.T) {
	for _, path := range []string{"d/f", "d"} {
		a, b := pair(t, "d/f")
		b.put("d/f", "thrown away")
		a.wait(time.Second)
		a.put("d/f", "kept")
		meet(a, b)
		a.remove(a.copyPath())
		a.wait(time.Hour)
		a.remove(path)
		a.restore(path, "")
		a.want("d/", "d/f=kept")
	}
	a, b := pair(t, "f")
	b.put("f", "thrown away")
	b.remove("f")
	a.put("f", "kept")
	meet(a, b)
	a.put("f", "mistake")
	a.restore("f", "")
	a.want("f=kept")
}

func TestRestoreOfADirectoryNeverTouchesAFile(t *testing.T) {
	a, _ := pair(t, "notes/sub/in")
	a.remove("notes")
	a.put("notes", "1")
	a.put("notes", "2")
	a.refusesRestore("notes/", syscall.ENOTDIR)
	a.refusesRestore("notes/sub", syscall.ENOTDIR)
	a.remove("notes")
	a.restore("notes/", "")
	a.want("notes/", "notes/sub/", "notes/sub/in=old")
}

func TestDirectoryIsRestoredBesideACopyOfItsName(t *testing.T) {
	a, b := pair(t)
	a.put("x/work", "A")
	b.put("x", "B")
	meet(a, b)
	a.remove("x")
	a.restore("x", "")
	a.want("x/", "x/work=A", "x~B=B")
}

func TestNewFileLeavesAloneOneThatHasMovedOnFromItsBackupName(t *testing.T) {
	a, b := pair(t, "notes")
	a.move("notes", "notes~")
	a.put("notes", "saved")
	a.remove("notes~")
	meet(a, b)
	b.move("notes", "done")
	meet(a, b)
	a.put("notes", "new")
	a.want("done=saved", "notes=new")

	a, b = pair(t, "notes")
	a.move("notes", "notes-2026")
	meet(a, b)
	b.put("notes-2026", "edited")
	meet(a, b)
	a.move("notes-2026", "away")
	a.move("away", "notes-2026")
	a.put("notes", "new")
	a.want("notes-2026=edited", "notes=new")
}

func TestCopyDoesNotBecomeTheFileThatWasDeleted(t *testing.T) {
	conflicted := func() (a, b *device, copyPath string) {
		a, b = pair(t, "f")
		b.put("f", "copy")
		a.wait(time.Second)
		a.put("f", "file")
		meet(a, b)
		copyPath = a.copyPath()
		a.remove("f")
		return a, b, copyPath
	}
	a, b, path := conflicted()
	a.put(path, "edited")
	b.move("f", "kept")
	meet(a, b)
	a.want(path+"=edited", "kept=file")

	a, b, path = conflicted()
	a.move(path, "kept")
	b.put("f", "edited")
	b.remove(path)
	meet(a, b)
	a.want("f=edited", "kept=copy")
}

func TestLinkedNameIsNeverEmptyAmidARenameOverIt(t *testing.T) {
	a, b := pair(t, "f", "new")
	a.link("f", "backup")
	a.put("new", "saved")
	meet(a, b)
	known := len(a.log)
	a.move("new", "f")
	for _, v := range a.log[known:] {
		b.receive(v)
		b.Settle()
		b.stat("f")
	}
	meet(a, b)
	b.want("backup=old", "f=saved")
}

func TestDeletedFileComesBackWithItsLastMode(t *testing.T) {
	a, _ := pair(t, "f")
	a.chmod("f", 0o600)
	a.remove("f")
	if a.restore("f", ""); a.stat("f").Mode != 0o600 {
		t.Errorf("its mode is %o", a.stat("f").Mode)
	}
}

package mount_test

import (
	"archive/tar"
	"fmt"
	"os"
	"strings"
	"testing"

	"lockbox/internal/front/api"
)

// expectNoTrace checks that a device lists none of some names, and has none in its history.
func (d *device) expectNoTrace(names ...string) {
	d.t.Helper()
	for _, name := range names {
		if _, err := os.Lstat(d.path(name)); err == nil || d.Try(nil, "history", name).Status == 0 {
			d.t.Errorf("%s was sent to %s", name, d.Name)
		}
	}
}

// expectOnlySaved checks that a device has heard of no file but the given ones, deleted or not.
func (d *device) expectOnlySaved(names ...string) {
	d.t.Helper()
	d.Try(nil, "restore", "/", "--wait", "saved")
	if got, want := d.sh(`LC_ALL=C ls -A`), strings.Join(names, "\n")+"\n"; got != want {
		d.t.Errorf("with all that was deleted, %s has %q, not %q", d.Name, got, want)
	}
}

func TestCopiedProjectSendsNothingThatItsRulesCover(t *testing.T) {
	a, b := pair(t, "rsync", "tar")
	ways := map[string]string{
		"cp": `cp -a "$1" cp`, "into": `mkdir into; cp -a "$1/." into`, "mv": `mv "$1" mv`, "rsync": `rsync -aH "$1/" rsync`,
		"tar": `mkdir tar; tar -C "$1" --sort=name -c . | tar -xC tar`,
	}
	for _, script := range ways {
		a.sh(`cd "$1"; mkdir .cache empty src; for f in .env .env.swp .cache/key src/a.key; do echo secret > $f; done
			echo code > src/a.c; ln src/a.c b.c; ln -s src/a.c c.c; printf '.env\n.cache/\n*.key\n' > rules; ln -s rules .lockboxignore
			cd "$0"; `+script, t.TempDir())
	}
	a.Await("has sent the rest by itself", func(s api.Status) bool { return s.Safe })
	sync(a, b)
	for way := range ways {
		b.expectNoTrace(way+"/.env", way+"/.env.swp", way+"/.cache", way+"/src/a.key")
		b.sh(`cd "$1"; test -d empty; cmp src/a.c b.c; test "$(cat c.c)" = code`, way)
		a.expect(way+"/.cache/key", "secret\n")
	}
	// They are ignored for good, and no longer held.
	a.sh(`for f in */rules; do echo > $f; done`)
	a.Stop()
	a.up()
	sync(a, b)
	a.Await("ignores them still", func(s api.Status) bool { return s.Safe && s.Ignored == 4*len(ways) })
}

// unpacking starts a tar that has made the given files, and waits for more.
func (d *device) unpacking(names ...string) (*program, func(name, text string)) {
	p := d.start(`exec tar -xb1`)
	d.archives = append(d.archives, p.in)
	stream := tar.NewWriter(p.in)
	add := func(name, text string) {
		must(d.t, stream.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: int64(len(text))}))
		fmt.Fprint(stream, text)
		must(d.t, stream.Flush())
		d.world.Eventually("tar has made "+name, func() error { return errIf(d.Try(nil, "ls", name).Status != 0, "it has not") })
	}
	for _, name := range names {
		add(name, name)
	}
	return p, add
}

func TestHeldFilesAreNotCalledSafeAndSyncAfterAKill(t *testing.T) {
	a, b := pair(t, "tar")
	_, add := a.unpacking("p/.env", "p/thesis")
	add("p/.lockboxignore", ".env")
	if s, err := a.API.Status(t.Context()); err != nil || s.Safe && b.Try(nil, "cat", "p/thesis").Status != 0 {
		t.Errorf("the status is %q", s.Verdict)
	}
	must(t, a.open("p/.lockboxignore", os.O_RDONLY).Sync())
	a.kill()
	a.up()
	b.world.Eventually("the file arrives", func() error { return errIf(b.Try(nil, "cat", "p/thesis").Status != 0, "it has not") })
	sync(a, b)
	b.expectNoTrace("p/.env")
}

func TestSyncSendsWhatIsHeldThoughAProgramHasItOpen(t *testing.T) {
	a, b := pair(t, "tar")
	a.unpacking("p/log")
	f := a.open("p/log", os.O_RDWR)
	fmt.Fprint(f, "1")
	sync(a, b)
	fmt.Fprint(f, "2")
	must(t, f.Close())
	sync(a, b)
	b.expectFiles("p", "12log")
	a.expectFiles("p", "12log")
}

func TestHeldFileThatIsEditedOrDisplacedStillSyncs(t *testing.T) {
	a, b := pair(t, "tar")
	a.unpacking("aside", "over", "again", "attr", "both")
	a.sh(`mv aside aside~; echo 1 > aside; echo 2 > t; mv t over; rm again; echo 3 > again; setfattr -n user.x -v 1 attr`)
	b.write("both", "theirs")
	sync(b) // It arrives while A's is still held.
	sync(b, a)
	b.expectFiles(".", "1\n", "2\n", "3\n", "aside", "attr", "both", "theirs")
}

func TestProgramsSendNoWorkingCopyOfAnIgnoredFile(t *testing.T) {
	const vim = `vim -u NONE -i NONE -N --not-a-term -c 'set backupskip= undofile %s' -c "call append(0, 'secret')" -c preserve -c wq .env </dev/null; `
	for name, script := range map[string]string{
		"vim makes it":       fmt.Sprintf(vim, ""),
		"vim renames it":     `echo 1 > .env; cp .env .env~; ` + fmt.Sprintf(vim, "backupcopy=no"),
		"vim copies it":      `echo 1 > .env; cp .env .env~; ` + fmt.Sprintf(vim, "backupcopy=yes"),
		"sed":                `echo secret > .env; sed -i 1p .env`,
		"rsync":              `echo secret > "$1/.env"; rsync -a "$1/" .; echo more >> "$1/.env"; rsync -a "$1/" .`,
		"temporary and lock": `ln -s who '.#.env'; echo secret > .env.tmp; mv .env.tmp .env`,
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "vim", "rsync")
			a.sh(`echo .env > .lockboxignore; `+script, t.TempDir())
			sync(a, b)
			if !strings.Contains(a.read(".env"), "secret") {
				t.Error("the save is lost")
			}
			a.Stop()
			b.expectOnlySaved(".lockboxignore")
		})
	}
}

func TestSyncedFileThatARuleMatchesStaysSyncedThroughASave(t *testing.T) {
	a, b := pair(t, "git", "rsync")
	a.sh(`git init -q; for v in one two; do echo $v > a.conf; git add a.conf; git commit -qm $v; done`)
	sync(a, b) // Until it has left, a rule may take it.
	b.expect("a.conf", "two\n")
	a.sh(`echo '*.conf' > .lockboxignore`)
	for _, step := range [][2]string{
		{`git checkout -q HEAD~`, "one\n"},
		{`echo three > "$1/a.conf"; rsync -a "$1/" .`, "three\n"},
		{`echo four > "$1/a.conf"; tar -cC "$1" a.conf | tar x`, "four\n"},
	} {
		a.sh(step[0], t.TempDir())
		sync(a, b)
		b.expect("a.conf", step[1])
	}
	a.sh(`rm a.conf; echo secret > a.conf`)
	sync(a, b)
	b.expectFiles(".", "*.conf\n")
}

func TestRulesHoldWhileGitIsOnACommitThatLacksThem(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git init -qb main; git commit -qm one --allow-empty; echo '*.key' > .lockboxignore; git add .; git commit -qm two`)
	sync(a, b)
	a.sh(`git checkout -q HEAD~; echo secret > a.key`)
	sync(a, b) // It waits for a gap that can lapse.
	a.sh(`echo secret > b.key; echo wanted > c.key`)
	a.Run("unignore", "c.key")
	a.sh(`git checkout -q main`)
	sync(a, b)
	b.expectFiles(".", "*.key\n", "wanted\n")
}

package mount_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/internal/front/api"
)

func TestCopyAfterAnExecIsHeld(t *testing.T) {
	a, b := pair(t, "tar")
	a.sh(`echo secret > "$1/.env"; echo .env > "$1/.lockboxignore"; tar -cf "$1/t" -C "$1" .env .lockboxignore; exec tar xf "$1/t" > log`, t.TempDir())
	sync(a, b)
	b.expectNoTrace(".env")
}

func TestFileThatAPatternAsksForIsNoWorkingCopy(t *testing.T) {
	a, b := pair(t)
	a.sh(`printf '*\n!*.*\n' > .lockboxignore; echo 1 > game.save`)
	sync(a, b)
	b.expect("game.save", "1\n")
}

func TestCopyIntoADirectoryThatAPeerRemovesSyncs(t *testing.T) {
	a, b := pair(t, "tar")
	a.sh(`mkdir in`)
	sync(a, b)
	_, add := a.unpacking("in/p/1")
	b.sh(`rm -r in`)
	sync(b)
	add("in/p/2", "2")
	add("in/p/3", "3")
	sync(a, b)
	b.expect("in/p/2", "2")
}

func TestUpdateDoesNotOvertakeHeldFiles(t *testing.T) {
	a, b := pair(t, "tar")
	a.write("ref", "old")
	sync(a, b)
	tar, add := a.unpacking("object")
	add("ref", "new")
	add("after", "1")
	if sync(b); b.read("ref") == "old" {
		tar.finish()
	}
	b.world.Eventually("the update arrives", func() error {
		text, _ := os.ReadFile(b.path("ref"))
		return errIf(string(text) != "new", "it has not")
	})
	if b.Try(nil, "ls", "object").Status != 0 {
		t.Error("the update came before the file that was made first")
	}
}

func TestDraftOfAHeldFileSyncsAfterAKill(t *testing.T) {
	a, b := pair(t, "tar")
	dir := t.TempDir()
	a.sh(`cd "$1"; mkdir p; cd p; head -c 500000 /dev/urandom > img; truncate -s 5M img; head -c 2000000 /dev/urandom >> img; tar -cSf ../t -C .. p`, dir)
	archive, err := os.ReadFile(dir + "/t")
	must(t, err)
	_, err = a.start(`exec tar -x`).in.Write(archive[:1500000])
	must(t, err)
	a.world.Eventually("the file has a draft", func() error { return errIf(len(a.drafts()) == 0, "it has none") })
	a.kill()
	a.up()
	b.world.Eventually("the file arrives", func() error {
		return errIf(!strings.Contains(b.Try(nil, "ls", "p").Stdout, "img (unfinished"), "it has not")
	})
}

func TestCutRsyncSendsNoPartOfAnIgnoredFile(t *testing.T) {
	for name, stop := range map[string]func(a *device){"a stop": func(a *device) { a.Stop() }, "a kill": (*device).kill} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "rsync")
			a.write(".lockboxignore", "secret.db\n.env\n")
			sync(a, b)
			p := a.start(`head -c 9000000 /dev/urandom > "$1/secret.db"; exec rsync --bwlimit=400 "$1/secret.db" . 2> /dev/null`, t.TempDir())
			a.world.Eventually("a part is saved", func() error {
				return errIf(!bytes.Contains([]byte(a.Run("ls")), []byte(".secret.db.")), "it is not")
			})
			stop(a)
			p.kill()
			a.up()
			a.sh(`echo 1 > "$1/.env.sample"; echo 2 > "$1/env"; rsync --inplace "$1/.env.sample" .; rsync "$1/env" .`, t.TempDir())
			sync(a, b)
			b.expectOnlySaved(".env.sample", ".lockboxignore", "env")
		})
	}
}

func TestCutSedSendsNoPartOfAnIgnoredFile(t *testing.T) {
	a, b := pair(t, "sed")
	a.sh(`echo .env > .lockboxignore; printf 'secret\nmore\n' > .env; sed -u -i '2e kill -9 $PPID' .env || true; ls sed*`)
	sync(a, b)
	b.expectOnlySaved(".lockboxignore")
}

// ruledProject makes one in $1.
const ruledProject = `mkdir -p "$1/src" "$1/out"; printf '.env\n*.key\nout/\n' > "$1/.lockboxignore"
	for f in .env src/a.key src/a.c out/app; do echo text > "$1/$f"; done; `

func TestScriptThatCopiesAProjectSendsNothingThatItsRulesCover(t *testing.T) {
	a, b := pair(t, "python3")
	const script = `python3 -c 'import shutil, sys; a, b = sys.argv[1:]
shutil.copytree(a, b, ignore=lambda *_: [".lockboxignore"]); shutil.copy(a + "/.lockboxignore", b)' "$1" `
	a.sh(ruledProject+script+"outside", t.TempDir())
	a.sh(ruledProject+script+"inside", "project")
	sync(a, b)
	for _, way := range []string{"outside", "inside"} {
		b.expectNoTrace(way+"/.env", way+"/src/a.key")
		b.expect(way+"/src/a.c", "text\n")
		a.expect(way+"/.env", "text\n")
	}
}

func TestCopyThatNeverBringsItsRulesSendsNothingThatTheyCover(t *testing.T) {
	a, b := pair(t)
	a.sh(ruledProject+`cp -r --attributes-only "$1" p`, t.TempDir()) // The rules come empty, as from a copy that is cut short.
	sync(a, b)
	b.expectNoTrace("p/.env", "p/src/a.key")
	b.expect("p/src/a.c", "")
}

func TestFilesThatArePickedFromAProjectSync(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(ruledProject+`cp -a "$1/.env" "$1/out" .; mkdir parents; (cd "$1"; cp --parents src/a.key "$OLDPWD/parents")
		python3 -c 'import os, shutil, sys; os.mkdir("backup"); shutil.copy(sys.argv[1] + "/.env", "backup")' "$1"`, t.TempDir())
	sync(a, b)
	for _, name := range []string{".env", "out/app", "parents/src/a.key", "backup/.env"} {
		b.expect(name, "text\n")
	}
}

func TestCopiedRulesUncoverWhatCameBeforeThem(t *testing.T) {
	a, b := pair(t, "tar")
	a.write(".lockboxignore", "*.log\nout/\n")
	a.sh(`mkdir p; echo old > p/old.log`)
	_, add := a.unpacking("p/lab.log", "p/other.log", "p/out/a", "p/out/b.log")
	add("p/.lockboxignore", "!lab.log\n!old.log\n!out/\n")
	sync(a, b)
	b.expect("p/lab.log", "p/lab.log")
	b.expect("p/out/a", "p/out/a")
	b.expectNoTrace("p/other.log", "p/out/b.log", "p/old.log")
}

func TestDeletionsOfRsyncDoNotOvertakeItsNewFiles(t *testing.T) {
	a, b := pair(t, "rsync")
	a.sh(`mkdir z; echo old > z/old`)
	sync(a, b)
	a.start(`cd "$1"; mkdir a z; echo new > a/new; head -c 300000 /dev/urandom > z/slow
		exec rsync -r --bwlimit=150 --delete ./ "$2"`, t.TempDir(), a.dir)
	b.world.Eventually("the deletion arrives", func() error { return errIf(b.Try(nil, "ls", "z/old").Status == 0, "it has not") })
	if b.Try(nil, "ls", "a/new").Status != 0 {
		t.Error("the deletion came before the file that was made first")
	}
}

func TestPatchSendsNoIgnoredFile(t *testing.T) {
	a, b := pair(t, "patch")
	a.sh(`echo '*.env' > .lockboxignore; echo old > a.env
		change() { printf -- '--- %s\n+++ %s\n@@ -%s +1 @@\n%b+%s\n' "$@" | patch -p0; }
		change a.env a.env 1 '-old\n' secret; change /dev/null b.env 0,0 '' secret; change /dev/null synced 0,0 '' new`)
	sync(a, b)
	b.expect("synced", "new\n")
	a.expect("a.env", "secret\n")
	a.expect("b.env", "secret\n")
	b.expectOnlySaved(".lockboxignore", "synced")
}

func TestGetOntoTheMountFollowsTheRules(t *testing.T) {
	a, b := pair(t)
	a.sh(`mkdir project ruled; printf '.env\n*.key\nout/\n' | tee ruled/.lockboxignore > project/.lockboxignore
		`+ruledProject+`echo text > "$1/src/env"`, "project")
	for _, to := range []string{"copy", "ruled"} {
		a.Run("get", "project", a.path(to))
	}
	for _, to := range []string{"one.key", "env", "a.key.1"} {
		a.Run("get", "project/.env", a.path("ruled/"+to))
	}
	sync(a, b)
	a.expect("copy/.env", "text\n")
	b.Try(nil, "restore", "/", "--wait", "saved")
	if sent := b.sh(`find . -name '*.env' -o -name '..env*' -o -name '*.key' -o -name '*.key.tmp*' -o -name '*app*'`); sent != "" {
		t.Errorf("the other device has %s", sent)
	}
	b.expect("copy/src/a.c", "text\n")
	for _, name := range []string{"copy/src/env", "ruled/src/env", "ruled/env", "ruled/a.key.1"} {
		b.expect(name, "text\n")
	}
}

func TestRulesBehindALinkAreNoPartOfACopy(t *testing.T) {
	a, b := pair(t)
	a.sh(`to=$PWD; cd "$1"; mkdir -p app/dist site; echo dist/ > app/.lockboxignore; echo 1 > app/dist/app.js
		ln -s ../app/dist site/dist; cp -rL site "$to/site"`, t.TempDir())
	sync(a, b)
	b.expect("site/dist/app.js", "1\n")
}

func TestOnlyPerlsTemporaryFileStandsForAnIgnoredOne(t *testing.T) {
	a, b := pair(t, "perl")
	a.sh(`echo '*.log' > .lockboxignore; echo hit > a.log
		perl -MFcntl -e 'open I, "a.log"; for ("report.csv", "Makefile") { sysopen O, $_, O_WRONLY|O_CREAT|O_EXCL or die; print O 1; close O }'
		perl -pi -e 'print; kill 9, $$' a.log || true`)
	sync(a, b)
	b.expectOnlySaved(".lockboxignore", "Makefile", "report.csv")
}

func TestTemporaryNameOfACopyDoesNotGetItIgnored(t *testing.T) {
	a, b := pair(t, "rsync")
	a.sh(`mkdir from to; echo '.*' > to/.lockboxignore; echo 1 > from/y~; echo 2 > from/notes.tmp; rsync -r from/ to/rsync`)
	a.Run("get", "from", a.path("to/get"))
	sync(a, b)
	b.expectFiles("to/rsync", "1\n", "2\n")
	b.expectFiles("to/get", "1\n", "2\n")
}

func TestWhatTheRulesAtItsSourceCoverWaitsForTheEndOfALargeCopy(t *testing.T) {
	for name, last := range map[string]string{"the rules come": ".lockboxignore", "they never do": "src/a.c"} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "python3")
			p := a.start(ruledProject+`head -c 35000000 /dev/urandom > "$1/out/app"; touch "$1/slow"
				exec python3 -uc 'import os, shutil, sys
copy = lambda name: shutil.copy(sys.argv[1] + "/" + name, "p/" + name)
os.makedirs("p/src"); os.mkdir("p/out"); copy("out/app"); copy(".env")
with open(sys.argv[1] + "/slow"), open("p/slow", "w"):
	print("copying"); sys.stdin.read()
copy(sys.argv[2])' "$1" "$2"`, t.TempDir(), last)
			p.await("copying")
			a.sh(`ls p/out`) // That sends what is due.
			p.finish()
			sync(a, b)
			if a.expect("p/.env", "text\n"); last == ".lockboxignore" {
				b.expectNoTrace("p/.env", "p/out/app")
			} else {
				b.expect("p/.env", "text\n")
			}
		})
	}
}

func TestLargeCopyThroughLinksSendsNothingThatItsRulesCover(t *testing.T) {
	a, b := pair(t)
	a.sh(`to=$PWD; cd "$1"; touch 1 2 3; set -- $(ls -i | sort -n | awk '{print $2}') # cp goes by inode numbers.
		mv "$1" video; mv "$2" .env; mv "$3" .lockboxignore
		head -c 40000000 /dev/urandom > video; echo secret > .env; echo .env > .lockboxignore; cp -rL "$PWD" "$to/p"`, t.TempDir())
	sync(a, b)
	b.expectNoTrace("p/.env")
	b.expect("p/.lockboxignore", ".env\n")
}

// A device that is killed in a call to its own mount waits for its own answer, and never ends.
func TestRulesAtASourceAreNotReadThroughTheMount(t *testing.T) {
	a, b := pair(t)
	a.write("rules", ".env\n")
	sync(a, b)
	opens, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	must(t, err)
	defer unix.Close(opens)
	_, err = unix.InotifyAddWatch(opens, a.path("rules"), unix.IN_ACCESS)
	must(t, err)
	a.sh(`to=$PWD; cd "$1"; ln -s "$to" Projects; mkdir p; echo text > p/.env
		ln -s "$1/Projects/rules" p/.lockboxignore; cp -r p "$to"`, t.TempDir())
	if n, _ := unix.Read(opens, make([]byte, 4096)); n > 0 {
		t.Error("the device has read from its own mount")
	}
	sync(a, b)
	b.expectNoTrace("p/.env")
}

func TestRulesAtASourceAreFoundThroughLinksAndBindMounts(t *testing.T) {
	for name, c := range map[string]struct{ script, source string }{
		"a link beside them":    {`ln -s ../v1/rules work/p/.lockboxignore`, "work/p"},
		"a linked directory":    {`ln -s v1 work/current; ln -s "$PWD/work/current/rules" "$1/p/.lockboxignore"`, "$1/p"},
		"out and in again":      {`ln -s "$PWD/work" "$1/in"; ln -s "$1/in/v1/rules" work/p/.lockboxignore`, "work/p"},
		"a bound directory":     {`echo .env > work/p/.lockboxignore`, "$1/bound/p"},
		"a link in a bound one": {`ln -s ../v1/rules work/p/.lockboxignore`, "$1/bound/p"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "python3")
			outside := t.TempDir()
			a.sh(`mkdir -p work/p work/v1 "$1/p" "$1/bound"; echo .env > work/v1/rules; echo text | tee "$1/p/.env" > work/p/.env
				head -c 35000000 /dev/urandom > "$1/big"; touch "$1/p/slow" work/p/slow; `+c.script, outside)
			if bound := outside + "/bound"; strings.Contains(c.source, "bound") {
				if err := unix.Mount(a.path("work"), bound, "", unix.MS_BIND, ""); err != nil {
					t.Skipf("binding a directory: %v", err)
				}
				t.Cleanup(func() { must(t, unix.Unmount(bound, unix.MNT_DETACH)) })
			}
			sync(a, b)
			opens, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
			must(t, err)
			defer unix.Close(opens)
			_, err = unix.InotifyAddWatch(opens, a.path("work/v1/rules"), unix.IN_ACCESS)
			must(t, err)
			p := a.start(`exec python3 -uc 'import os, shutil, sys
copy = lambda name: shutil.copy(sys.argv[2] + "/" + name, "q/" + name)
os.mkdir("q"); copy(".env"); shutil.copy(sys.argv[1] + "/big", "q/big")
with open(sys.argv[2] + "/slow"), open("q/slow", "w"):
	print("copying"); sys.stdin.read()
open("q/.lockboxignore", "w").write(".env")' "$1" "`+c.source+`"`, outside)
			p.await("copying")
			a.sh(`ls q`) // That sends what is due.
			p.finish()
			if n, _ := unix.Read(opens, make([]byte, 4096)); n > 0 {
				t.Error("the device has read from its own mount")
			}
			sync(a, b)
			a.expect("q/.env", "text\n")
			b.expectNoTrace("q/.env")
		})
	}
}

func TestCancelledCopyKeepsNothingHeld(t *testing.T) {
	a, b := pair(t, "python3")
	a.start(ruledProject+`exec python3 -uc 'import os, shutil, sys
os.mkdir("p"); shutil.copy(sys.argv[1] + "/.env", "p")
with open(sys.argv[1] + "/.lockboxignore"), open("p/.lockboxignore", "w"):
	os.remove("p/.lockboxignore")
print("cancelled"); sys.stdin.read()' "$1"`, t.TempDir()).await("cancelled")
	b.world.Eventually("the file arrives", func() error { return errIf(b.Try(nil, "ls", "p/.env").Status != 0, "it has not") })
}

func TestLargeCopyByAnyProgramSendsNothingThatItsLateRulesCover(t *testing.T) {
	const each = `for f in .env notes big rules .lockboxignore; do `
	a, b := pair(t, "python3", "tar")
	source := t.TempDir()
	a.sh(`cd "$1"; echo secret > .env; echo text > notes; echo .env > rules
		ln -s rules .lockboxignore; head -c 34000000 /dev/urandom > big; cp "$(command -v tar)" unknown`, source)
	ways := map[string]string{
		"shell":    `mkdir shell; ` + each + `cat "$1/$f" > shell/$f; done`,
		"archiver": `mkdir archiver; tar -cC "$1" .lockboxignore .env notes big rules | "$1/unknown" -xmC archiver`,
		"python": `python3 -c 'import os, shutil, sys; os.mkdir("python")
for f in ".env notes big .lockboxignore".split(): shutil.copy(sys.argv[1] + "/" + f, "python")' "$1"`,
	}
	for _, script := range ways {
		a.sh(script, source)
	}
	sync(a, b)
	for way := range ways {
		a.expect(way+"/.env", "secret\n")
		b.expect(way+"/notes", "text\n")
		b.expectNoTrace(way + "/.env")
	}
}

func TestPlainCopyIntoAnOldDirectorySendsNothingThatItsRulesCover(t *testing.T) {
	a, b := pair(t, "rsync", "tar")
	ways := map[string]string{
		"cp": `cp "$1/.env" "$1/.lockboxignore" cp`, "rsync": `rsync -r "$1/" rsync`,
		"tar": `tar --mtime=yesterday -cC "$1" .env .lockboxignore | tar -xC tar`,
	}
	a.sh(`for way in cp rsync tar; do mkdir $way; echo 1 > $way/old; done`)
	a.Await("has sent those by itself", func(s api.Status) bool { return s.Safe })
	for way, script := range ways {
		a.sh(ruledProject+script, t.TempDir())
		sync(a, b)
		b.expectNoTrace(way + "/.env")
	}
}

func TestFileThatIsOpenAsItsRulesTakeItKeepsItsWrites(t *testing.T) {
	a, b := pair(t, "tar")
	_, add := a.unpacking("p/out/log")
	f := a.open("p/out/log", os.O_RDWR)
	inside := a.start(`cd p/out; echo ready; read line; echo 3 > new`)
	inside.await("ready")
	fmt.Fprint(f, "1")
	add("p/.lockboxignore", "out/")
	sync(a, b)
	fmt.Fprint(f, "2")
	must(t, f.Close())
	fmt.Fprintln(inside.in)
	inside.finish()
	sync(a, b)
	a.expectFiles("p/out", "12out/log", "3\n")
	b.expectNoTrace("p/out", "p/out/log", "p/out/new")
}

func TestHardLinkThatComesBeforeTheTargetOfLinkedRulesSyncs(t *testing.T) {
	a, b := pair(t, "tar")
	_, add := a.unpacking("p/a.c")
	a.sh(`ln -s rules p/.lockboxignore; ln p/a.c p/b.c`)
	add("p/rules", ".env")
	sync(a, b)
	b.expect("p/b.c", "p/a.c")
}

package mount_test

import (
	"fmt"
	"os"
	"testing"
)

// packedProject makes a project in $1/p, and archives of it in which the rules come last.
const packedProject = `cd "$1"; mkdir -p p/d; cd p; echo secret > a.key; echo text > d/f; echo '*.key' > .lockboxignore
	zip -qr ../p.zip a.key d .lockboxignore; tar -czf ../p.tgz a.key d .lockboxignore`

// unpackings copy that into the directory $2, the covered file first.
var unpackings = map[string]string{
	"unzip":   `unzip -qo "$1/p.zip" -d "$2"`,
	"tar":     `gzip -dc "$1/p.tgz" | tar -xmC "$2"`,
	"bsdtar":  `gzip -dc "$1/p.tgz" | bsdtar -xmC "$2" -f -`,
	"zipfile": `python3 -m zipfile -e "$1/p.zip" "$2"`,
	"tarfile": `python3 -m tarfile -e "$1/p.tgz" "$2"`,
	"cp":      `cp --remove-destination "$1/p/a.key" "$1/p/.lockboxignore" "$2"`,
	"shutil": `python3 -c 'import shutil, sys
for f in "a.key", ".lockboxignore": shutil.copy(sys.argv[1] + "/p/" + f, sys.argv[2])' "$1" "$2"`,
}

func TestCopyOverAWithheldCopySendsNothingThatItsRulesCover(t *testing.T) {
	a, b := pair(t, "zip", "unzip", "tar", "rsync")
	source := t.TempDir()
	a.sh(packedProject, source)
	a.write(".lockboxignore", "*.log")
	for dir, script := range map[string]string{
		"unzip":      `unzip -qo "$1/p.zip" a.key -d "$2"`,
		"tar":        `tar -xf "$1/p.tgz" -C "$2" a.key`,
		"tar-backup": `tar --backup=simple -xf "$1/p.tgz" -C "$2" a.key`,
		"rsync":      `rsync -I "$1/p/a.key" "$2"`,
		"rsync-b":    `rsync -Ib "$1/p/a.key" "$2"`,
		"cp":         `cp "$1/p/a.key" "$2"`,
		"cp-b":       `cp -b "$1/p/a.key" "$2"`,
	} {
		first, add := a.unpacking(dir+"/a.key", dir+"/a.c")
		a.sh(script, source, dir)
		add(dir+"/.lockboxignore", "*.key")
		sync(a, b)
		first.kill()
		a.expect(dir+"/a.key", "secret\n")
		b.expect(dir+"/a.c", dir+"/a.c")
		b.expectNoTrace(dir+"/a.key", dir+"/a.key~")
	}
}

func TestUnpackingIntoAUsedDirectorySendsNothingThatItsRulesCover(t *testing.T) {
	a, b := pair(t, "zip", "unzip", "tar", "bsdtar", "python3")
	source := t.TempDir()
	a.sh(packedProject, source)
	for way, script := range unpackings {
		for i, script := range []string{script, script + "; " + script} {
			dir := fmt.Sprint(way, i)
			a.sh(`mkdir "$1"; echo 1 > "$1/old"`, dir)
			sync(a)
			a.sh(script, source, dir)
			sync(a, b)
			a.expect(dir+"/a.key", "secret\n")
			b.expect(dir+"/.lockboxignore", "*.key\n")
			b.expectNoTrace(dir + "/a.key")
		}
	}
}

func TestNewCircleHasWithheldFilesJudged(t *testing.T) {
	a, b := pair(t)
	a.write("synced.key", "synced")
	sync(a, b)
	b.Stop()
	a.Stop()
	a.up() // It now waits for a peer's rules.
	a.sh(`mkdir -p p/out; cd p; echo 1 > a.key; echo secret > a.key; echo 1 > t; mv t b.key; echo 1 > gone.key; rm gone.key
		echo 1 > out/app; echo old > a.c; echo text > a.c; printf '*.key\nout/' > .lockboxignore; mv ../synced.key .`)
	must(t, a.open("p/.lockboxignore", os.O_RDONLY).Sync())
	a.kill()
	a.Init("--new-circle")
	a.up()
	c := newDevice(t, a.world, "server")
	c.Join(a.Node)
	c.up()
	a.world.Settle(a.Node, c.Node)
	sync(a, c)
	a.expect("p/a.key", "secret\n")
	a.expect("p/out/app", "1\n")
	c.expect("p/synced.key", "synced")
	c.expectNoTrace("p/a.key", "p/b.key", "p/gone.key", "p/out/app", "p/out")
	c.Run("restore", "p/a.c")
	c.eventually("p/a.c", "old\n")
}

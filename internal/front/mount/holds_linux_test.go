package mount_test

import (
	"archive/tar"
	"bytes"
	"os"
	"strconv"
	"testing"
)

func TestLargeCopyIsHeldNoFurther(t *testing.T) {
	a, b := pair(t, "tar")
	stream := tar.NewWriter(a.start(`exec tar -x`).in)
	add := func(name string, size int) {
		must(t, stream.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: int64(size)}))
		_, err := stream.Write(bytes.Repeat([]byte{1}, size))
		must(t, err)
	}
	add("large", 33<<20)
	n := 0
	b.world.Eventually("the file arrives", func() error {
		n++
		add(strconv.Itoa(n), 20<<10) // tar never rests, so only the bound can end its hold.
		return errIf(b.Try(nil, "ls", "large").Status != 0, "it has not")
	})
}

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
	_, add := a.unpacking("object")
	add("ref", "new")
	add("after", "1")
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
	b.world.Eventually("the file arrives", func() error { return errIf(b.Try(nil, "ls", "p/img").Status != 0, "it has not") })
}

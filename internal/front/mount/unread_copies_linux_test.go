package mount_test

import "testing"

const commitNamed = `commit() { echo $1 > $1; git add $1; git commit -qm $1; }; `

func TestALinkThatLeadsOutOfTheFolderBringsBackAnUnreadDirectory(t *testing.T) {
	a, b := pair(t, "git")
	ways := map[string]string{
		"out":      `rm -r site; ln -s "$2" site`,
		"dangling": `rm -r site; ln -s later site`,
		"moved in": `ln -s "$2" new; rm -r site; mv new site`,
		"in steps": `rm site/d/page; rm -r site; ln -s "$2" site`,
		"command":  `ln -s "$2" site`,
	}
	for dir := range ways {
		b.sh(commitNamed+`mkdir -p "$1/site/d"; cd "$1/site"; echo B > d/page; git init -q r; cd r; commit theirs`, dir)
	}
	sync(b, a)
	a.Run("rm", "-r", "command/site")
	for dir, way := range ways {
		a.sh(`cd "$1"; `+way, dir, t.TempDir())
	}
	sync(a, b)
	for dir := range ways {
		got := b.sh(`cd "$1"; test -L site; cat "site ("*/d/page; cd "site ("*/r; git fsck; git log --format=%s; cat theirs`, dir)
		if got != "B\ntheirs\ntheirs\n" {
			t.Errorf("%s: got %q", dir, got)
		}
	}
}

func TestALinkInPlaceOfOnesOwnDirectoryBringsNothingBack(t *testing.T) {
	a, _ := pair(t)
	a.expectOutput(`mkdir site; echo A > site/page; rm -r site; ln -s /nowhere site; ls`, "site\n")
}

func TestAMirrorThatOnlyDeletesSparesACommit(t *testing.T) {
	a, b := pair(t, "git", "rsync")
	stick := a.world.Path("stick")
	a.sh(commitNamed+`git init -q r; cd r; commit base; cp -a . "$1"; find "$1" -type f -exec touch -d yesterday {} +`, stick)
	sync(a, b)
	b.sh(commitNamed + `cd r; commit theirs`)
	sync(b, a)
	a.sh(`rsync -au --delete "$1/" r`, stick)
	sync(a, b)
	b.expectOutput(`cd r; git --git-dir .git\ * fsck > /dev/null; git --git-dir .git\ * log --format=%s | xargs`, "theirs base\n")
}

func TestAStaleSaveInAUnitLeavesItsCopyOutside(t *testing.T) {
	a, b := pair(t, "dd")
	ways := map[string]string{
		"overwritten": `cp "$2" u/d/f`,
		"moved over":  `cp "$2" u/d/new; mv u/d/new u/d/f`,
		"in pieces":   `dd if="$2" of=u/d/f bs=4 conv=notrunc oflag=sync status=none`,
		"same start":  `dd if="$2" of=u/d/f bs=2 conv=notrunc oflag=sync status=none`,
		"backed up":   `mv u/d/f u/d/f~; cp "$2" u/d/f; rm u/d/f~`,
	}
	for dir := range ways {
		b.sh(`mkdir -p "$1/u/d"; cd "$1/u"; touch .lockboxunit; echo old > d/f; echo 'from B' >> d/f`, dir)
	}
	sync(b, a)
	stale := a.world.WriteFile("stale", "old\nA was here\n")
	for dir, way := range ways {
		a.sh(`cd "$1"; `+way, dir, stale)
	}
	sync(a, b)
	for dir := range ways {
		b.expectFiles(dir+"/u/d", "old\nA was here\n")
		b.expectFiles(dir, "old\nfrom B\n")
	}
}

func TestACacheThatLacksAUnitsFileStillKeepsItBesideTheUnit(t *testing.T) {
	a, b := pair(t)
	c := newDevice(t, a.world, "cache")
	theirs := string(noise(2 << 20))
	b.sh(`mkdir u; touch u/.lockboxunit`)
	b.write("u/f", theirs)
	sync(b, a)
	c.Join(a.Node)
	c.Up("--mount", c.dir, "--cache-size", "1kB")
	a.world.Settle(a.Node, b.Node, c.Node)
	sync(c)
	a.Stop()
	b.Stop()
	c.sh(`echo C > u/f`)
	a.up()
	a.world.Settle(a.Node, c.Node)
	c.Run("sync")
	a.Run("sync")
	a.expectFiles("u", "", "C\n")
	a.expectFiles(".", theirs)
}

func TestADeletionWithNothingMountedIsRememberedAtTheNextMount(t *testing.T) {
	a, b := pair(t)
	b.sh(`mkdir read unread; echo B | tee read/f unread/f`)
	sync(b, a)
	a.Stop()
	a.Up()
	a.Run("cat", "read/f")
	a.Run("rm", "read/f", "unread/f")
	a.Stop()
	a.up()
	a.sh(`echo A | tee read/f unread/f`)
	a.expectFiles("read", "A\n")
	a.expectFiles("unread", "A\n", "B\n")
}

package mount_test

import "testing"

func TestTheLaterOfTwoSavesApartHasTheNameThoughTheOtherWasBlind(t *testing.T) {
	a, b := pair(t)
	a.write("f", "first")
	apart(b, a, func() {
		b.write("f", "B")
		b.expect("f", "B")
		b.expectFiles(".", "B", "first")
	}, func() { a.write("f", "A") })
	b.expect("f", "A")
	b.expectFiles(".", "A", "B")
}

func TestMovingOneOfADevicesFilesOverAnother(t *testing.T) {
	a, b := pair(t)
	b.sh(`for d in plain edited ours; do mkdir $d; printf draft > $d/draft; printf B > $d/f; done; printf 2 >> edited/f`)
	b.sh(`mkdir later; printf draft > later/draft`)
	b.sh(`printf B > later/f`)
	sync(b, a)
	a.sh(`printf A >> ours/draft; for d in *; do mv $d/draft $d/f; done`)
	a.expectFiles("plain", "draft", "B")
	a.expectFiles("later", "draft", "B")
	a.expectFiles("edited", "draft", "B2")
	a.expectFiles("ours", "draftA", "B")
}

func TestARotatedFileIsCopiedOnlyIfItGoesUnread(t *testing.T) {
	a, b := pair(t, "python3")
	ways := map[string]string{
		"kept":          `mv f f.1; printf A > f`,
		"deleted":       `mv f f.1; printf A > f; rm f.1`,
		"deleted first": `mv f f.1; rm f.1; printf A > f`,
		"moved in":      `printf A > new; mv f f.1; mv new f; rm f.1`,
		"one process":   `python3 -c 'import os; os.rename("f", "f.1"); open("f", "w").write("A")'; rm f.1`,
	}
	for dir := range ways {
		b.sh(`mkdir "$1"; printf B > "$1/f"`, dir)
	}
	sync(b, a)
	for dir, way := range ways {
		a.sh(`cd "$1"; `+way, dir)
		a.expect(dir+"/f", "A")
		a.expectFiles(dir, "A", "B")
	}
}

func TestWhatIsSetAsideIsJudgedAfterItsDirectoryHasMoved(t *testing.T) {
	a, b := pair(t)
	b.sh(`mkdir site; printf B > site/f`)
	sync(b, a)
	a.sh(`mkdir old; mv site old; mkdir site; printf A > site/f; mv old older; rm -r older`)
	a.expectFiles("site", "A", "B")
}

func TestSwappingADirectoryCopiesOnlyTheLinksThatDiffer(t *testing.T) {
	a, b := pair(t)
	b.sh(`mkdir d.app; ln -s kept d.app/same; ln -s B d.app/other`)
	sync(b, a)
	a.sh(`cp -r d.app new; rm new/other; ln -s A new/other; mv d.app old; mv new d.app; rm -r old`)
	a.expectOutput(`find . -type l -printf '%l\n' | sort | xargs`, "A B kept\n")
}

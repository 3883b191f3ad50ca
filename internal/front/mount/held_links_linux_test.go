package mount_test

import (
	"fmt"
	"os"
	"testing"
)

func TestHeldFilesKeepHardLinksWhole(t *testing.T) {
	for name, c := range map[string]struct{ script, check string }{
		"a link where one was":    {`rm held; ln synced held`, `test held -ef synced`},
		"a link moved over one":   {`ln synced link; mv link held`, `test held -ef synced`},
		"its link moved over one": {`ln held link; mv link synced`, `test held -ef synced`},
		"a move over its link":    {`ln held link; mv synced link`, `test "$(cat held link)" = heldsynced`},
		"its move over a link":    {`ln synced link; mv held link`, `test "$(cat synced link)" = syncedheld`},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "tar")
			a.write("synced", "synced")
			a.unpacking("held")
			a.sh(c.script + "; " + c.check)
			sync(a, b)
			a.sh(c.check+`; test "$(ls | wc -l)" = 2; diff -r . "$1"`, b.dir)
		})
	}
}

func TestOpenFileWithTwoNamesIsTheSameOnceItIsSent(t *testing.T) {
	a, b := pair(t, "tar")
	a.unpacking("one")
	a.sh(`ln one two`)
	f := a.open("two", os.O_WRONLY|os.O_APPEND)
	sync(a, b)
	must(t, os.Remove(a.path("two")))
	fmt.Fprint(f, " more")
	must(t, f.Close())
	sync(a, b)
	a.expectFiles(".", "one more")
	b.expectFiles(".", "one more")
}

func TestLinkAtAHeldNameIsPartedByItsRules(t *testing.T) {
	for name, script := range map[string]string{
		"moved over it":        `ln synced link; mv link p/.env`,
		"linked over it":       `ln -f synced p/.env || cp synced p/.env`,
		"linked where it was":  `rm p/.env; ln synced p/.env || cp synced p/.env`,
		"its own link is sent": `echo -n synced > p/.env; ln p/.env link; mv link synced`,
	} {
		for _, rules := range []string{"before", "after"} {
			t.Run(name+"/rules "+rules, func(t *testing.T) {
				a, b := pair(t, "tar")
				a.write("synced", "synced")
				tar, add := a.unpacking("p/.env")
				if rules == "after" {
					a.sh(script)
				}
				if add("p/.lockboxignore", ".env"); rules == "before" {
					a.sh(script)
				}
				tar.finish()
				a.sh(`echo -n ' secret' >> p/.env`)
				sync(a, b)
				a.expect("p/.env", "synced secret")
				b.expect("synced", "synced")
				b.expectFiles("p", ".env")
			})
		}
	}
}

func TestHeldLinkOverAnIgnoredFileLeavesItsOtherNameToSync(t *testing.T) {
	for name, rules := range map[string]string{"that a rule covers": ".env", "whose rule has gone": "other"} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "tar")
			a.sh(`echo .env > .lockboxignore; echo old > .env; echo "$1" > .lockboxignore`, rules)
			tar, _ := a.unpacking("held")
			a.sh(`ln held link; mv link .env`)
			tar.finish()
			sync(a, b)
			a.sh(`echo -n ' secret' >> .env`)
			sync(a, b)
			a.expect(".env", "held secret")
			b.expect("held", "held")
			b.expectNoTrace(".env")
		})
	}
}

func TestHeldLinkOverAnIgnoredFileStaysIgnoredWhenItsRuleGoes(t *testing.T) {
	for _, end := range []string{"finished", "killed"} {
		t.Run(end, func(t *testing.T) {
			a, b := pair(t, "tar")
			a.sh(`echo '*.log' > .lockboxignore; mkdir d; echo old | tee y.log > d/z.log`)
			tar, _ := a.unpacking("held")
			a.sh(`ln held link; mv link y.log; ln held link; mv link d/z.log; chmod 600 held; echo '*.tmp' > .lockboxignore`)
			if end == "killed" {
				must(t, a.open(".lockboxignore", os.O_RDONLY).Sync())
				a.kill()
				a.up()
			} else {
				tar.finish()
			}
			sync(a, b)
			a.sh(`echo -n ' secret' >> y.log`)
			sync(a, b)
			a.expect("y.log", "held secret")
			b.expect("held", "held")
			b.expectNoTrace("y.log", "d/z.log")
		})
	}
}

func TestHeldLinkAtADeletedIgnoredNameStaysIgnoredWhenItsRuleGoes(t *testing.T) {
	for _, end := range []string{"finished", "killed"} {
		t.Run(end, func(t *testing.T) {
			a, b := pair(t, "tar")
			a.sh(`echo '*.log' > .lockboxignore; echo old > z.log`)
			tar, _ := a.unpacking("held")
			a.sh(`rm z.log; ln held z.log; ln held other; echo '*.tmp' > .lockboxignore`)
			must(t, a.open(".lockboxignore", os.O_RDONLY).Sync())
			if end == "killed" {
				a.kill()
				a.up()
			} else {
				tar.finish()
			}
			sync(a, b)
			a.sh(`echo -n ' secret' >> z.log`)
			sync(a, b)
			a.expect("z.log", "held secret")
			b.expect("held", "held")
			b.expect("other", "held")
			b.expectNoTrace("z.log")
		})
	}
}

func TestLinkThatLeavesACopyStaysSynced(t *testing.T) {
	a, b := pair(t, "tar")
	a.write(".lockboxignore", "*.log")
	a.write("synced", "synced")
	tar, _ := a.unpacking("p/held")
	a.sh(`ln synced link; mv link p/held; rm synced; mv p/held notes.log`)
	tar.finish()
	sync(a, b)
	a.expect("notes.log", "synced")
	b.expect("notes.log", "synced")
}

func TestWriterOfASyncedNameMayReadTheOneThatIsParted(t *testing.T) {
	a, b := pair(t, "tar")
	a.write("synced", "text")
	tar, add := a.unpacking("p/.env")
	a.sh(`ln synced link; mv link p/.env`)
	reader, f := a.open("p/.env", os.O_RDONLY), a.open("synced", os.O_WRONLY|os.O_APPEND)
	add("p/.lockboxignore", ".env")
	tar.finish()
	sync(a, b)
	a.sh(`echo -n ' 1' >> synced`)
	fmt.Fprint(f, " 2")
	must(t, f.Close())
	must(t, reader.Close())
	sync(a, b)
	b.expect("synced", "text 1 2")
}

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
			for _, d := range []*device{a, b} {
				d.sh(c.check + `; test "$(ls | wc -l)" = 2`)
			}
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

func TestWriterStaysWithItsNameWhenRulesPartALink(t *testing.T) {
	for opened, want := range map[string]struct{ ignored, synced string }{
		"p/.env": {"text 1 2 3", "text"},
		"synced": {"text 3", "text 1 2"},
	} {
		t.Run(opened, func(t *testing.T) {
			a, b := pair(t, "tar")
			a.write("synced", "text")
			tar, add := a.unpacking("p/.env")
			a.sh(`ln synced link; mv link p/.env`)
			f := a.open(opened, os.O_WRONLY|os.O_APPEND)
			add("p/.lockboxignore", ".env")
			tar.finish()
			a.world.Eventually("the names part", func() error { return a.shell(`test p/.env -ef synced && exit 1; cat p/.env synced`).Run() })
			fmt.Fprint(f, " 1")
			must(t, f.Sync())
			fmt.Fprint(f, " 2")
			a.sh(`echo -n ' 3' >> p/.env`)
			must(t, f.Close())
			sync(a, b)
			a.expect("p/.env", want.ignored)
			a.expect("synced", want.synced)
			b.expect("synced", want.synced)
			b.expectFiles("p", ".env")
		})
	}
}

func TestLinkThatIsRenamedAgainIsPartedByItsRules(t *testing.T) {
	a, b := pair(t, "tar")
	a.write("synced", "synced")
	tar, add := a.unpacking("p/config")
	a.sh(`ln synced link; mv link p/config; mv p/config p/.env`)
	add("p/.lockboxignore", ".env")
	tar.finish()
	a.sh(`echo -n ' secret' >> p/.env`)
	sync(a, b)
	a.expect("p/.env", "synced secret")
	b.expect("synced", "synced")
	b.expectFiles("p", ".env")
}

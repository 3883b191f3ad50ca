package ignoring

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"lockbox/test/proctest"
)

func TestRulesThatConflictBothHold(t *testing.T) {
	w, a, b := pair(t, "*.o\n")
	b.Stop()
	a.Save(".lockboxignore", "of-a\n")
	a.Save("of-a", "1")
	a.Stop()
	b.Up()
	b.Save(".lockboxignore", "of-b\n")
	b.Save("of-b", "1")
	a.Up()
	w.Settle(a, b)
	for _, n := range []*node{a, b} {
		n.Save("d/of-a", "1")
		n.Save("d/of-b", "1")
		says(t, n.Run("unignore", "/"), "still cover 3 ignored paths")
		if s := n.Status(); s.Ignored != 3 || s.Conflicts != 1 || s.IgnoredUncovered != nil {
			t.Errorf("the status is %+v", s)
		}
	}
}

func TestRulesThatCannotBeReadAreNamed(t *testing.T) {
	w, a, b := pair(t, "")
	a.Put("wide/.lockboxignore", "*\x00.\x00o\x00")
	a.Put("old/.lockboxignore", "Priv\xe9/\r\n")
	a.Save("wide/thesis", "1")
	a.Save("old/Privé/tax", "1")
	w.Settle(a, b)
	if s := a.Status(); s.Safe || s.Ignored != 2 || !slices.Equal(s.BadRules, []string{"old/.lockboxignore", "wide/.lockboxignore"}) {
		t.Errorf("the status is %+v", s)
	}
	says(t, a.Run("status"), "Not sure: The rules in wide/.lockboxignore cannot be read")
	says(t, b.Run("status"), "In old/.lockboxignore, line 1 is not UTF-8")
	a.Put("wide/.lockboxignore", "*.o")
	a.Run("unignore", "wide", "--wait", "all")
	lists(t, b, "old", "wide", "wide/thesis")
}

func TestPutFollowsRulesThatAreALink(t *testing.T) {
	w, a, b := pair(t, "")
	w.WriteFile("p/.gitignore", "*.o\n")
	for _, dir := range []string{"p", "p/sub"} {
		w.WriteFile(dir+"/a.o", "")
		w.WriteFile(dir+"/a.c", "")
	}
	must(t, errors.Join(os.Symlink(".gitignore", w.Path("p/.lockboxignore")), os.Symlink("../.gitignore", w.Path("p/sub/.lockboxignore"))))
	says(t, a.Run("put", w.Path("p"), "p"), "7 files")
	w.Settle(a, b)
	lists(t, b, "p", "p/.gitignore", "p/a.c", "p/sub", "p/sub/a.c")
}

func TestCacheKeepsTheRules(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	all := w.Circle("desktop", "server", "laptop")
	a, c := all[0], all[2]
	c.Stop()
	c.Up("--cache-size", "1MB")
	w.WriteFile("p/.gitignore", "*.o\n#"+strings.Repeat("-", 900_000)) // too large to be fetched as a spare
	must(t, os.Symlink(".gitignore", w.Path("p/.lockboxignore")))
	a.Run("put", w.Path("p"), "p")
	a.Put(".lockboxignore", "*.tmp\n")
	for i := range 6 {
		a.Put(fmt.Sprint("f", i), proctest.Random(600_000))
	}
	w.Settle(all...)
	for i := range 6 {
		c.Cat(fmt.Sprint("f", i))
	}
	w.Eventually("the cache has dropped files, and has the rules", func() error {
		if s := c.Status(); s.Absent < 5 || s.BadRules != nil {
			return fmt.Errorf("%+v", s)
		}
		return nil
	})
	for _, n := range all {
		n.Stop()
	}
	c.Up("--cache-size", "1MB")
	for _, name := range []string{"p/thesis", "p/a.o", "p/a.tmp"} {
		c.Save(name, "1")
	}
	if s := c.Status(); s.Safe || s.Unsynced != 1 || s.Ignored != 2 || s.BadRules != nil {
		t.Errorf("the status is %+v", s)
	}
}

// Release 0.1.1 wrote the archive. It had ignored p/.env and 400 files in p/out, had lost the
// rule for the second, and was killed while it was sending them.
func TestHomeThatWasKilledWhileSendingOpensWhole(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	must(t, exec.Command("tar", "-xzf", "testdata/halfway.tar.gz", "--no-same-owner", "-C", w.Dir).Run())
	a, b := w.Node("laptop"), w.Node("desktop")
	a.UsePhrase(string(w.ReadFile("phrase")))
	a.Up()
	b.Join(a)
	b.Up()
	w.Settle(a, b)
	ours, theirs := listing(a), listing(b)
	if len(ours) != 403 || len(theirs) < 100 || len(theirs) > 400 || !slices.Equal(theirs, slices.DeleteFunc(ours, func(p string) bool { return p[0] == '!' })) {
		t.Fatalf("the home has %q, and has sent %q", listing(a), theirs)
	}
	says(t, a.Run("status"), "No rule covers")
	a.Run("unignore", "/", "--wait", "all")
	if s := a.Status(); s.Ignored != 1 || a.Cat("p/.env") != "secret" {
		t.Errorf("the status is %+v", s)
	}
	b.Run("get", "p/out", w.Path("out"))
	for i := range 400 {
		if got := string(w.ReadFile(fmt.Sprint("out/", i))); got != fmt.Sprint("file ", i) {
			t.Errorf("file %d has %q", i, got)
		}
	}
}

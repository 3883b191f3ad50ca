package files_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/files"
	"lockbox/internal/shell/ignored"
)

func (n *node) program() *node { return &node{Folder: n.ForPrograms(), tb: n.tb} }

func (n *node) rm(path string) { n.must(n.Remove(n.tb.Context(), path, true)) }

func (n *node) ln(path, target string) {
	n.must(n.Symlink(n.tb.Context(), path, target, files.PutOptions{}))
}

func (n *node) unignore(path string) (covered int) {
	n.tb.Helper()
	_, covered, err := n.Unignore(n.tb.Context(), path)
	check(n.tb, err)
	return covered
}

func (n *node) report() ignored.Report {
	for {
		if r := n.device.IgnoreReport(); !r.Partial {
			return r
		}
	}
}

func (n *node) reports(uncovered, covered string) {
	n.tb.Helper()
	if r := n.report(); strings.Join(r.Uncovered, " ") != uncovered || strings.Join(r.Covered, " ") != covered {
		n.tb.Fatalf("the report is %+v, want %q uncovered and %q covered", r, uncovered, covered)
	}
}

func (n *node) ignores(path string) bool {
	n.tb.Helper()
	e, err := n.Stat(n.tb.Context(), path)
	check(n.tb, err)
	return e.Ignored
}

func TestOnlyItsUserSendsAnIgnoredFile(t *testing.T) {
	a, b := pair(t, "*.log\n*.key\nout/\n")
	for _, name := range []string{"a.log", "d/b.log", "d/c.key", "out/e/f"} {
		a.put(name, "1")
	}
	a.must(a.Mkdir(t.Context(), "out/empty", files.Attrs{}, false))
	a.reports("", "")
	b.put(ignore.FileName, "*.key\n")
	agree(a, b)
	a.put("a.log", "2")
	a.mv("a.log", "renamed")
	a.mv("out", "put")
	a.put("put/new", "1")
	agree(a, b)
	b.shows("put/", "put/new=1")
	a.reports("d/b.log put/e/f renamed", "")

	if covered := a.unignore("d"); covered != 1 {
		t.Errorf("%d paths are said to be covered", covered)
	}
	a.unignore("put")
	agree(a, b)
	b.shows("d/", "d/b.log=1", "put/", "put/e/", "put/e/f=1", "put/empty/", "put/new=1")
	a.reports("renamed", "")
}

func TestEditorsKeepAFileIgnored(t *testing.T) {
	saves := map[string]func(p *node){
		"aside":   func(p *node) { p.mv(".env", ".env~"); p.put(".env", "2") },
		"copy":    func(p *node) { p.put(".env.swp", "1"); p.put(".env~", "1"); p.put(".env", "2") },
		"delete":  func(p *node) { p.rm(".env"); p.put(".env", "2") },
		"swap in": func(p *node) { p.put("t", "2"); p.mv(".env", ".env.old"); p.mv("t", ".env") },
		"link": func(p *node) {
			p.must(p.Link(p.tb.Context(), ".env", ".env.bak", files.LinkOptions{}))
			p.put("t", "2")
			p.mv("t", ".env")
		},
	}
	for name, save := range saves {
		for _, rules := range []string{".env\n", ""} {
			t.Run(fmt.Sprintf("%s under %q", name, rules), func(t *testing.T) {
				a, b := pair(t, ".env\n")
				a.put(".env", "1")
				a.put(ignore.FileName, rules)
				save(a.program())
				agree(a, b)
				if b.shows(); a.read(".env") != "2" {
					t.Error("the save is lost")
				}
			})
		}
	}
}

func TestFileStaysIgnoredIfItsRuleGoesWhileItIsWritten(t *testing.T) {
	a, b := pair(t, "key\n")
	lease := a.LeaseFor("key", nil)
	defer lease.Release()
	editor := a.NewEditor(lease, content.Ref{})
	defer editor.Close()
	_, err := editor.WriteAt([]byte("secret"), 0)
	check(t, err)
	a.rm(ignore.FileName)
	ref, key, err := editor.Commit()
	check(t, err)
	a.must(a.Commit(t.Context(), "key", ref, key, files.PutOptions{Base: &files.Entry{}, From: lease}))
	agree(a, b)
	a.shows("!key=secret")
}

func TestRulesThatGoAfterAMoveAddNothingToIt(t *testing.T) {
	a, b := pair(t, "build/\n")
	a.put("build/"+ignore.FileName, "*.key\n")
	a.put("build/z/a.key", "1")
	for i := range 300 {
		a.put(fmt.Sprint("build/a/", i), "")
	}
	p := a.program()
	p.mv("build", "site")
	p.rm("site/" + ignore.FileName)
	agree(a, b)
	if !a.ignores("site/z/a.key") || b.ignores("site/a/299") {
		t.Errorf("the folder has %q", a.tree())
	}
}

func TestBuildDoesNotReviveAProjectThatWasDeletedElsewhere(t *testing.T) {
	a, b := pair(t, "")
	a.put("site/"+ignore.FileName, "mods/\n.env\n")
	a.put("site/mods/a", "1")
	a.put("site/.env", "1")
	agree(a, b)
	for _, path := range []string{"site/" + ignore.FileName, "site"} { // as rm -r goes
		b.must(b.Remove(t.Context(), path, false))
		agree(a, b)
	}
	a.program().put("site/mods/cache/b", "2")
	agree(a, b)
	b.shows()
	a.shows("!site/", "!site/.env=1", "!site/mods/", "!site/mods/a=1", "!site/mods/cache/", "!site/mods/cache/b=2")
}

func TestConflictCopyOfTheRulesCounts(t *testing.T) {
	for _, name := range []string{ignore.FileName, ".gitignore"} {
		a := start(t, nil)
		if a.put(name, "mine\n"); name != ignore.FileName {
			a.ln(ignore.FileName, name)
		}
		a.must(a.Put(t.Context(), name, strings.NewReader("theirs\n"), files.PutOptions{Base: &files.Entry{}}))
		a.put("mine", "")
		a.put("theirs", "")
		if a.put("other", ""); !a.ignores("mine") || !a.ignores("theirs") || a.ignores("other") {
			t.Errorf("with a conflict in %s the folder has %q", name, a.tree())
		}
	}
}

func TestRulesMayBeALink(t *testing.T) {
	a := start(t, nil)
	a.put("common/rules", "*.o\n")
	a.ln("alias", "common")
	for dir, target := range map[string]string{"up": "../common/rules", "via": "../alias/rules", "out": "../../rules", "loop": ignore.FileName, "late": ".gitignore"} {
		a.ln(dir+"/"+ignore.FileName, target)
		a.put(dir+"/a.o", "")
		a.put(dir+"/a.c", "")
		if readable := dir == "up" || dir == "via"; !a.ignores(dir+"/a.o") || a.ignores(dir+"/a.c") == readable {
			t.Errorf("the link to %s does not hold", target)
		}
	}
	a.put("late/.gitignore", "*.o\n")
	a.reports("late/a.c", "")
	var bad []string
	for _, f := range a.report().Faults {
		bad = append(bad, f.Path)
	}
	if a.ignores("late/.gitignore") || !slices.Equal(bad, []string{"loop/" + ignore.FileName, "out/" + ignore.FileName}) {
		t.Errorf("the faults are %q", bad)
	}
}

func TestSpoolPutsTheTargetOfLinkedRulesFirst(t *testing.T) {
	a := start(t, nil)
	spool := files.NewSpool(t.Context(), a.Folder)
	defer spool.Close()
	for _, item := range []files.Item{
		{Path: "p/a.o", Kind: folder.File}, {Path: "p/a.c", Kind: folder.File}, {Path: "p/" + ignore.FileName, Kind: folder.Symlink, Target: ".gitignore"},
		{Path: "p/.gitignore", Kind: folder.Symlink, Target: "etc/rules"}, {Path: "p/etc/rules", Kind: folder.File, Body: strings.NewReader("*.o")},
	} {
		check(t, spool.Add(item))
	}
	if res := a.must(a.Import(t.Context(), spool.Items())); res.Files != 5 || res.Ignored != 1 || !a.ignores("p/a.o") {
		t.Errorf("%d files were saved, and %d ignored", res.Files, res.Ignored)
	}
}

func TestReportFollowsTheFolder(t *testing.T) {
	a := start(t, nil)
	a.put("p/build/app", "")
	a.put("p/a.c", "")
	a.put("q/a.o", "")
	a.reports("", "")
	a.put("p/"+ignore.FileName, "build/\n*.o\n")
	a.reports("", "p/build/app")
	a.mv("p/a.c", "p/b.o")
	a.mv("q", "p/q")
	a.reports("", "p/b.o p/build/app p/q/a.o")
	a.put("p/q/b.o", "")
	a.rm("p/build")
	a.mv("p/q", "r")
	a.reports("r/b.o", "p/b.o")

	a.must(a.Import(t.Context(), func(yield func(files.Item, error) bool) {
		for i := range 2500 {
			yield(files.Item{Path: fmt.Sprintf("s/%04d.%s", i, map[bool]string{true: "x", false: "y"}[i == 2400]), Kind: folder.File}, nil)
		}
	}))
	a.put("s/"+ignore.FileName, "*.x")
	a.reports("r/b.o", "p/b.o s/2400.x")
	a.put("s/"+ignore.FileName, "*.y")
	if r := a.report(); len(r.Covered) != ignored.MaxListed {
		t.Errorf("%d files are listed", len(r.Covered))
	}
}

func TestRulesHoldWhileAnEditorSavesThem(t *testing.T) {
	a, b := pair(t, "out/\n")
	a.program().mv(ignore.FileName, ignore.FileName+"~")
	agree(a, b)
	a.put("out/here", "1")
	b.put("out/there", "1")
	a.program().put(ignore.FileName, "*.log\n")
	a.put("out/later", "1")
	if !a.ignores("out/here") || !b.ignores("out/there") || a.ignores("out/later") {
		t.Errorf("the devices have %q and %q", a.tree(), b.tree())
	}
}

func TestFileThatWasJustUnignoredStaysSyncedThroughASave(t *testing.T) {
	a, b := pair(t, "notes\n")
	save := func(text string) { a.program().rm("notes"); a.program().put("notes", text) }
	a.put("notes", "1")
	save("2")
	a.put(ignore.FileName, "")
	a.unignore("notes")
	save("3")
	agree(a, b)
	b.shows("notes=3")
}

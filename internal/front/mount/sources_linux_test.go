package mount

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"lockbox/internal/base/must"
)

func TestACommandHasTheNameThatItsProcessHas(t *testing.T) {
	self := uint32(os.Getpid())
	if got, want := commandOf(self), describeProcess(self).name; got != want || got == "" || commandOf(0) != "" {
		t.Errorf("the command is %q, want %q", got, want)
	}
}

func TestACopiersLastDescriptorIsBelievedOnlyForTheSameName(t *testing.T) {
	from := must.Get(filepath.EvalSymlinks(t.TempDir()))
	copier := exec.Command("cat")
	defer must.Get(copier.StdinPipe()).Close()
	for _, name := range []string{"a", "b"} {
		f := must.Get(os.Create(from + "/" + name))
		defer f.Close()
		copier.ExtraFiles = append(copier.ExtraFiles, f)
	}
	must.Get(0, copier.Start())
	t.Cleanup(func() { must.Get(0, copier.Wait()) })
	by := new(programs).of(uint32(copier.Process.Pid))[0]
	paths, links := new(sourceRules).openIn(by, "to", "a")
	i := slices.Index(paths, from+"/a")
	if i < 0 {
		t.Fatalf("it found only %v", paths)
	}
	last := sourceRules{by: by, from: from, to: "to", link: links[i]}
	if paths, _ := last.openIn(by, "to", "a"); !slices.Equal(paths, []string{from + "/a"}) {
		t.Errorf("for the same name it found %v", paths)
	}
	for _, next := range [][2]string{{"to", "b"}, {"elsewhere", "a"}} {
		if paths, _ := last.openIn(by, next[0], next[1]); !slices.Contains(paths, from+"/b") {
			t.Errorf("for %v it found only %v", next, paths)
		}
	}
}

package git

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestReadIndexSeesWhatGitStages(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip(err)
	}
	for _, kind := range []string{"sha1 2", "sha1 3", "sha1 4", "sha256 2", "sha256 4"} {
		dir, last := t.TempDir(), ""
		after := func(script string) Index {
			t.Helper()
			cmd := exec.Command("sh", append([]string{"-ec", script, ""}, strings.Fields(kind)...)...)
			cmd.Dir, cmd.Env = dir, append(os.Environ(), "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1")
			if out, err := cmd.CombinedOutput(); err != nil {
				t.Fatalf("%s: %v\n%s", script, err, out)
			}
			b, _ := os.ReadFile(filepath.Join(dir, ".git", IndexName))
			x, ok := ReadIndex(b)
			if !ok || string(b) == last {
				t.Fatalf("%s, after %s: the index is unread or unchanged", kind, script)
			}
			for cut := range b { // None may panic.
				ReadIndex(b[:cut])
			}
			last = string(b)
			return x
		}
		first := after(`git init -q --object-format=$1; mkdir dir; touch f dir/g dir/h; git add .; git update-index --index-version $2
			[ $2 = 2 ] || git update-index --skip-worktree dir/g; git -c user.name=u -c user.email=u@example.com commit -qm one`)
		if looked := after(`touch -d 2020-01-01 f; git status`); first.Tree == "" || looked != first {
			t.Errorf("%s: %v has become %v", kind, first, looked)
		}
		if staged := after(`chmod +x f; git add f`); staged.Tree != "" || staged.Staged == first.Staged {
			t.Errorf("%s: staging gives %v", kind, staged)
		}
	}
}

func TestPackedYieldsOnlyWholeRefs(t *testing.T) {
	got := maps.Collect(Packed("# pack-refs with: peeled\nab refs/heads/x\n^cd\nef refs/../../y\n12 refs/heads/cu"))
	if !maps.Equal(got, map[string]string{"refs/heads/x": "ab\n"}) {
		t.Error(got)
	}
}

func TestMergePacked(t *testing.T) {
	text := strings.NewReplacer(",", "\n", "=", " refs/").Replace
	for _, c := range []struct {
		base, ours, theirs, want string
		whole                    bool
	}{
		{"#,1=a,2=b,^3,", "#,2=b,^3,", "#,1=a,", "#,", true},
		{"#,1=b,", "#,1=b,4=c,", "#,2=a,^3,5=b,", "#,2=a,^3,5=b,4=c,", true},
		{"1=a,1=b,", "2=b,", "2=a,", "2=a,2=b,", true},
		{"1=a,", "2=a,", "3=a,4=b,", "2=a,4=b,", false},
		{"#,1=a,", "#,1=a,", "1=a,2=b,", "1=a,2=b,", true},
		{"1=a,", "1=a,", "junk,", "1=a,", false},
	} {
		if got, whole := MergePacked(text(c.base), text(c.ours), text(c.theirs)); got != text(c.want) || whole != c.whole {
			t.Errorf("%+v gives %q, %v", c, got, whole)
		}
	}
}

func TestMergeStashes(t *testing.T) {
	log := func(ids string) (text string) {
		before := '0'
		for _, id := range ids {
			text, before = text+string(before)+" "+string(id)+" who\twhat\n", id
		}
		return text
	}
	for _, c := range [][5]string{ // ref, base, ours, theirs, merged
		{"2", "", "12", "34", "1342"},
		{"3", "12", "1", "123", "13"},
		{"3", "12", "123", "2", "23"},
		{"1", "12", "1", "2", "1"},
	} {
		if got, _ := MergeStashes(c[0]+"\n", log(c[1]), log(c[2]), log(c[3])); got != log(c[4]) {
			t.Errorf("%q gives %q", c, got)
		}
	}
}

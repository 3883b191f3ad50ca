package locking

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/internal/rules/circle"
	"lockbox/test/proctest"
)

func TestNoProcessKeepsThePhraseAfterItsUse(t *testing.T) {
	t.Parallel()
	a := proctest.New(t).Circle("laptop", "invited")[0]
	needles := map[string][]byte{"the home's path": []byte(a.Home)}
	var changed api.MembershipChange
	a.JSON(&changed, "phrase")
	for name, phrase := range map[string]string{"first": a.Phrase, "second": changed.Phrase} {
		key, err := circle.OwnerKey(phrase)
		must(t, err)
		needles[name+" phrase"], needles[name+" key"] = []byte(phrase), key.Seed()
	}
	a.UsePhrase(changed.Phrase)
	a.Run("evict", "invited", "--yes")
	if found := inMemory(t, a.PID(), needles); !slices.Equal(found, []string{"the home's path"}) {
		t.Errorf("the memory has %q", found)
	}
}

func TestTheSignerKeepsItsMemoryOutOfSwapAsADeviceDoes(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 1)
	signer := exec.CommandContext(t.Context(), o.Binary, "signer")
	requests, err := signer.StdinPipe()
	must(t, err)
	replies, err := signer.StdoutPipe()
	must(t, err)
	must(t, signer.Start())
	defer func() { _, _ = requests.Close(), signer.Wait() }()
	_, err = replies.Read(make([]byte, 1))
	must(t, err)
	locked := func(pid int) bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		must(t, err)
		return regexp.MustCompile(`VmLck:\s+[1-9]`).Match(status)
	}
	if locked(o.laptop.PID()) && !locked(signer.Process.Pid) {
		t.Error("only the device's memory is locked")
	}
}

func TestAProcessThatHadThePhraseZeroesItsMemory(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	a := w.Circle("laptop")[0]
	for command, status := range map[string]int{"invite": 0, "signer": 1} { // The signer's input ends at once.
		traced := w.Node(command)
		traced.Wrapper = []string{"strace", "-f", "-e", "trace=openat", "-o", w.Path("trace")}
		traced.UsePhrase(a.Phrase)
		if r := traced.Try(nil, command, "--home", a.Home); r.Status != status {
			t.Errorf("%s ended with %+v", command, r)
		}
		if !regexp.MustCompile(`"/proc/\d+/mem", O_WRONLY`).Match(w.ReadFile("trace")) {
			t.Errorf("%s has not overwritten its memory", command)
		}
	}
}

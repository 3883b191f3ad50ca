package proctest

import (
	"errors"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// knock connects to a closed port: a reachable node refuses, and one that is
// cut off says nothing.
func knock(from, to *Node, seconds string) (refused bool) {
	line := slices.Concat(from.Wrapper, []string{"timeout", seconds, "bash", "-c", "</dev/tcp/" + to.host() + "/1"})
	out, _ := exec.Command(line[0], line[1:]...).CombinedOutput()
	return strings.Contains(string(out), "refused")
}

func TestPartitionIsSilentAndHeals(t *testing.T) {
	t.Setenv("LC_ALL", "C")
	w := NewIsolated(t)
	a, b, c := w.Node("a"), w.Node("b"), w.Node("c")
	w.Partition([]*Node{a}, []*Node{b, c})
	if knock(a, b, "0.3") || knock(c, a, "0.3") {
		t.Error("traffic crossed the partition")
	}
	if !knock(b, c, "60") {
		t.Error("traffic within a side was lost")
	}
	w.Heal()
	if !knock(a, b, "60") {
		t.Error("traffic was lost after the heal")
	}
}

func TestDoReportsTheFailureAndCleansUp(t *testing.T) {
	var steps []string
	err := Do(func(t T) {
		t.Cleanup(func() { steps = append(steps, "first") })
		t.Cleanup(func() { steps = append(steps, "second") })
		t.Fatalf("%v", errors.ErrUnsupported)
		steps = append(steps, "unreachable")
	})
	if err == nil || !slices.Equal(steps, []string{"second", "first"}) {
		t.Errorf("got %v after %v", err, steps)
	}
}

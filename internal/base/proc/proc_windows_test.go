package proc

import (
	"os"
	"os/exec"
	"testing"
)

func TestARunningProcessIsDescribedAndAnEndedOneIsNot(t *testing.T) {
	want := Info{ID: uint32(os.Getpid()), Parent: uint32(os.Getppid()), Name: "proc.test"}
	if got := Describe(want.ID); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	child := exec.Command(os.Args[0], "-test.list", "^$")
	if err := child.Run(); err != nil {
		t.Fatal(err)
	}
	if got := Describe(uint32(child.ProcessState.Pid())); got.Parent == want.ID { // Another may have its id by now.
		t.Errorf("a child that has ended is %+v", got)
	}
}

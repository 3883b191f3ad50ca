package mount_test

import (
	"os/exec"
	"strings"
	"testing"

	"lockbox/internal/front/api"
)

func TestStatusAndDoctorNameAFileHeldOpen(t *testing.T) {
	a, _ := pair(t, "dd")
	a.write("report", "the old report")
	// Another process holds it, since each program that the test starts would flush it.
	writer := exec.CommandContext(t.Context(), "dd", "bs=1", "of="+a.path("report"))
	input, err := writer.StdinPipe()
	must(t, err)
	must(t, writer.Start())
	_, err = input.Write([]byte("h"))
	must(t, err)
	const cause = "A program holds 1 file open (report)"
	a.Await("names the cause", func(s api.Status) bool { return !s.Safe && strings.Contains(s.Verdict, cause) })
	if r := a.Try(nil, "doctor"); r.Status != 1 || !strings.Contains(r.Stdout, cause) {
		t.Errorf("doctor exits with %d, and says %q", r.Status, r.Stdout)
	}
	must(t, input.Close())
	must(t, writer.Wait())
	a.Await("is safe", func(s api.Status) bool { return s.Safe && len(s.Problems) == 0 })
}

package mount_test

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

func TestManyOpenFilesShareOneBudgetOfMemory(t *testing.T) {
	const count, rounds, limitKiB = 500, 3, 450 << 10
	a, _ := pair(t)
	part := strings.Repeat("a line of a log\n", 30_000) // 720 MB in all
	var open []*os.File
	for i := range count {
		open = append(open, a.open(fmt.Sprint(i), os.O_RDWR|os.O_CREATE))
	}
	for round := range rounds {
		for i, f := range open { // Backwards, since appends would be saved as they come.
			_, err := f.WriteAt([]byte(fmt.Sprintf("%04d", i)+part[4:]), int64((rounds-1-round)*len(part)))
			must(t, err)
		}
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", a.PID()))
	must(t, err)
	if peak, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1])); peak > limitKiB {
		t.Errorf("the device has taken %d KiB", peak)
	}
	for i, f := range open {
		if must(t, f.Close()); i%50 == 0 {
			a.expect(fmt.Sprint(i), strings.Repeat(fmt.Sprintf("%04d", i)+part[4:], rounds))
		}
	}
}

package bench

import (
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/test/proctest"
)

func TestMain(m *testing.M) { proctest.Main(m) }

// The rows run at a small fraction of their size. Those left out need root, minutes or
// gigabytes.
func TestRowsRunAgainstTheRealProgram(t *testing.T) {
	usual, _ := Rows()
	usual = slices.DeleteFunc(usual, func(name string) bool { return name == "link" || strings.HasPrefix(name, "path-") })
	for _, name := range append(usual, "days-office", "room-file") {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report, err := Run(t.Context(), Options{
				Lockbox: proctest.New(t).Binary, Rows: []string{name}, Scale: 0.005,
				Dir: os.TempDir(), MemoryDir: os.TempDir(), Progress: io.Discard,
			})
			if err != nil {
				t.Fatal(err)
			}
			if len(report.Failed) > 0 || len(report.Figures) == 0 || report.Figures[0].Lockbox <= 0 {
				t.Errorf("%d figures, and failures %v", len(report.Figures), report.Failed)
			}
		})
	}
}

func TestSlowDiskDelaysFsync(t *testing.T) {
	s := &session{Options: Options{Dir: t.TempDir(), FsyncDelay: 300 * time.Millisecond}}
	var took time.Duration
	err := s.run(t.Context(), func(s *session) (err error) {
		took, err = timed(func() error { return s.finish(s.command(nil, "sync", s.dir)) })
		return err
	})
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EBUSY) {
		t.Skip(err)
	}
	if err != nil || took < s.FsyncDelay {
		t.Errorf("an fsync took %v: %v", took, err)
	}
}

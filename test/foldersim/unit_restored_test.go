package foldersim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/shell/files"
	"lockbox/test/sim/simdisk"
)

// putBack starts a device on a copy of a backup. This disk has no times of birth, so the home
// loses the record that would call it the original.
func (s *unitSchedule) putBack(d *device, backup *simdisk.Disk) {
	s.cutPower(d)
	d.disk = backup.Synced()
	s.check(disk.Remove(d.disk.Mount(), "root-record"))
	s.start(d)
}

func (s *unitSchedule) saveFile(d *device, name string) {
	s.change(d, unitName, true, func() (files.Result, error) {
		return d.files.ForPrograms().By(1).Put(s.ctx, unitName+"/"+name, strings.NewReader(string(s.noise(8))), files.PutOptions{})
	})
}

func TestARestoredHomeForksFromWhatItHasForgottenAfterAnyNumberOfRuns(t *testing.T) {
	for name, configure := range map[string]func(int, *replica.Config){"history": withHistory, "none": noHistory, "checkpoints": earlyCheckpoints} {
		t.Run(name, func(t *testing.T) {
			unitScene(t, *seeds/4, configure, func(s *unitSchedule, a, b, c *device) {
				s.rest(20 * time.Second)
				backup := a.disk.Synced()
				for life, absent := range []*device{c, b, a} {
					if life > 0 {
						s.putBack(a, backup)
					}
					for range 3 + s.IntN(2)*25 {
						s.reboot(a)
						s.saveFile(a, fmt.Sprint("life", life))
					}
					s.meetWithout(absent)
				}
				s.meetAndJudge()
			})
		})
	}
}

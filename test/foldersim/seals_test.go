package foldersim

import (
	"testing"
	"time"

	"lockbox/internal/replica"
)

// A snapshot keeps the record that calls the home the original. So its line comes to include the run that it has forgotten.
func TestAHomeThatIsRolledBackUnnoticedForksFromWhatItHasForgotten(t *testing.T) {
	for name, configure := range map[string]func(int, *replica.Config){"history": withHistory, "none": noHistory} {
		t.Run(name, func(t *testing.T) {
			unitScene(t, *seeds/4, configure, func(s *unitSchedule, a, _, c *device) {
				s.rest(20 * time.Second)
				snapshot := a.disk.Synced()
				s.saveFile(a, "forgotten")
				s.meetWithout(c)
				s.cutPower(a)
				a.disk = snapshot
				s.start(a)
				for range 3 + s.IntN(3) {
					s.reboot(a)
					s.saveFile(a, "later")
				}
				s.meetAndJudge()
			})
		})
	}
}

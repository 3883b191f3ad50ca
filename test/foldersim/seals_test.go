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

func TestAPlainChangeStaysOutOfAUnitThatHasLostItsMarker(t *testing.T) {
	apartScene(t, "put p/f 0; put p/g 0", "put p/.lockboxunit; put p/f a; rm p/.lockboxunit", "rm p/g", func(s *schedule, _, _, _ *device) {
		s.wantSides(s.agree(), "p", "f=a g=0", "f=0")
	})
}

package replica

import (
	"testing"

	"lockbox/test/room"
)

func TestMain(m *testing.M) {
	room.Require()
	m.Run()
}

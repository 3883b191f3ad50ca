package api

import (
	"fmt"

	"lockbox/internal/shell/device"
)

// An AwaitedSide is a side of a unit's conflict that cannot be shown whole until a device is on.
type AwaitedSide struct {
	Path   string `json:"path"`
	Device string `json:"device"`
}

// String says so in a sentence.
func (a AwaitedSide) String() string {
	return fmt.Sprintf("%q was also changed on %q. That side is not all here, and shows once that device has synced.", a.Path, a.Device)
}

func (s *Status) addAwaitedSides(now device.Status) {
	for _, side := range now.AwaitedSides {
		author, _ := now.Log.Device(side.Author) // It has signed a version, so it is in the log.
		s.AwaitedSides = append(s.AwaitedSides, AwaitedSide{side.Path, author.Name})
	}
}

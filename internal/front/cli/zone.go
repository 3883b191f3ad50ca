package cli

import (
	"os"
	"time"
)

// zoneOf returns the zone that a value of TZ describes by a POSIX rule, such as EST5 or
// CET-1CEST,M3.5.0,M10.5.0/3. Package time takes such a rule only from the end of a zone file.
func zoneOf(rule string) (*time.Location, error) {
	const (
		counts  = "\x00\x00\x00\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x01" + "\x00\x00\x00\x04"
		onlyUTC = "TZif2\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00" + counts + "\x00\x00\x00\x00\x00\x00" + "UTC\x00"
	)
	return time.LoadLocationFromTZData(rule, []byte(onlyUTC+onlyUTC+"\n"+rule+"\n"))
}

// honourZone makes local times those of other programs if TZ names no zone file, where Go would use UTC.
func honourZone() {
	if rule := os.Getenv("TZ"); rule != "" && rule != "UTC" && time.Local.String() == "UTC" {
		if zone, err := zoneOf(rule); err == nil {
			time.Local = zone
		}
	}
}

package cli

import (
	"runtime/debug"
	"strings"
)

// sourceRelease is the newest release in the changelog.
const sourceRelease = "0.4.0"

// release is set by the linker in packaged builds.
var release string

type versionCmd struct{}

func (versionCmd) Run(e *env) error {
	return e.result(map[string]string{"version": version()}, func() { e.printf("lockbox %s", version()) })
}

// version names a build from a clone by its release too, so that a fleet's least version can be
// compared with it. Go's own name for the build follows as metadata.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return sourceRelease + "+" + strings.NewReplacer("v0.0.0-", "", "+", ".", "(", "", ")", "").Replace(info.Main.Version)
	}
	return release
}

package cli

import "runtime/debug"

// release is set by the linker in packaged builds.
var release string

type versionCmd struct{}

func (versionCmd) Run(e *env) error {
	return e.result(map[string]string{"version": version()}, func() { e.printf("lockbox %s", version()) })
}

func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}

package cli

import "runtime/debug"

// release is set by the linker in packaged builds.
var release string

type versionCmd struct{}

func (versionCmd) Run(e *env) error {
	version := release
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		version = info.Main.Version
	}
	return e.result(map[string]string{"version": version}, func() { e.printf("lockbox %s", version) })
}

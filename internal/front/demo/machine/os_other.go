//go:build !linux

package machine

import "os/exec"

func dieWithParent(*exec.Cmd) {}

func loopbackHost() string { return "127.0.0.1" }

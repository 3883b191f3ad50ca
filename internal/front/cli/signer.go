package cli

import (
	"os"

	"lockbox/internal/base/wipe"
	"lockbox/internal/shell/signer"
)

// signerCmd is the process that holds the owner phrase for a device.
type signerCmd struct{}

func (signerCmd) Run(e *env) error {
	_ = wipe.KeepOutOfSwap() // The device has the same limits, and reports them where that matters.
	e.hadPhrase = true
	return signer.Serve(e.stdin, e.stdout)
}

func signerCommand() []string {
	program, _ := os.Executable() // Without it the command fails to start, which is reported then.
	return []string{program, "signer"}
}

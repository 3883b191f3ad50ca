package wire

// WhySuspended is the reason that goes with the code Suspended.
const WhySuspended = "your organisation has suspended your account, so this device does not unlock. Its files are kept: if that is a mistake, ask an admin for `lockbox admin reinstate`"

package cli

func takePendingSignals() {}

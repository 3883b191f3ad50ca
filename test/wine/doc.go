// Package wine tests a release for Windows under Wine, beside Linux devices. .ci/wine runs it.
package wine

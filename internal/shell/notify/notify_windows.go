package notify

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"

	"lockbox/internal/base/proc"
)

// toast speaks as PowerShell, since Windows drops the toasts of a program that is not registered with it.
const toast = `$ErrorActionPreference = 'Stop'; ` +
	`$m = [Windows.UI.Notifications.ToastNotificationManager, Windows.UI.Notifications, ContentType = WindowsRuntime]; ` +
	`$x = $m::GetTemplateContent('ToastText02'); $t = $x.GetElementsByTagName('text'); ` +
	`$t.Item(0).InnerText = $env:LOCKBOX_TITLE; $t.Item(1).InnerText = $env:LOCKBOX_BODY; ` +
	`$m::CreateToastNotifier('{1AC14E77-02E7-4E5D-B744-2EB1AE5198B7}\WindowsPowerShell\v1.0\powershell.exe')` +
	`.Show([Windows.UI.Notifications.ToastNotification]::new($x))`

// show passes the text in the environment, so none of it is read as a script or as XML.
func show(ctx context.Context, title, body string) error {
	shell := filepath.Join(os.Getenv("SystemRoot"), "System32", "WindowsPowerShell", "v1.0", "powershell.exe")
	cmd := exec.CommandContext(ctx, shell, "-NoProfile", "-NonInteractive", "-Command", toast)
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), "LOCKBOX_TITLE=Lockbox: "+title, "LOCKBOX_BODY="+body), proc.Detached()
	return cmd.Run()
}

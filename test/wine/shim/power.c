/* powrprof.dll for a Wine test prefix. Wine never announces a sleep. Here the machine
   sleeps when the file that WINE_SLEEP_FILE names appears, and wakes when it goes. */
#include <windows.h>

struct subscriber {
	ULONG(CALLBACK *callback)(void *context, ULONG event, void *setting);
	void *context;
};

static WCHAR file[MAX_PATH];

static BOOL sleeps(void) { return GetFileAttributesW(file) != INVALID_FILE_ATTRIBUTES; }

static DWORD WINAPI watch(void *subscriber) {
	struct subscriber *s = subscriber;
	for (BOOL asleep = sleeps();; Sleep(20))
		if (asleep != sleeps()) {
			asleep = !asleep;
			s->callback(s->context, asleep ? PBT_APMSUSPEND : PBT_APMRESUMEAUTOMATIC, NULL);
		}
	return 0;
}

__declspec(dllexport) DWORD WINAPI PowerRegisterSuspendResumeNotification(DWORD flags, struct subscriber *s, void **handle) {
	if (flags != 2) return ERROR_INVALID_PARAMETER; /* DEVICE_NOTIFY_CALLBACK */
	struct subscriber *copy = *handle = HeapAlloc(GetProcessHeap(), 0, sizeof *s);
	*copy = *s;
	if (*file || GetEnvironmentVariableW(L"WINE_SLEEP_FILE", file, MAX_PATH)) CloseHandle(CreateThread(NULL, 0, watch, copy, 0, NULL));
	return ERROR_SUCCESS;
}

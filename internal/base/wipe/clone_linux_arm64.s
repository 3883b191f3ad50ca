#include "textflag.h"

#define SYS_ppoll 73
#define SYS_exit 93
#define SYS_kill 129
#define SYS_getpid 172
#define SYS_clone 220
#define SYS_execve 221
#define SIGKILL 9
#define SIGSTOP 19

#define CLONE \
	MOVD 0(R9), R0; \
	MOVD ZR, R1; \
	MOVD ZR, R2; \
	MOVD ZR, R3; \
	MOVD ZR, R4; \
	MOVD $SYS_clone, R8; \
	SVC

// func cloneAndWatch(o *orders) int
TEXT ·cloneAndWatch(SB), NOSPLIT, $0-16
	MOVD o+0(FP), R9
	CLONE
	CBZ R0, watch
	MOVD R0, ret+8(FP)
	RET

watch:
	MOVD 8(R9), R0
	MOVD $1, R1
	MOVD $SYS_ppoll, R8
	SVC
	CMP $0, R0
	BLE watch
	CLONE
	CMP $0, R0
	BEQ stop
	BLT exit
	MOVD R0, R10
	MOVD 16(R9), R0
	MOVD 24(R9), R1
	MOVD 32(R9), R2
	MOVD $SYS_execve, R8
	SVC
	MOVD R10, R0
	MOVD $SIGKILL, R1
	MOVD $SYS_kill, R8
	SVC

exit:
	MOVD ZR, R0
	MOVD $SYS_exit, R8
	SVC

stop:
	MOVD $SYS_getpid, R8
	SVC
	MOVD $SIGSTOP, R1
	MOVD $SYS_kill, R8
	SVC
	B stop

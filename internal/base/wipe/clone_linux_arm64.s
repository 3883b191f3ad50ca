#include "textflag.h"

#define SYS_exit 93
#define SYS_nanosleep 101
#define SYS_clone 220

// func cloneAndSleep(flags uintptr, span *unix.Timespec) int
TEXT ·cloneAndSleep(SB), NOSPLIT, $0-24
	MOVD flags+0(FP), R0
	MOVD span+8(FP), R9
	MOVD ZR, R1
	MOVD ZR, R2
	MOVD ZR, R3
	MOVD ZR, R4
	MOVD $SYS_clone, R8
	SVC
	CBZ R0, child
	MOVD R0, ret+16(FP)
	RET

child:
	MOVD R9, R0
	MOVD ZR, R1
	MOVD $SYS_nanosleep, R8
	SVC

exit:
	MOVD ZR, R0
	MOVD $SYS_exit, R8
	SVC
	B exit

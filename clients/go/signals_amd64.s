#include "textflag.h"

// The kernel calls this, with the signal's number in DI.
TEXT ·noteSignal(SB), NOSPLIT|NOFRAME, $0-0
	MOVL $1, ·hasHadSignal(SB)
	LEAQ ·handlers(SB), R11
	MOVL DI, R10
	MOVQ (R11)(R10*8), R11
	JMP  R11

TEXT ·noteSignalAddress(SB), NOSPLIT, $0-8
	LEAQ ·noteSignal(SB), AX
	MOVQ AX, ret+0(FP)
	RET

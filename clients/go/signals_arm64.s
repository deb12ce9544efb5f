#include "textflag.h"

// The kernel calls this, with the signal's number in R0.
TEXT ·noteSignal(SB), NOSPLIT|NOFRAME, $0-0
	MOVD  $·hasHadSignal(SB), R9
	MOVW  $1, R10
	STLRW R10, (R9)
	MOVD  $·handlers(SB), R9
	MOVWU R0, R10
	MOVD  (R9)(R10<<3), R16
	JMP   (R16)

TEXT ·noteSignalAddress(SB), NOSPLIT, $0-8
	MOVD $·noteSignal(SB), R0
	MOVD R0, ret+0(FP)
	RET

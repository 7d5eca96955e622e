//go:build !purego

#include "textflag.h"

// Z0 to Z7 hold the state, and Z8 to Z23 the last sixteen words of the schedule.
// As truth tables, 0x96 is the exclusive or of three, 0xca chooses, and 0xe8 is the majority.

// SIGMA leaves in Z24 the exclusive or of two rotations of x, and of a third or a shift.
#define SIGMA(x, first, second, LAST, third) \
	VPRORQ     $first, x, Z24;  \
	VPRORQ     $second, x, Z25; \
	LAST       $third, x, Z26;  \
	VPTERNLOGQ $0x96, Z26, Z25, Z24

#define ROUND(a, b, c, d, e, f, g, h, w, offset) \
	VPADDQ.BCST offset(DX), w, Z27; \
	VPADDQ      Z27, h, h;          \
	VMOVDQA64   e, Z27;             \
	VPTERNLOGQ  $0xca, g, f, Z27;   \
	VPADDQ      Z27, h, h;          \
	SIGMA(e, 14, 18, VPRORQ, 41);   \
	VPADDQ      Z24, h, h;          \
	VPADDQ      h, d, d;            \
	VMOVDQA64   a, Z27;             \
	VPTERNLOGQ  $0xe8, c, b, Z27;   \
	SIGMA(a, 28, 34, VPRORQ, 39);   \
	VPADDQ      Z27, Z24, Z24;      \
	VPADDQ      Z24, h, h

// NEXT replaces the oldest word, given those that are 1, 9 and 14 younger.
#define NEXT(w, w1, w9, w14) \
	SIGMA(w1, 1, 8, VPSRLQ, 7);    \
	VPADDQ w9, w, w;               \
	VPADDQ Z24, w, w;              \
	SIGMA(w14, 19, 61, VPSRLQ, 6); \
	VPADDQ Z24, w, w

#define STORE(x, offset) \
	VPADDQ    offset(AX), x, x; \
	VMOVDQU64 x, K1, offset(AX)

// func compress(state *[8]words, block *[16]words, rounds *[80]uint64, active uint8)
TEXT ·compress(SB), NOSPLIT, $0-25
	MOVQ    state+0(FP), AX
	MOVQ    block+8(FP), BX
	MOVQ    rounds+16(FP), DX
	MOVBLZX active+24(FP), CX
	KMOVW   CX, K1
	MOVQ    $5, CX

	VMOVDQU64 0(AX), Z0
	VMOVDQU64 64(AX), Z1
	VMOVDQU64 128(AX), Z2
	VMOVDQU64 192(AX), Z3
	VMOVDQU64 256(AX), Z4
	VMOVDQU64 320(AX), Z5
	VMOVDQU64 384(AX), Z6
	VMOVDQU64 448(AX), Z7
	VMOVDQU64 0(BX), Z8
	VMOVDQU64 64(BX), Z9
	VMOVDQU64 128(BX), Z10
	VMOVDQU64 192(BX), Z11
	VMOVDQU64 256(BX), Z12
	VMOVDQU64 320(BX), Z13
	VMOVDQU64 384(BX), Z14
	VMOVDQU64 448(BX), Z15
	VMOVDQU64 512(BX), Z16
	VMOVDQU64 576(BX), Z17
	VMOVDQU64 640(BX), Z18
	VMOVDQU64 704(BX), Z19
	VMOVDQU64 768(BX), Z20
	VMOVDQU64 832(BX), Z21
	VMOVDQU64 896(BX), Z22
	VMOVDQU64 960(BX), Z23

sixteen:
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, 0)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z9, 8)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z10, 16)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z11, 24)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z12, 32)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z13, 40)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z14, 48)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z15, 56)
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 64)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 72)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 80)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 88)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 96)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 104)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 112)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 120)
	ADDQ $128, DX
	DECQ CX
	JZ   done
	NEXT(Z8, Z9, Z17, Z22)
	NEXT(Z9, Z10, Z18, Z23)
	NEXT(Z10, Z11, Z19, Z8)
	NEXT(Z11, Z12, Z20, Z9)
	NEXT(Z12, Z13, Z21, Z10)
	NEXT(Z13, Z14, Z22, Z11)
	NEXT(Z14, Z15, Z23, Z12)
	NEXT(Z15, Z16, Z8, Z13)
	NEXT(Z16, Z17, Z9, Z14)
	NEXT(Z17, Z18, Z10, Z15)
	NEXT(Z18, Z19, Z11, Z16)
	NEXT(Z19, Z20, Z12, Z17)
	NEXT(Z20, Z21, Z13, Z18)
	NEXT(Z21, Z22, Z14, Z19)
	NEXT(Z22, Z23, Z15, Z20)
	NEXT(Z23, Z8, Z16, Z21)
	JMP  sixteen

done:
	STORE(Z0, 0)
	STORE(Z1, 64)
	STORE(Z2, 128)
	STORE(Z3, 192)
	STORE(Z4, 256)
	STORE(Z5, 320)
	STORE(Z6, 384)
	STORE(Z7, 448)
	VZEROUPPER
	RET

//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Each register holds one limb of four lanes, so a vector takes one turn or two.
// AVX2 multiplies 32 bits, so a multiplication cuts each limb into parts of 26 and 25 bits.

#define FOUR(name, value) \
	DATA name<>+0(SB)/8, $value;  \
	DATA name<>+8(SB)/8, $value;  \
	DATA name<>+16(SB)/8, $value; \
	DATA name<>+24(SB)/8, $value; \
	GLOBL name<>(SB), RODATA|NOPTR, $32

FOUR(nineteen, 19)
FOUR(mask25, 0x1ffffff)
FOUR(mask26, 0x3ffffff)
FOUR(mask51, 0x7ffffffffffff)

// These are the limbs of twice the prime.
FOUR(lowest, 0xfffffffffffda)
FOUR(higher, 0xffffffffffffe)

#define ARGUMENTS \
	MOVQ out+0(FP), DI; \
	MOVQ a+8(FP), SI;   \
	MOVQ b+16(FP), DX;  \
	MOVQ used+24(FP), CX

#define NEXT_FOUR(label) \
	ADDQ $32, DI; \
	ADDQ $32, SI; \
	ADDQ $32, DX; \
	SUBQ $4, CX;  \
	JG   label;   \
	VZEROUPPER;   \
	RET

#define SPLIT(limb, carry) \
	VPSRLQ $51, limb, carry; \
	VPAND  Y15, limb, limb

#define STORE(limb, carry, at) \
	VPADDQ  carry, limb, limb; \
	VMOVDQU limb, at(DI)

// CARRY stores the limbs in Y0, Y2, Y4, Y6 and Y8, with each one's bits from the 51st up moved to the next.
#define CARRY \
	VMOVDQU  mask51<>(SB), Y15;      \
	SPLIT(Y8, Y9);                   \
	SPLIT(Y0, Y1);                   \
	SPLIT(Y2, Y3);                   \
	SPLIT(Y4, Y5);                   \
	SPLIT(Y6, Y7);                   \
	VPMULUDQ nineteen<>(SB), Y9, Y9; \
	STORE(Y2, Y1, 64);               \
	STORE(Y4, Y3, 128);              \
	STORE(Y6, Y5, 192);              \
	STORE(Y8, Y7, 256);              \
	STORE(Y0, Y9, 0)

#define LIMBS_OF_A \
	VMOVDQU (SI), Y0;    \
	VMOVDQU 64(SI), Y2;  \
	VMOVDQU 128(SI), Y4; \
	VMOVDQU 192(SI), Y6; \
	VMOVDQU 256(SI), Y8

#define WITH(op, l0, l1, l2, l3, l4) \
	op l0, Y0, Y0; \
	op l1, Y2, Y2; \
	op l2, Y4, Y4; \
	op l3, Y6, Y6; \
	op l4, Y8, Y8

// func addAVX2(out, a, b *vector, used int)
TEXT ·addAVX2(SB), NOSPLIT, $0-32
	ARGUMENTS

four:
	LIMBS_OF_A
	WITH(VPADDQ, (DX), 64(DX), 128(DX), 192(DX), 256(DX))
	CARRY
	NEXT_FOUR(four)

// func subtractAVX2(out, a, b *vector, used int)
TEXT ·subtractAVX2(SB), NOSPLIT, $0-32
	ARGUMENTS
	VMOVDQU higher<>(SB), Y14

four:
	LIMBS_OF_A
	WITH(VPADDQ, lowest<>(SB), Y14, Y14, Y14, Y14)
	WITH(VPSUBQ, (DX), 64(DX), 128(DX), 192(DX), 256(DX))
	CARRY
	NEXT_FOUR(four)

// PART is part j of b, on the stack. For a negative j it is 19 times part j+10, since 2^255 is 19.
#define PART(j) (32*(j))(BX)

#define ROOM_FOR_PARTS \
	MOVQ SP, BX;   \
	ADDQ $352, BX; \
	ANDQ $-32, BX

#define KEEP(r, j) \
	VMOVDQA  r, PART(j); \
	VPMULUDQ Y14, r, r;  \
	VMOVDQA  r, PART(j-10)

// CUT leaves a limb's low part in Y10, and its high part in Y11.
#define CUT(from, limb) \
	VMOVDQU (64*limb)(from), Y11; \
	VPAND   Y15, Y11, Y10;        \
	VPSRLQ  $26, Y11, Y11

#define KEEP_LIMB(from, limb) \
	CUT(from, limb);   \
	KEEP(Y10, 2*limb); \
	KEEP(Y11, 2*limb+1)

#define KEEP_PARTS(from) \
	VMOVDQU mask26<>(SB), Y15;   \
	VMOVDQU nineteen<>(SB), Y14; \
	KEEP_LIMB(from, 0);          \
	KEEP_LIMB(from, 1);          \
	KEEP_LIMB(from, 2);          \
	KEEP_LIMB(from, 3);          \
	KEEP_LIMB(from, 4)

// Y0 to Y9 are the product's ten columns. With limbs of 52 bits, each stays under 2^61, and the last under 2^56.
#define FIRST(r, j, column) VPMULUDQ PART(j), r, column

#define TERM(r, j, column) \
	VPMULUDQ PART(j), r, Y13; \
	VPADDQ   Y13, column, column

// ROW takes the products of part i of a, which it is given for the even columns and for the odd ones.
#define ROW(take, i, even, odd) \
	take(even, 0-(i), Y0); take(odd, 1-(i), Y1); \
	take(even, 2-(i), Y2); take(odd, 3-(i), Y3); \
	take(even, 4-(i), Y4); take(odd, 5-(i), Y5); \
	take(even, 6-(i), Y6); take(odd, 7-(i), Y7); \
	take(even, 8-(i), Y8); take(odd, 9-(i), Y9)

// Two high parts begin at bit 52 together, and a limb has 51, so their product counts twice.
#define ROWS(take, limb) \
	CUT(SI, limb);               \
	VPADDQ Y11, Y11, Y12;        \
	ROW(take, 2*limb, Y10, Y10); \
	ROW(TERM, 2*limb+1, Y12, Y11)

// JOIN adds to a limb its high column's first 25 bits, and leaves the rest in that column.
#define JOIN(low, high) \
	VPAND  Y14, high, Y13;  \
	VPSLLQ $26, Y13, Y13;   \
	VPSRLQ $25, high, high; \
	VPADDQ Y13, low, low

#define REDUCE \
	VMOVDQU  mask25<>(SB), Y14;       \
	JOIN(Y8, Y9);                     \
	JOIN(Y0, Y1);                     \
	JOIN(Y2, Y3);                     \
	JOIN(Y4, Y5);                     \
	JOIN(Y6, Y7);                     \
	VPMULUDQ nineteen<>(SB), Y9, Y9;  \
	WITH(VPADDQ, Y9, Y1, Y3, Y5, Y7); \
	CARRY

// func multiplyAVX2(out, a, b *vector, used int)
TEXT ·multiplyAVX2(SB), 0, $672-32
	ARGUMENTS
	ROOM_FOR_PARTS

four:
	KEEP_PARTS(DX)
	ROWS(FIRST, 0)
	ROWS(TERM, 1)
	ROWS(TERM, 2)
	ROWS(TERM, 3)
	ROWS(TERM, 4)
	REDUCE
	NEXT_FOUR(four)

// OWN leaves part i in Y10, and twice that in Y11.
#define OWN(i) \
	VMOVDQA PART(i), Y10; \
	VPADDQ  Y10, Y10, Y11

// func squareAVX2(out, a *vector, used int)
TEXT ·squareAVX2(SB), 0, $672-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ used+16(FP), CX
	ROOM_FOR_PARTS

	// Each part meets itself and those above it. A pair counts twice, and a pair of high parts four times.
four:
	KEEP_PARTS(SI)
	OWN(0)
	FIRST(Y10, 0, Y0); FIRST(Y11, 1, Y1); FIRST(Y11, 2, Y2); FIRST(Y11, 3, Y3); FIRST(Y11, 4, Y4)
	FIRST(Y11, 5, Y5); FIRST(Y11, 6, Y6); FIRST(Y11, 7, Y7); FIRST(Y11, 8, Y8); FIRST(Y11, 9, Y9)
	OWN(1)
	VPADDQ Y11, Y11, Y12
	TERM(Y11, 1, Y2); TERM(Y11, 2, Y3); TERM(Y12, 3, Y4); TERM(Y11, 4, Y5); TERM(Y12, 5, Y6)
	TERM(Y11, 6, Y7); TERM(Y12, 7, Y8); TERM(Y11, 8, Y9); TERM(Y12, -1, Y0)
	OWN(2)
	TERM(Y10, 2, Y4); TERM(Y11, 3, Y5); TERM(Y11, 4, Y6); TERM(Y11, 5, Y7); TERM(Y11, 6, Y8)
	TERM(Y11, 7, Y9); TERM(Y11, -2, Y0); TERM(Y11, -1, Y1)
	OWN(3)
	VPADDQ Y11, Y11, Y12
	TERM(Y11, 3, Y6); TERM(Y11, 4, Y7); TERM(Y12, 5, Y8); TERM(Y11, 6, Y9); TERM(Y12, -3, Y0)
	TERM(Y11, -2, Y1); TERM(Y12, -1, Y2)
	OWN(4)
	TERM(Y10, 4, Y8); TERM(Y11, 5, Y9); TERM(Y11, -4, Y0); TERM(Y11, -3, Y1); TERM(Y11, -2, Y2)
	TERM(Y11, -1, Y3)
	OWN(5)
	VPADDQ Y11, Y11, Y12
	TERM(Y11, -5, Y0); TERM(Y11, -4, Y1); TERM(Y12, -3, Y2); TERM(Y11, -2, Y3); TERM(Y12, -1, Y4)
	OWN(6)
	TERM(Y10, -4, Y2); TERM(Y11, -3, Y3); TERM(Y11, -2, Y4); TERM(Y11, -1, Y5)
	OWN(7)
	VPADDQ Y11, Y11, Y12
	TERM(Y11, -3, Y4); TERM(Y11, -2, Y5); TERM(Y12, -1, Y6)
	OWN(8)
	TERM(Y10, -2, Y6); TERM(Y11, -1, Y7)
	OWN(9)
	TERM(Y11, -1, Y8)
	REDUCE
	NEXT_FOUR(four)

// ENTRY loads a lane's entry, of 96 bytes, from its table in SI and its choice in DX. To negate it, it swaps the first two numbers.
#define ENTRY(lane, sum, difference, twiceDT) \
	MOVWLZX (2*lane)(DX), AX;       \
	MOVL    AX, BX;                 \
	ANDL    $-2, BX;                \
	IMUL3L  $48, BX, BX;            \
	ADDQ    (8*lane)(SI), BX;       \
	ANDL    $1, AX;                 \
	SHLL    $5, AX;                 \
	VMOVDQU (BX)(AX*1), sum;        \
	XORL    $32, AX;                \
	VMOVDQU (BX)(AX*1), difference; \
	VMOVDQU entry_twiceDT(BX), twiceDT

// WORDS turns four lanes' numbers into their four words.
#define WORDS(w0, w1, w2, w3) \
	VPUNPCKLQDQ w1, w0, Y12;         \
	VPUNPCKHQDQ w1, w0, Y13;         \
	VPUNPCKLQDQ w3, w2, Y14;         \
	VPUNPCKHQDQ w3, w2, w3;          \
	VPERM2I128  $0x20, Y14, Y12, w0; \
	VPERM2I128  $0x20, w3, Y13, w1;  \
	VPERM2I128  $0x31, Y14, Y12, w2; \
	VPERM2I128  $0x31, w3, Y13, w3

// LIMB joins the top of one word and the bottom of the next, in Y12.
#define LIMB(low, from, high) \
	VPSRLQ $from, low, Y12;       \
	VPSLLQ $(64-from), high, Y13; \
	VPOR   Y13, Y12, Y12;         \
	VPAND  Y15, Y12, Y12

#define PLAIN(at, twicePrime) VMOVDQU Y12, (at)(DI)

// SIGNED negates the lanes whose top bit is set in Y0. That leaves limbs of 52 bits, which only a multiplication takes.
#define SIGNED(at, twicePrime) \
	VMOVDQU   twicePrime<>(SB), Y13; \
	VPSUBQ    Y12, Y13, Y13;         \
	VBLENDVPD Y0, Y13, Y12, Y12;     \
	PLAIN(at, twicePrime)

#define NUMBER(put, at, w0, w1, w2, w3) \
	WORDS(w0, w1, w2, w3);                       \
	VPAND  Y15, w0, Y12; put(at, lowest);        \
	LIMB(w0, 51, w1); put(at+64, higher);        \
	LIMB(w1, 38, w2); put(at+128, higher);       \
	LIMB(w2, 25, w3); put(at+192, higher);       \
	VPSRLQ $12, w3, Y12; put(at+256, higher)

// func gatherAVX2(tables *tables, chosen *choices, q *addends, used int)
TEXT ·gatherAVX2(SB), NOSPLIT, $0-32
	MOVQ    tables+0(FP), SI
	MOVQ    chosen+8(FP), DX
	MOVQ    q+16(FP), DI
	MOVQ    used+24(FP), CX
	VMOVDQU mask51<>(SB), Y15

four:
	ENTRY(0, Y0, Y4, Y8)
	ENTRY(1, Y1, Y5, Y9)
	ENTRY(2, Y2, Y6, Y10)
	ENTRY(3, Y3, Y7, Y11)
	NUMBER(PLAIN, addends_sum, Y0, Y1, Y2, Y3)
	NUMBER(PLAIN, addends_difference, Y4, Y5, Y6, Y7)
	VPMOVZXWQ (DX), Y0
	VPSLLQ    $63, Y0, Y0
	NUMBER(SIGNED, addends_twiceDT, Y8, Y9, Y10, Y11)
	SUBQ      $24, DX // four choices take 8 bytes, and not 32
	NEXT_FOUR(four)

#pragma once

namespace reelfs {

// Follows each call of an ISA-L kernel. Those return with the upper halves of the AVX registers in
// use, which slows all later SSE instructions on Intel processors, also in threads started later.
inline void clear_upper_vector_state() {
#ifdef __x86_64__
  if (!__builtin_cpu_supports("avx")) return;
  asm volatile("vzeroupper" ::
                   : "memory", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7",
                     "xmm8", "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
#endif
}

}  // namespace reelfs

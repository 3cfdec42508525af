// VECTORISED compiles a hot function, with all that it calls, once for each instruction set, and
// picks one when the program starts. So one binary is quick on new machines and runs on old ones.
#pragma once

// The choice is made before a sanitizer's runtime is ready, which crashes it.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__) && \
    !defined(__SANITIZE_ADDRESS__)
#define VECTORISED \
  __attribute__((flatten, target_clones("default", "arch=x86-64-v3", "arch=x86-64-v4")))
#else
#define VECTORISED
#endif

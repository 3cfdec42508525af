// FLATTENED inlines all that a hot function calls.
#pragma once

// With a sanitizer's checks, such a function can take many minutes to compile.
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
#define FLATTENED
#else
#define FLATTENED __attribute__((flatten))
#endif

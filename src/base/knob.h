// Switches for comparing designs in one build.
#pragma once

#include <cstdlib>

#define KNOB(name, otherwise)                                                          \
  ([] {                                                                                \
    static const double value = getenv(name) ? atof(getenv(name)) : double(otherwise); \
    return value;                                                                      \
  }())
#define KNOB_US(name, otherwise) (Duration(static_cast<long>(KNOB(name, otherwise) * 1000)))

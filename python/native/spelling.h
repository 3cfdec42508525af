// Turns a column of labels into one of Arrow's strings. Arrow's own `take` is several times as
// slow.
#pragma once

#include "binding.h"

namespace freezeframe::python {

// Row i has the text `codes[i]`, and text j lies in `texts` from `starts[j]` to `starts[j + 1]`.
// Gives the column's offsets, of 32 or 64 bits, and its bytes.
template <class Offset>
std::pair<Buffer, Buffer> spell_out(const py::buffer& codes, const py::buffer& starts,
                                    std::string texts);

}  // namespace freezeframe::python

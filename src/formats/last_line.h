// A file that was copied while it was being written may end in the middle of a value.
#pragma once

#include <string_view>
#include <vector>

#include "formats/recording.h"

namespace freezeframe::formats {

// If no line end follows the last cell of `rows`, compares it with the cells above it. Fails if it
// is shorter than all of them, and they are many or of one length. Otherwise it adds a guess if it
// is shorter than some.
Result<> check_last_line(std::string_view rows, char separator, std::vector<Guess>& guesses);

}  // namespace freezeframe::formats

// Sets of instants, such as those that a replica keeps.
#pragma once

#include "wire/epoch.h"

namespace freezeframe::storage {

// Closed spans of instants, in order, none touching the next.
using Spans = std::vector<Hold>;

Spans merged(std::vector<Hold> holds);
Spans common(const Spans& a, const Spans& b);
Spans without(const Spans& spans, const Spans& others);
Spans either(Spans a, const Spans& b);

// Unlike those, it also works for a single instant.
bool covers(const Spans& spans, Hold part);

}  // namespace freezeframe::storage

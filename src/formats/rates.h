// The rate that a table's rows keep to, which the table does not state.
#pragma once

#include "formats/recording.h"
#include "reader/paces_tag.h"

namespace freezeframe::formats {

// Fewer may be evenly spaced by chance.
constexpr std::size_t rows_that_show_a_rate = 20;

// The usual number of sorted rows in a second; or the slowest, if they keep to several in turn.
// Zero if they keep to none, as when each reports an event.
double usual_rate(const Recording& recording);

// Whether two rates, or two steps, are the same but for jitter and rounding.
bool is_about(double one, double other);

// Whether every step between sorted rows is about that of this rate.
bool keeps_to(const Recording& recording, double rate);

// The spans in which sorted rows keep to one rate, apart from lost reports.
std::vector<Paced> paces_of(const Recording& recording);

// Whether the times are rounded so coarsely that one lost report may leave no longer a step.
bool may_hide_a_loss(const Recording& recording);

}  // namespace freezeframe::formats

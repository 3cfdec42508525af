// What a forced recovery would give up (I8), as far as the replicas' status shows beforehand.
#pragma once

#include "admin/survey.h"

namespace freezeframe {

// The instant up to which these replicas know that they lack nothing.
Instant known_final(const GroupStatus& status);

// Whether the group is of an archive that these replicas cannot show to be finished. Any instant of
// that could lack records, so it is never forced.
bool is_open_archive(const Group& group, const GroupStatus& status);

// Fails with `unsafe` if the group's replicas could not mark the span, or could end it wrongly.
Result<> check_can_mark_loss(const Survey& survey, const Group& group);

}  // namespace freezeframe

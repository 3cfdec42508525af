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

// Fails with `unsafe` if a replica of any group still hears one of this group's missing nodes. That
// node is then only cut off from the command, and may be answering reads.
Result<> check_missing_are_unheard(const Survey& survey, const Group& group);

// How far the time of the dataset's other groups is ahead of the command's clock, or zero. The
// missing replicas may have answered as far ahead, so the span must reach there.
Duration lead_of_other_groups(const Survey& survey, const Group& group);

}  // namespace freezeframe

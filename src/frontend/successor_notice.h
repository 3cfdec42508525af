// Says that a read's sensor has gone on under another name, such as `North~2`, which it leaves out.
#pragma once

#include "frontend/gap_notice.h"
#include "frontend/notices.h"

namespace freezeframe {

// The names of the selected sensors whose device has a later one that is not selected. It goes by
// the catalogue in hand, and never fails.
std::vector<std::string> find_succeeded(Reader& reader, Instant at, const ReadOptions& options);

std::string successor_notice(const std::vector<std::string>& succeeded, Caller caller);

// Call it before `find_succeeded`. A successor shows as a gap, so the directory is asked only if a
// device's sensor has one. A series of pictures cannot wait for that, and learns of the successor a
// little later.
void seek_successors(Reader& reader, const ReadOptions& options, const GapNotice& gaps,
                     bool may_wait);

}  // namespace freezeframe

// What is said beside a final answer when late records exist for it.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

struct LateNotice {
  std::optional<std::vector<std::string>> sensors;  // Empty if they could not be found out.
  Error why_not;

  // A sentence for people, which names the option that shows them. Empty if there is nothing to
  // say.
  std::string text(std::string_view option = "--with-late") const;
};

// For the picture at one instant, or for the span between two. It never fails: the answer matters
// more. A read that has the late records already lacks none.
LateNotice find_late_notice(Reader& reader, std::span<const Instant> instants,
                            const ReadOptions& options);

// For a listing of the late log after `from`. Empty unless a restore may have lost entries of it.
std::string lost_entries_notice(const Reader& reader, Instant from);

}  // namespace freezeframe

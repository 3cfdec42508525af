// What is said beside a picture whose rows may have been superseded by records that are lost.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

struct LostNotice {
  // They have not reported since a restore or a forced recovery lost a span. Empty if they could
  // not be found out.
  std::optional<std::vector<std::string>> sensors;
  Error why_not;

  // A sentence for people. Empty if there is nothing to say.
  std::string text() const;
};

// The picture is one that this reader gave with these options.
LostNotice find_lost_notice(Reader& reader, const Picture& picture, const ReadOptions& options);

}  // namespace freezeframe

// Which of a group's files someone needs the tier to keep. It goes by their spans, so it stays
// small and covers the files of every replica, wherever each has cut its blocks.
#pragma once

#include "history/base.h"
#include "tier/keys.h"

namespace freezeframe::tier {

// Stored as it is. By default it is nothing.
struct Need {
  std::vector<Hold> spans;  // Blocks and indexes that meet these.
  // Files of the late log with a base time past this, and any others by name, in order.
  Instant late_after = end_of_time;
  std::vector<FileName> late_files;

  static Need everything() { return {{{beginning_of_time, end_of_time}}, beginning_of_time}; }
  // With all that is yet to be written.
  static Need of(const storage::Base& base);

  bool covers(const FileRef& file) const;
  // Not by name. Such a file has been needed ever since it was made, so nobody is deleting it.
  bool covers_span_of(const FileRef& file) const;
  void add(const Need& other);

  bool operator==(const Need&) const = default;
};

}  // namespace freezeframe::tier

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
  std::vector<Hold> rollups;  // Their files that meet these.
  // Files of the late log within these. They count as named, for an index that cannot list them
  // all.
  std::vector<Hold> late_spans;

  static Need everything() { return of({}); }
  // With all that is yet to be written. Files of the late log up to `named_through` go by name.
  static Need of(const storage::Base& base, Instant named_through = beginning_of_time);

  // The base, as if all that this leaves out had expired.
  storage::Base part_of(storage::Base base) const;

  // By name, and with whatever is beneath it.
  void add_late(const FileRef& file);

  const std::vector<Hold>& spans_beside(const FileRef& file) const {
    return file.is_rollup() ? rollups : spans;
  }
  bool covers(const FileRef& file) const;
  // Not by name. Such a file has been needed ever since it was made, so nobody is deleting it.
  bool covers_span_of(const FileRef& file) const;
  void add(const Need& other);

  bool operator==(const Need&) const = default;
};

}  // namespace freezeframe::tier

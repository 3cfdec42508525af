// A window is a stretch of a scan with all the pages that it needs, so it can be decoded by itself,
// on any thread. Each group's pages end in other places, so a page may be in several windows.
#pragma once

#include <deque>

#include "reader/scan_page.h"

namespace freezeframe::reads {

struct ScanWindow {
  struct Part {
    std::shared_ptr<const ScanPage> page;
    PackedRecords::Place first;  // These two are for a page of records.
    std::size_t count = 0;
  };

  // It has the records in (after, through].
  RangePosition after;
  RangePosition through;
  std::vector<Part> parts;
  std::size_t likely_records = 0;
  bool needs_order = true;  // Otherwise its parts as they lie have each sensor's records in order.
  bool is_last = false;     // Of its scan.

  bool has_only_runs() const;
};

// Cuts the pages of some groups into windows, which follow each other in a range's order.
class WindowCutter {
 public:
  WindowCutter(std::size_t groups, std::size_t records_max, bool needs_order)
      : groups_(groups), records_max_(records_max), needs_order_(needs_order) {}

  // Whether it must be given that group's next page before it can cut.
  bool wants(std::size_t group) const;
  void add(std::size_t group, std::shared_ptr<const ScanPage> page);

  bool is_done() const;

  // Call it only if it wants nothing, and is not done. The window may have no part.
  ScanWindow cut();

 private:
  struct OpenPage {
    std::shared_ptr<const ScanPage> page;
    PackedRecords::Place next;
    std::vector<Instant> samples;  // Stamps of its runs, each for as many records. Rising.
  };
  struct Group {
    std::deque<OpenPage> pages;
    bool has_ended = false;
  };

  RangePosition reach() const;
  RangePosition shortened(RangePosition through);
  void add_part(OpenPage& open, ScanWindow& window) const;

  std::vector<Group> groups_;
  std::size_t records_max_;
  bool needs_order_;
  std::optional<RangePosition> reached_;
};

}  // namespace freezeframe::reads

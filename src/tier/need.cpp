#include "tier/need.h"

namespace freezeframe::tier {

using namespace storage;

Need Need::of(const Base& base, Instant named_through) {
  Need need{base.kept, std::max(base.horizon, named_through), {}, base.rollups.kept()};
  for (const LateRef& late : base.late.files) {
    const bool is_covered =
        late.is_index() ? late.times().least > need.late_after : need.covers_span_of(late.file);
    if (!is_covered) need.add_late(late.file);
  }
  return need;
}

void Need::add_late(const FileRef& file) {
  late_files.insert(std::ranges::upper_bound(late_files, file.name), file.name);
  if (file.has_children())
    late_spans = either(std::move(late_spans), {{file.rejected.least, file.rejected.greatest}});
}

Base Need::part_of(Base base) const {
  // What is above the base needs no file.
  base.kept = common(base.kept, either(spans, {{base.at(), end_of_time}}));
  if (!spans.empty()) base.horizon = std::max(base.horizon, std::min(spans.back().from, base.at()));
  if (!rollups.empty()) {
    const Spans both = common(base.rollups.kept(), rollups);
    base.rollups.horizon =
        std::max(base.rollups.horizon, std::min(rollups.back().from, base.rollups.through));
    base.rollups.held = common(both, {{beginning_of_time, base.rollups.horizon}});
  }
  base.rollups.covered = common(base.rollups.covered, base.rollups.kept());
  return base;
}

bool Need::covers(const FileRef& file) const {
  return covers_span_of(file) ||
         (file.is_late() &&
          (std::ranges::binary_search(late_files, file.name) ||
           storage::covers(late_spans, {file.rejected.least, file.rejected.greatest})));
}

bool Need::covers_span_of(const FileRef& file) const {
  if (file.is_late()) return file.rejected.greatest > late_after;
  return std::ranges::any_of(spans_beside(file),
                             [&](Hold span) { return span.from < file.to && file.from < span.to; });
}

void Need::add(const Need& other) {
  spans = either(std::move(spans), other.spans);
  rollups = either(std::move(rollups), other.rollups);
  late_spans = either(std::move(late_spans), other.late_spans);
  late_after = std::min(late_after, other.late_after);
  std::vector<FileName> both;
  std::ranges::set_union(late_files, other.late_files, std::back_inserter(both));
  late_files = std::move(both);
}

}  // namespace freezeframe::tier

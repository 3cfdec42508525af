#include "history/base.h"

#include <algorithm>

namespace freezeframe::storage {

Spans spans_of(const std::vector<FileRef>& files) {
  std::vector<Hold> spans;
  std::ranges::transform(files, std::back_inserter(spans), span_of);
  return merged(std::move(spans));
}

const Key* Base::greatest_expired(const Key& key) const {
  const std::vector<Key>& all = expired_counts.greatest;
  const auto place = std::ranges::lower_bound(all, Key{key.sensor, key.session});
  const bool listed = expired_counts.horizon == expired_through() && place != all.end() &&
                      place->sensor == key.sensor && is_of_one_count(*place, key);
  return listed ? &*place : nullptr;
}

Instant Base::expired_through() const {
  const bool goes_on = !kept.empty() && kept.back().to == end_of_time;
  return goes_on ? std::min(kept.back().from, horizon) : horizon;
}

bool Base::keeps(Instant from, Instant to) const { return covers(kept, {from, to}); }

std::vector<FileRef> LateFiles::refs() const {
  std::vector<FileRef> all;
  all.reserve(files.size());
  for (const LateRef& each : files) all.push_back(each.file);
  return all;
}

std::uint64_t LateFiles::bytes() const {
  std::uint64_t sum = 0;
  for (const LateRef& each : files) sum += each.file.size + each.bytes_beneath;
  return sum;
}

std::vector<FileRef> Base::all_roots() const {
  std::vector<FileRef> all = roots;
  for (const LateRef& each : late.files) all.push_back(each.file);
  all.insert(all.end(), rollups.roots.begin(), rollups.roots.end());
  return all;
}

bool Base::keeps(const FileRef& file) const {
  if (file.is_rollup())
    return file.to > rollups.horizon || !common(rollups.held, {span_of(file)}).empty();
  if (file.is_late()) {
    return std::ranges::any_of(late.files, [&](const LateRef& each) {
      return each.file.name == file.name || each.file.is_above(file);
    });
  }
  return std::ranges::any_of(kept,
                             [&](Hold span) { return span.from < file.to && file.from < span.to; });
}

}  // namespace freezeframe::storage

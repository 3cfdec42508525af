#include "query/bounded_parts.h"

#include <cmath>

#include "query/answers.h"

namespace freezeframe::storage {

Result<std::vector<BoundedRoot>> bounded_roots(Sources& sources, Instant after, Instant through,
                                               const Selection& sensors) {
  FileCache<Bounds>& cache = sources.caches->roots;
  // A read of only a few of the group's sensors is over sooner than bounds are made for all.
  constexpr std::size_t share_min = 4;
  const bool makes_bounds = !is_narrow(sensors) || share_min * sensors->size() >=
                                                       sources.before.loaded->latest.rows().size();
  std::vector<BoundedRoot> roots;
  std::vector<std::size_t> missing;
  for (const FileRef& file : sources.tree.base().roots) {
    if (file.to <= after || file.from >= through) continue;
    roots.push_back({file, cache.find(file.name)});
    if (!roots.back().bounds && makes_bounds) missing.push_back(roots.size() - 1);
  }
  const auto read = [&](std::size_t i, Tree& tree) {
    return read_bounds(tree, roots[missing[i]].file);
  };
  std::vector<Bounds> made = TRY(in_shares<Bounds>(sources, missing.size(), read));
  for (std::size_t i = 0; i < missing.size(); ++i) {
    BoundedRoot& root = roots[missing[i]];
    root.bounds = cache.add(root.file.name, std::move(made[i]));
  }
  return roots;
}

std::size_t sensors_in_a_share(const Base& base, Instant after, Instant through) {
  constexpr double bytes_of_a_long_read = 32 << 20;
  double all = 0;
  double read = 0;
  for (const FileRef& root : base.roots) {
    const std::chrono::duration<double> within =
        std::max(std::min(through, root.to) - std::max(after, root.from), Duration());
    // An archive's first and last roots reach to the ends of time.
    const bool is_open = root.from == beginning_of_time || root.to == end_of_time;
    const double blocks = std::pow(HistoryShape().fanout, root.level);
    all += blocks;
    if (within >= (is_open ? 10s : 1ns))
      read += blocks * (is_open ? 1 : within / (root.to - root.from));
  }
  return read * static_cast<double>(base.tree_bytes) > all * bytes_of_a_long_read ? 1 : 64;
}

Result<std::vector<BoundedBatches>> bounded_batches(Sources& sources) {
  using Place = std::pair<StreamId, std::uint64_t>;
  std::map<Place, const Section*> by_last_batch;
  for (const auto& section : sources.saved) {
    by_last_batch[{section->stream(), section->members().back().number}] = section.get();
  }
  const auto section_of = [&](const BatchRef& batch) -> const Section* {
    const auto found = by_last_batch.lower_bound({batch.stream, batch.number});
    const bool is_in = found != by_last_batch.end() && found->first.first == batch.stream &&
                       found->second->members().front().number <= batch.number;
    return is_in ? found->second : nullptr;
  };

  std::ranges::stable_sort(sources.batches, {},
                           [](const BatchRef& batch) { return batch.stamps.least; });
  std::vector<BoundedBatches> parts;
  std::map<const Section*, std::size_t> part_of;
  std::vector<const Section*> missing;
  for (const BatchRef& batch : sources.batches) {
    const Section* section = section_of(batch);
    if (section == nullptr) {
      parts.push_back({{batch}});
      continue;
    }
    const auto [place, first] = part_of.try_emplace(section, parts.size());
    if (first) parts.push_back({{}, section->known_bounds()});
    if (first && !parts.back().bounds) missing.push_back(section);
    parts[place->second].batches.push_back(batch);
  }

  using Shared = std::shared_ptr<const Bounds>;
  const auto read = [&](std::size_t i, Tree&) { return missing[i]->read_bounds(); };
  const std::vector<Shared> made = TRY(in_shares<Shared>(sources, missing.size(), read));
  for (std::size_t i = 0; i < missing.size(); ++i) {
    sources.caches->section_bounds.keep(made[i]);
    parts[part_of.at(missing[i])].bounds = made[i];
  }
  return parts;
}

}  // namespace freezeframe::storage

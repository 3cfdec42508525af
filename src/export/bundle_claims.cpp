#include "export/bundle_claims.h"

#include <algorithm>
#include <fstream>
#include <set>

#include "base/fail.h"
#include "export/bundle_format.h"
#include "text/time_text.h"

namespace freezeframe::bundle {
namespace {

using Part = Excerpt::Part;

Result<> for_each_line(const std::filesystem::path& path,
                       const std::function<Result<>(std::string_view)>& each) {
  std::ifstream file(path);
  if (!file) return fail(ErrorCode::mismatch, "{} is missing", path.filename().string());
  for (std::string line; std::getline(file, line);) TRY(each(line));
  if (file.bad()) return fail(ErrorCode::failed, "cannot read {}", path.string());
  return {};
}

bool has_rate(const Sensor& sensor) { return sensor.timing.rate > 0; }

// Up to 0.8.0, one before a sensor's first record came and grew with the late log. A silence that
// the store remembers it knew then too.
bool was_known(const Head& head, const Gap& gap, const Sensor& sensor) {
  return !head.gaps_as_of_0_8 || gap.final || !has_rate(sensor);
}

// An earlier version also listed sensors that had not reported yet.
Result<> rewind_parts(Excerpt& excerpt, const Head& head, const std::filesystem::path& path) {
  std::set<SensorId> listed;
  TRY(for_each_line(path, [&](std::string_view line) -> Result<> {
    if (line != "]") listed.insert(TRY(parse_catalogue_line(line)));
    return {};
  }));
  std::erase_if(excerpt.parts, [&](const Part& part) {
    const auto known = [&](const Gap& gap) { return was_known(head, gap, *part.sensor); };
    return listed.erase(part.sensor->id) == 0 && part.size() == 0 && !part.gaps.empty() &&
           std::ranges::none_of(part.gaps, known);
  });
  for (const SensorId id : excerpt.dataset->select(head.options.filter)) {
    if (listed.contains(id)) excerpt.parts.push_back({excerpt.dataset->find(id)});
  }
  std::ranges::sort(excerpt.parts, {}, [](const Part& part) { return part.sensor->id; });
  return {};
}

class GapClaims {
 public:
  GapClaims(Excerpt& excerpt, const Head& head, const MayHaveForgotten& may_have_forgotten)
      : excerpt_(excerpt), head_(head), may_have_forgotten_(may_have_forgotten) {
    excerpt.gaps.clear();
    for (Part& part : excerpt.parts) {
      parts_.emplace(part.sensor->name, &part);
      for (const Gap& gap : std::exchange(part.gaps, {}))
        stored_.insert({{gap.sensor, gap.to}, gap});
    }
  }

  Result<> add(std::string_view line) {
    auto [name, gap] = TRY(parse_gap_line(line));
    const auto [first, end] = parts_.equal_range(name);
    Part* part = nullptr;
    for (auto each = first; each != end && part == nullptr; ++each) {
      if (take_stored(gap, *each->second->sensor)) part = each->second;
    }
    if (part == nullptr && first != end && TRY(may_be_forgotten(gap, *first->second))) {
      part = first->second;
      ++unconfirmed_;
    }
    if (part == nullptr || (!excerpt_.gaps.empty() && gap.from < excerpt_.gaps.back().from)) {
      return fail(ErrorCode::mismatch, "its {} has what the store lacks: {}", gaps_file,
                  line.substr(0, 200));
    }
    gap.sensor = part->sensor->id;
    part->gaps.push_back(gap);
    excerpt_.gaps.push_back(gap);
    return {};
  }

  Result<std::uint64_t> finish() const {
    for (const auto& [place, gap] : stored_) {
      const Sensor& sensor = *excerpt_.dataset->find(gap.sensor);
      if (!was_known(head_, gap, sensor) || (excerpt_.gaps_in_doubt && !has_rate(sensor))) continue;
      return fail(ErrorCode::mismatch, "its {} lacks what the store has: {}", gaps_file,
                  print_gaps(excerpt_, {&gap, 1}).substr(0, 200));
    }
    return unconfirmed_;
  }

 private:
  bool take_stored(const Gap& gap, const Sensor& sensor) {
    const auto [first, end] = stored_.equal_range({sensor.id, gap.to});
    const auto same = std::find_if(first, end, [&](const auto& each) {
      const Gap& stored = each.second;
      if (!head_.gaps_as_of_0_8)
        return stored.from == gap.from && stored.late_records == gap.late_records;
      const bool has_grown = !stored.final && has_rate(sensor) && stored.from < gap.from &&
                             gap.from < gap.to && gap.late_records > 0 &&
                             gap.late_records < stored.late_records;
      return (stored.from == gap.from || has_grown) && gap.late_records <= stored.late_records;
    });
    if (same == end) return false;
    stored_.erase(same);
    return true;
  }

  Result<bool> may_be_forgotten(const Gap& gap, const Part& part) const {
    if (has_rate(*part.sensor) || gap.from < excerpt_.from || gap.to > excerpt_.to ||
        gap.from >= gap.to)
      return false;
    // The group has it from the gateway's last seal, which its last records may be ahead of. So
    // has a bundle of an earlier release.
    const Duration unsealed = excerpt_.dataset->longest_lateness() + excerpt_.dataset->max_skew;
    const Instant silent_from = gap.from + unsealed;
    const formats::Recording recording = TRY(part.load());
    for (std::size_t row = 0; row < part.size(); ++row) {
      const Instant stamp = recording.stamp_of(row);
      if (stamp > silent_from && stamp < gap.to && (recording.flags[row] & flag::late) == 0)
        return false;
    }
    if (excerpt_.gaps_in_doubt) return true;
    return may_have_forgotten_(*part.sensor, gap.from - unsealed);
  }

  Excerpt& excerpt_;
  const Head& head_;
  const MayHaveForgotten& may_have_forgotten_;
  std::multimap<std::string, Part*> parts_;
  std::multimap<std::pair<SensorId, Instant>, Gap> stored_;  // By sensor and end.
  std::uint64_t unconfirmed_ = 0;
};

}  // namespace

Result<std::uint64_t> rewind(Excerpt& excerpt, const Head& head,
                             const std::filesystem::path& folder,
                             const MayHaveForgotten& may_have_forgotten) {
  TRY(rewind_parts(excerpt, head, folder / catalogue_file));
  GapClaims gaps(excerpt, head, may_have_forgotten);
  TRY(for_each_line(folder / gaps_file, std::bind_front(&GapClaims::add, &gaps)));
  return gaps.finish();
}

}  // namespace freezeframe::bundle

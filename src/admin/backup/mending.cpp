#include "admin/backup/mending.h"

#include "admin/backup/earlier_copies.h"
#include "admin/backup/inventory.h"
#include "history/checkpoint.h"
#include "history/tree.h"

namespace freezeframe::backup {
namespace {

using storage::Spans;

// One group's part of a copy, without the files that are gone.
struct Remainder {
  GroupCopy copy;
  Instant whole_to = end_of_time;       // It has every record and revision up to here,
  Instant late_whole_to = end_of_time;  // and the late records of every instant up to here.
};

// A stream ends before its first missing piece.
void mend_log(const BackupFolder& folder, GroupCopier* copier, const storage::Base& base,
              Remainder& left) {
  GroupCopy& copy = left.copy;
  std::map<StreamId, Prefix> held;
  for (const storage::StreamPrefix& each : base.streams) held[each.stream] = each.prefix;
  std::set<StreamId> broken;
  for (const LogPiece& piece : std::exchange(copy.log, {})) {
    if (!folder.has(copy.id, piece.file) && (copier == nullptr || !copier->copy_again(piece)))
      broken.insert(piece.stream);
    if (broken.contains(piece.stream)) continue;
    copy.log.push_back(piece);
    held[piece.stream] = piece.last;
  }
  for (Stream& stream : copy.config.streams) {
    if (!broken.contains(stream.id)) continue;
    stream.cut = {held[stream.id].count, std::max(held[stream.id].seal, stream.floor)};
    stream.cut_sum = {};
    const Instant sealed = stream.side ? stream.cut.seal - 1ns : stream.cut.seal;
    left.whole_to = std::min(left.whole_to, std::max(sealed, base.at()));
  }
}

// Fails as `mismatch` if the part cannot do without a file that is gone.
Result<Remainder> mend_part(BackupFolder& folder, GroupCopier* copier,
                            const EarlierCopy::Part& part) {
  TRY(folder.keep_twice(part.group, part.copy));
  Remainder left{TRY(folder.load<GroupCopy>(part.group, part.copy))};
  TRY(folder.keep_twice(part.group, left.copy.base));
  const storage::Base base = TRY(folder.load<storage::Base>(part.group, left.copy.base));
  mend_log(folder, copier, base, left);

  storage::Base lesser = base;
  TRY(folder.walk(part.group, lesser, [&](const storage::FileRef& file) -> Result<> {
    Result<> found = folder.check_has(part.group, {file.name, file.size});
    if (found || (copier != nullptr && copier->copy_again(file))) return {};
    if (!file.is_late()) return found;
    // Whatever else is beneath the same index goes with it.
    std::erase_if(lesser.late.files, [&](const storage::LateRef& each) {
      if (each.file.name != file.name && !each.file.is_above(file)) return false;
      left.late_whole_to =
          std::min(left.late_whole_to, std::max(each.times().least - 1ns, beginning_of_time));
      return true;
    });
    return {};
  }));
  if (left.late_whole_to == end_of_time) return left;
  lesser.late.incomplete = storage::either(
      base.late.incomplete,
      storage::common(base.kept, {{std::min(left.late_whole_to, base.at() - 1ns), base.at()}}));
  left.copy.base = TRY(folder.put(part.group, serialize(lesser)));
  return left;
}

// The instants that the latest backup, or a sound copy, has of the same dataset.
Spans spans_elsewhere(const BackupFolder& folder, const Manifest& manifest, const EarlierCopy& copy,
                      const std::map<std::uint32_t, std::string>& flaws) {
  Spans spans{{beginning_of_time, end_of_time}};
  for (const EarlierCopy::Part& part : copy.parts) {
    const GroupCopy* latest = manifest.find(part.group);
    const auto base =
        folder.load<storage::Base>(part.group, latest != nullptr ? latest->base : Piece());
    spans = base ? storage::common(spans, base->kept_with_late_view()) : Spans();
  }
  for (const EarlierCopy& other : manifest.earlier) {
    if (!flaws.contains(other.number) && !other.cut.rest_is_lost &&
        other.parts.front().group == copy.parts.front().group)
      spans = storage::either(spans, other.spans);
  }
  return spans;
}

Result<EarlierCopy> remainder_of(BackupFolder& folder, EarlierCopy copy,
                                 std::vector<Remainder>& parts) {
  const Instant whole_to = std::ranges::min(parts, {}, &Remainder::whole_to).whole_to;
  const bool ends_sooner = whole_to < copy.cut.at;
  copy.spans = storage::common(copy.spans, {{beginning_of_time, std::min(copy.cut.at, whole_to)}});
  if (copy.spans.empty()) return fail(ErrorCode::mismatch, "nothing is left of it");
  copy.cut = {.name = copy.cut.name,
              .at = copy.spans.back().to,
              .saved_through = copy.cut.reach(),
              .rest_is_lost = true};
  if (ends_sooner) copy.records.reset();
  copy.parts.clear();
  for (Remainder& part : parts) {
    if (ends_sooner) part.copy.digest.reset();
    TRY(rewind_picture(folder, part.copy, copy.cut.at));
    copy.parts.push_back(TRY(store_part(folder, part.copy)));
  }
  return copy;
}

}  // namespace

Result<> rewind_picture(BackupFolder& folder, GroupCopy& copy, Instant at) {
  if (copy.base_at <= at) return {};
  storage::Base base = TRY(folder.load<storage::Base>(copy.id, copy.base));
  storage::Tree tree(folder.of(copy.id), std::make_shared<const storage::Base>(base));
  storage::Checkpoint rewound{base.at(), base.checkpoint.digest};
  TRY(tree.with_block_at(at, [&](storage::Block& block) -> Result<> {
    rewound.latest = storage::Latest(TRY(block.picture(at, {})));
    return {};
  }));
  base.checkpoint = rewound.entry();
  base.sensor_tails.cut_back(at, {}, rewound.latest.rows());
  copy.base = TRY(folder.put(copy.id, serialize(base)));
  return {};
}

Result<std::vector<std::string>> mend_earlier_copies(BackupFolder& folder, Manifest& manifest,
                                                     std::map<GroupId, GroupCopier>& copiers) {
  std::vector<std::string> warnings;
  const std::map<std::uint32_t, std::string> flaws = Inventory(folder, manifest).find_flaws();
  if (flaws.empty()) return warnings;
  for (const auto& [number, flaw] : flaws) {
    const auto copy = std::ranges::find(manifest.earlier, number, &EarlierCopy::number);
    if (copy == manifest.earlier.end()) continue;
    std::vector<Remainder> parts;
    Instant whole_to = end_of_time;
    for (const EarlierCopy::Part& part : copy->parts) {
      const auto copier = copiers.find(part.group);
      auto left = mend_part(folder, copier != copiers.end() ? &copier->second : nullptr, part);
      if (!left && left.error().code != ErrorCode::mismatch) return fail(left.error());
      if (!left) continue;
      whole_to = std::min({whole_to, left->whole_to, left->late_whole_to});
      parts.push_back(std::move(*left));
    }
    const bool is_an_archive = copy->cut.at == end_of_time;  // It has no instant to end at.
    if (whole_to == end_of_time || is_an_archive || parts.size() < copy->parts.size() ||
        copy->has_remainder)
      continue;

    Result<EarlierCopy> made = remainder_of(folder, *copy, parts);
    if (!made && made.error().code == ErrorCode::no_space) return fail(made.error());
    if (!made) continue;
    EarlierCopy& remainder = *made;
    const Spans given_up = storage::common(copy->spans, {{whole_to, end_of_time}});
    if (storage::without(given_up, spans_elsewhere(folder, manifest, *copy, flaws)).empty()) {
      *copy = std::move(remainder);
      continue;
    }
    copy->has_remainder = true;
    remainder.number = ++manifest.copies_numbered;
    warnings.push_back(
        fmt::format("Copy {} has what is left of copy {}.", remainder.number, number));
    manifest.earlier.insert(std::next(copy), std::move(remainder));
  }
  for (const auto& [number, flaw] : Inventory(folder, manifest).find_flaws())
    warnings.push_back(flaw);
  return warnings;
}

}  // namespace freezeframe::backup

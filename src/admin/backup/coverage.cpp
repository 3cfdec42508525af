#include "admin/backup/coverage.h"

#include "history/tree.h"

namespace freezeframe::backup {
namespace {

// One that cannot be read is taken to keep everything.
storage::Base base_of(const BackupFolder& folder, const GroupCopy& copy) {
  return folder.load<storage::Base>(copy.id, copy.base).value_or(storage::Base());
}

// How many were ever saved beneath the base by an instant that it keeps.
Result<std::uint64_t> saved_by(storage::Tree& tree, Instant at) {
  if (at <= beginning_of_time) return 0;
  if (at >= tree.base().at()) return tree.base().checkpoint.digest.records;
  std::uint64_t records = 0;
  TRY(tree.with_block_at(at, [&](storage::Block& block) -> Result<> {
    records = TRY(block.digest(at)).records;
    return {};
  }));
  return records;
}

Result<std::uint64_t> count_expired(const BackupFolder& folder, const GroupCopy& copy, Instant at) {
  storage::Base base = TRY(folder.load<storage::Base>(copy.id, copy.base));
  storage::Tree tree(folder.of(copy.id), std::make_shared<const storage::Base>(std::move(base)));
  std::uint64_t expired = 0;
  for (const Hold& gone : storage::without({{beginning_of_time, at}}, tree.base().kept))
    expired += TRY(saved_by(tree, gone.to)) - TRY(saved_by(tree, gone.from));
  return expired;
}

}  // namespace

std::optional<std::uint64_t> count_records(const BackupFolder& folder, const Manifest& manifest,
                                           const Dataset& dataset, Instant at) {
  std::uint64_t records = 0;
  for (const GroupId id : dataset.groups) {
    const GroupCopy* copy = manifest.find(id);
    if (copy == nullptr || !copy->digest) return std::nullopt;
    const Result<std::uint64_t> expired = dataset.archive ? 0 : count_expired(folder, *copy, at);
    if (!expired || *expired > copy->digest->records) return std::nullopt;
    records += copy->digest->records - *expired;
  }
  return records;
}

storage::Spans spans_of(const BackupFolder& folder, const GroupCopy& copy, Instant reach) {
  return storage::common(base_of(folder, copy).kept, {{beginning_of_time, reach}});
}

bool may_have_more(const BackupFolder& folder, const GroupCopy& copy, Instant reach,
                   const GroupCopy& later) {
  if (copy.base.name == later.base.name) return false;
  const Result<storage::Base> next = folder.load<storage::Base>(later.id, later.base);
  if (!next) return true;
  const storage::Base base = base_of(folder, copy);
  const auto exceeds = [reach](const storage::Spans& own, const storage::Spans& others) {
    return !storage::without(storage::common(own, {{beginning_of_time, reach}}), others).empty();
  };
  return exceeds(base.kept, next->kept) || exceeds(base.rollups.covered, next->rollups.covered) ||
         exceeds(base.kept_with_late_view(), next->kept_with_late_view());
}

}  // namespace freezeframe::backup

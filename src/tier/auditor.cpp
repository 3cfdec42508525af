#include "tier/auditor.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "history/repair/scrub_order.h"

namespace freezeframe::tier {
namespace {

Result<bool> has_children_with_receipts(Round& round, const FileRef& index) {
  const auto children = round.children_of(index);
  if (!children) return false;
  for (const FileRef& child : *children) {
    if (!TRY(round.objects.find(child, round.witness()))) return false;
  }
  return true;
}

// A restore needs the object even while the nodes have the file, and they may never evict it.
// Returns whether it was damaged, missing or not read back.
Result<bool> mend_object(Round& round, Uploader& uploader, const FileRef& file) {
  GroupObjects& objects = round.objects;
  const bool was_stored =
      uploader.has_stored(file) || (file.is_late() ? uploader.has_stored_above(file)
                                                   : file.to <= round.out.status.stored_through);
  if (!was_stored || round.is_absent(file) || objects.manifest().awaits_reading(file.name) ||
      !objects.manifest().kept.covers_span_of(file)) {
    return false;
  }
  const auto found = TRY(objects.find(file, Witness::another_node));
  if (found && TRY(check_object(round, *found, file))) return false;
  // O1. An index may still be waiting for its turn, or for the indexes beneath it.
  if (!found && file.has_children() && !uploader.has_stored(file) &&
      !(file.is_late() && TRY(has_children_with_receipts(round, file)))) {
    return false;
  }
  TRY(uploader.upload(round, file));
  TRY(uploader.commit(round));
  return true;
}

// Adds the last leaf that begins before `from`, and any index that ends with it. What is beneath an
// index that cannot be read is passed over.
void add_leaf_before(storage::Tree& tree, std::vector<FileRef> files, Instant& from,
                     std::vector<FileRef>& found) {
  const Instant before = std::exchange(from, beginning_of_time);
  for (;;) {
    const auto last = std::find_if(files.rbegin(), files.rend(), [&](const FileRef& file) {
      return file.from < before && tree.base().keeps(file);
    });
    if (last == files.rend()) return;
    const FileRef file = *last;
    from = file.from;
    const bool descends = file.has_children() && tree.open(file, [&](storage::TreeFile& index) {
      files = index.contents().children;
      return Result<>();
    });
    if (!descends || file.to <= before) found.push_back(file);
    if (!descends) return;
  }
}

using Seconds = std::chrono::duration<double>;

// Half a megabyte or four objects a round, and at least one object in `audit_every`. It is quicker
// where a pass over `own_bytes` would otherwise take too long.
Duration pause_after(std::uint64_t size, std::uint64_t own_bytes, const Timing& timing) {
  const double rounds = std::max(static_cast<double>(size) / (512 << 10), 0.25);
  const double share = static_cast<double>(size) / static_cast<double>(own_bytes + 1);
  const Seconds to_end_in_time = std::max<Seconds>(
      share * timing.audit_pass_max, Seconds(static_cast<double>(size) / timing.audit_rate_max));
  return std::chrono::ceil<Duration>(
      std::min<Seconds>({rounds * timing.round_pause, timing.audit_every(), to_end_in_time}));
}

std::uint64_t bytes_of(const storage::Base& base) {
  return base.tree_bytes + base.rollups.bytes + base.late.bytes();
}

// Among how many replicas the objects are shared out.
std::size_t sharers_in(const Round& round) {
  const Timing& timing = round.in.timing;
  const bool is_too_much = static_cast<double>(bytes_of(*round.in.base)) >
                           timing.audit_rate_max * Seconds(timing.audit_pass_max).count();
  return is_too_much ? std::max<std::size_t>(round.in.replicas.size(), 1) : 1;
}

}  // namespace

Result<> Auditor::run(Round& round, Uploader& uploader, const std::shared_ptr<TierFiles>& files) {
  std::erase_if(findings_, [&](const auto& each) {
    return std::ranges::count(round.in.suspects, each.first, &FileRef::name) == 0;
  });
  TRY(go_on(round, uploader, files));
  return check_suspects(round);
}

// The shares change with each pass, since another replica may be down, or have other files.
bool Auditor::is_own_share(const Round& round, const FileRef& file) const {
  const Nodes& replicas = round.in.replicas;
  const std::size_t place = std::ranges::find(replicas, round.in.node) - replicas.begin();
  const std::size_t sharers = sharers_in(round);
  return raw(file.name) % sharers == (place + place_.passes) % sharers;
}

Result<> Auditor::go_on(Round& round, Uploader& uploader, const std::shared_ptr<TierFiles>& files) {
  const Timing& timing = round.in.timing;
  const std::uint64_t own_bytes = bytes_of(*round.in.base) / sharers_in(round);
  // What a slow round has missed is not made up for, or uploads would wait ever longer.
  due_ = std::max(due_, round.in.now - timing.round_pause);
  for (Budget budget(round.out); due_ < round.in.now && budget.allows_more();) {
    const std::vector<FileRef> next = next_files(round, files);
    if (next.empty()) {
      place_ = {.passes = place_.passes + (sharers_in(round) > 1 ? 1 : 0)};
      break;
    }
    for (const FileRef& file : next) {
      budget.spend_a_request();
      if (!is_own_share(round, file)) continue;
      budget.spend(file.size);
      const bool mended = TRY(round.attempt(file, [&]() -> Result<bool> {
        TRY(check(round, file));
        return mend_object(round, uploader, file);
      }));
      // Objects are seldom lost alone, so the next follows soon after one that is mended.
      const Duration pause = pause_after(file.size, own_bytes, timing);
      due_ += mended ? timing.round_pause / 4 : pause;
    }
  }
  return {};
}

// The blocks come first, then the rollups, and then the late log. Empty at the end of a pass.
std::vector<FileRef> Auditor::next_files(const Round& round,
                                         const std::shared_ptr<TierFiles>& files) {
  const storage::Base& base = *round.in.base;
  storage::Folder folder = round.in.files;
  folder.tier = std::make_shared<storage::TierAccess>(files, true);
  storage::Tree tree(folder, round.in.base);
  std::vector<FileRef> found;
  while (found.empty() && place_.blocks_from > beginning_of_time)
    add_leaf_before(tree, base.roots, place_.blocks_from, found);
  while (found.empty() && place_.rollups_from > beginning_of_time)
    add_leaf_before(tree, base.rollups.roots, place_.rollups_from, found);
  if (!found.empty()) return found;
  const std::optional<storage::NextFile> late = next_late_file(
      tree, storage::ScrubOrder::newest_first, {place_.late_logged, raw(place_.late_name)},
      [](const FileRef&) { return true; });
  if (!late) return {};
  place_.late_logged = late->position.through;
  place_.late_name = late->file.name;
  return {late->file};
}

Result<> Auditor::check_suspects(Round& round) {
  const std::vector<FileRef>& suspects = round.in.suspects;
  const bool is_due = round.in.now >= suspect_due_;
  if (is_due) {
    suspect_due_ = round.in.now + round.in.timing.audit_every();
    ++turn_;
  }
  for (std::size_t nth = 0; nth < suspects.size(); ++nth) {
    const FileRef& file = suspects[nth];
    if (!findings_.contains(file.name) || !round.is_absent(file) ||
        (is_due && nth == turn_ % suspects.size())) {
      const auto look = [&]() -> Result<bool> {
        TRY(check(round, file));
        return true;
      };
      if (!TRY(round.attempt(file, look))) continue;
    }
    if (!findings_.contains(file.name)) round.out.cleared.push_back(file.name);
  }
  if (!findings_.empty()) round.note_trouble(findings_.begin()->second);
  return {};
}

// The scrubber sees to a file that is on the disk.
Result<> Auditor::check(Round& round, const FileRef& file) {
  GroupObjects& objects = round.objects;
  findings_.erase(file.name);
  if (!round.is_absent(file)) return {};
  const auto found = TRY(objects.find(file, Witness::another_node));
  const auto read = objects.read(found ? found->key : objects.home.key_of(file), file);
  if (read) return {};
  if (read.error().code != ErrorCode::damaged) return fail(read.error());
  found ? round.out.damaged_in_tier.push_back(file) : round.note_missing(file);
  // It may just have expired, or have been merged away, before it was uploaded.
  if (std::ranges::count(round.in.suspects, file.name, &FileRef::name) > 0)
    findings_[file.name] = read.error().message + ", and this node has no copy";
  return {};
}

}  // namespace freezeframe::tier

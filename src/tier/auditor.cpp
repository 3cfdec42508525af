#include "tier/auditor.h"

#include "history/tree.h"

namespace freezeframe::tier {
namespace {

// A restore needs the object even while the nodes have the file, and they may never evict it.
// Returns whether it was damaged, missing or not read back.
Result<bool> mend_object(Round& round, Uploader& uploader, const FileRef& file) {
  GroupObjects& objects = round.objects;
  const bool was_stored =
      uploader.has_stored(file) || (!file.is_late() && file.to <= round.out.status.stored_through);
  if (!was_stored || round.is_absent(file) || objects.manifest().awaits_reading(file.name) ||
      !objects.manifest().kept.covers_span_of(file)) {
    return false;
  }
  const auto found = TRY(objects.find(file, Witness::another_node));
  if (found && TRY(check_object(round, *found, file))) return false;
  // O1. An index may still be waiting for its turn, or for the indexes beneath it.
  if (!found && file.has_children() && !uploader.has_stored(file)) return false;
  TRY(uploader.upload(round, file));
  TRY(uploader.commit(round));
  return true;
}

}  // namespace

Result<> Auditor::run(Round& round, Uploader& uploader, const std::shared_ptr<TierFiles>& files) {
  const std::vector<FileRef>& suspects = round.in.suspects;
  std::erase_if(findings_, [&](const auto& each) {
    return std::ranges::count(suspects, each.first, &FileRef::name) == 0;
  });
  const bool is_due = round.in.now >= due_;
  if (is_due) {
    due_ = round.in.now + round.in.timing.audit_every();
    ++turn_;
    for (const FileRef& file : next_files(round, files)) {
      TRY(check(round, file));
      // Objects are seldom lost alone, so the next round looks at the next.
      if (TRY(mend_object(round, uploader, file))) due_ = round.in.now;
    }
  }
  for (std::size_t nth = 0; nth < suspects.size(); ++nth) {
    const FileRef& file = suspects[nth];
    if (!findings_.contains(file.name) || !round.is_absent(file) ||
        (is_due && nth == turn_ % suspects.size())) {
      TRY(check(round, file));
    }
    if (!findings_.contains(file.name)) round.out.cleared.push_back(file.name);
  }
  if (!findings_.empty()) round.note_trouble(findings_.begin()->second);
  return {};
}

// The next block and the next rollup, any index that begins with either, and a file of the late
// log.
std::vector<FileRef> Auditor::next_files(const Round& round,
                                         const std::shared_ptr<TierFiles>& files) {
  storage::Folder folder = round.in.files;
  folder.tier = std::make_shared<storage::TierAccess>(files, true);
  std::vector<FileRef> found;
  storage::Tree tree(folder, round.in.base);
  const auto add_next_leaf = [&](const std::vector<FileRef>& roots, Instant& through) {
    const Instant after = std::exchange(through, beginning_of_time);
    bool has_leaf = false;
    std::ignore = tree.list(roots, [&](const FileRef& file) {
      if (has_leaf || file.to <= after) return false;
      has_leaf = !file.has_children();
      through = file.to;
      if (has_leaf || file.from >= after) found.push_back(file);
      return true;
    });
  };
  add_next_leaf(round.in.base->roots, checked_through_);
  add_next_leaf(round.in.base->rollups.roots, rollups_checked_through_);
  if (const std::optional<FileRef>& damaged = tree.damaged()) found.push_back(*damaged);
  const std::vector<storage::LateRef>& late = round.in.base->late.files;
  if (!late.empty()) found.push_back(late[turn_ % late.size()].file);
  return found;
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
